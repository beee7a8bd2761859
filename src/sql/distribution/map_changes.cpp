#include "sql/distribution/map_changes.h"

#include <fmt/core.h>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/sequence_bounds.h"
#include "sql/distribution/pair_changes.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/pair_repair.h"
#include "sql/distribution/shard_move.h"
#include "txn/distribution_counters.h"
#include "txn/shard_lock.h"

namespace holdfast::sql {
namespace {

std::string make_history_key() {
  return make_catalog_key(CatalogKeyKind::kMembership, "map history");
}

std::int64_t check_range(std::string_view name, std::int64_t value, std::int64_t minimum,
                         std::int64_t maximum) {
  if (value >= minimum && value <= maximum) return value;
  throw_sql_error(sqlstate::kInvalidParameterValue,
                  fmt::format("{} is {}, expected {} to {}", name, value, minimum, maximum));
}

ShardNumber parse_shard(std::int64_t number) {
  return static_cast<ShardNumber>(check_range("the shard number", number, 0, kShardCount - 1));
}

PairIndex parse_pair(std::int64_t number) {
  return static_cast<PairIndex>(check_range("the pair number", number, 1, kMaxPairCount) - 1);
}

// The change is complete only after its statement, so nothing else may run within that.
template <typename Change>
auto run_map_change(std::string_view name, const CallContext& call, const Change& change) {
  ExecutionContext& context = *call.execution;
  DistributionContext& distribution = get_distribution(context);
  if (!is_administrator(context)) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("permission denied for function {}", name));
  }
  if (context.is_read_only) {
    throw_sql_error(sqlstate::kReadOnlySqlTransaction,
                    fmt::format("cannot execute {}() in a read-only transaction", name));
  }
  context.access.abandon_write_list();
  const bool has_deferred_checks = context.access.run_on_write_thread(
      [&] { return context.access.get_writer().has_written_tree(kDeferredCheckTree); });
  if (!distribution.is_origin() || context.caller != nullptr || has_deferred_checks ||
      !std::exchange(distribution.may_change_map, false)) {
    throw_sql_error(
        sqlstate::kActiveSqlTransaction,
        fmt::format("{}() must be a statement of its own, and precede any deferred check", name));
  }
  auto result = context.access.run_on_write_thread([&] { return change(context); });
  distribution.is_changing_map = true;
  return result;
}

std::int64_t move_shards(std::int64_t first, std::int64_t last, std::int64_t pair_number,
                         const CallContext& call) {
  const ShardAssignment move{{parse_shard(first), parse_shard(last)}, parse_pair(pair_number)};
  check_range("the last shard", last, first, kShardCount - 1);
  return run_map_change("holdfast_move_shards", call, [&](ExecutionContext& context) {
    return std::int64_t{to_integer(start_shard_move(move, context))};
  });
}

Value add_pair(std::int64_t pair_id, const CallContext& call) {
  return run_map_change("holdfast_add_pair", call, [&](ExecutionContext& context) {
    reserve_pair_slot(static_cast<PairId>(pair_id), context);
    return Value::from_string(read_membership(context.access).value().member.signing_key);
  });
}

Value activate_pair(std::int64_t pair_number, const CallContext& call) {
  return run_map_change("holdfast_activate_pair", call, [&](ExecutionContext& context) {
    start_pair_activation(parse_pair(pair_number), context);
    return Value::from_string("");
  });
}

Value remove_pair(std::int64_t pair_number, const CallContext& call) {
  return run_map_change("holdfast_remove_pair", call, [&](ExecutionContext& context) {
    remove_empty_pair(parse_pair(pair_number), context);
    return Value::from_string("");
  });
}

Value abandon_lost_pair(std::int64_t pair_number, const CallContext& call) {
  return run_map_change("holdfast_abandon_pair", call, [&](ExecutionContext& context) {
    abandon_pair(parse_pair(pair_number), context);
    return Value::from_string("");
  });
}

Value repair_pair(std::int64_t pair_number, std::int64_t source_number, const CallContext& call) {
  return run_map_change("holdfast_repair_pair", call, [&](ExecutionContext& context) {
    start_pair_repair(parse_pair(pair_number), parse_pair(source_number), context);
    return Value::from_string("");
  });
}

Value accept_lost_rows(Arguments /*arguments*/, const CallContext& call) {
  return run_map_change("holdfast_accept_lost_rows", call, [&](ExecutionContext& context) {
    context.distribution->add_operation(LossAcceptance{}, context);
    run_operation(LossAcceptance{}, context);
    return Value::from_string("");
  });
}

const ShardMap& get_map(const CallContext& call) {
  return get_distribution(*call.execution).get_step_map(*call.execution);
}

std::int64_t find_key_shard(const Value& key, const CallContext& /*call*/) {
  return to_integer(hash_shard_key(key));
}

std::int64_t find_shard_pair(std::int64_t shard, const CallContext& call) {
  return to_integer(get_map(call).get_owner(parse_shard(shard))) + 1;
}

std::int64_t find_key_pair(const Value& key, const CallContext& call) {
  return find_shard_pair(find_key_shard(key, call), call);
}

Value get_pair_number(Arguments /*arguments*/, const CallContext& call) {
  return Value::from_integer(to_integer(get_distribution(*call.execution).get_own_pair()) + 1);
}

Value encode_map(Arguments /*arguments*/, const CallContext& call) {
  return Value::from_string(encode_value(get_map(call)));
}

}  // namespace

ShardMap lock_shard_map(ExecutionContext& context, LockMode mode) {
  context.access.get_locks().lock_key(kShardLockSpace, kShardMapLockKey, mode);
  return *context.distribution->read_map(context);
}

MapHistory read_map_history(DataAccess& access) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, make_history_key(), ReadMode::kLatest);
  return entry ? decode_value<MapHistory>(entry->value) : MapHistory{};
}

void record_own_abandonment(DataAccess& access) {
  MapHistory history = read_map_history(access);
  history.absent_pairs.push_back(read_membership(access).value().member.own_pair);
  access.get_writer().put_entry(kCatalogTree, make_history_key(), encode_value(history));
}

bool has_uncompared_removal(DataAccess& access) {
  return read_map_history(access).unverified_history_count >
         access.get_reader().get_counter(kVerifiedHistoryCounter);
}

void replace_shard_map(const ShardMap& map, ExecutionContext& context) {
  DataAccess& access = context.access;
  const ShardMapPtr old_map =
      ShardMapReader(read_membership(access).value().member).read_map(access, ReadMode::kLatest);
  MapHistory history = read_map_history(access);
  // A joining pair may have no map yet.
  for (std::size_t index = 0; index < kShardCount && !old_map->pairs.empty(); ++index) {
    const PairIndex old_owner = old_map->get_owner(static_cast<ShardNumber>(index));
    const PairIndex owner = map.get_owner(static_cast<ShardNumber>(index));
    if (owner == old_owner) continue;
    history.moves_by_pair[old_owner].loss_version = map.version;
    history.moves_by_pair[owner].gain_version = map.version;
  }
  for (const PairIndex pair : old_map->list_active_pairs()) {
    if (!map.has_state(pair, PairState::kRemoved) || !is_comparison_disabled(context)) continue;
    history.absent_pairs.push_back(pair);
    if (!is_pair_verified(access))
      history.unverified_history_count = access.get_reader().get_counter(kAbandonedHistoryCounter);
    // That pair cannot hand over its positions.
    skip_to_sequence_bounds({}, access);
  }
  access.get_writer().put_entry(kCatalogTree, make_history_key(), encode_value(history));
  store_shard_map(access, map);
}

void publish_shard_map(ShardMap map, ExecutionContext& context) {
  ++map.version;
  context.distribution->add_operation(MapReplacement{map}, context);
  replace_shard_map(map, context);
}

void run_operation(const MapReplacement& replacement, ExecutionContext& context) {
  if (is_comparison_disabled(context)) {
    for (const PairIndex pair : context.distribution->read_map(context)->list_active_pairs()) {
      if (replacement.map.has_state(pair, PairState::kRemoved))
        lock_for_absent_removal(pair, context);
    }
  }
  const ShardMap map = lock_shard_map(context);
  // After a forced promotion, either pair may have the rows of moves that its map lacks. A joining
  // pair may have no map yet.
  if (!map.pairs.empty() && map.version + 1 != replacement.map.version) {
    throw SqlException(
        {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
         .message = "cannot change the shard map: the pairs have different versions of it",
         .detail = fmt::format("Pair {} has version {}, and the change is of version {}.",
                               to_integer(context.distribution->get_own_pair()) + 1, map.version,
                               replacement.map.version - 1),
         .hint = "Call holdfast_repair_pair() first for each pair that has lost commits."});
  }
  replace_shard_map(replacement.map, context);
}

void throw_invalid_map_change(std::string message) {
  throw_sql_error(sqlstate::kObjectNotInPrerequisiteState, std::move(message));
}

void add_shard_map_functions(FunctionBuilder& builder) {
  using enum TypeId;
  using enum Volatility;
  for (const TypeId type : {kInt8, kText, kUuid}) {
    builder.add_function("holdfast_key_shard", {type}, kInt4, call_adapted<find_key_shard>,
                         kImmutable);
    builder.add_function("holdfast_key_pair", {type}, kInt4, call_adapted<find_key_pair>, kStable);
  }
  builder.add_function("holdfast_shard_pair", {kInt4}, kInt4, call_adapted<find_shard_pair>,
                       kStable);
  builder.add_function("holdfast_shard_map", {}, kBytea, encode_map, kStable);
  builder.add_function("holdfast_pair_number", {}, kInt4, get_pair_number, kStable);
  builder.add_function("holdfast_move_shards", {kInt4, kInt4, kInt4}, kInt4,
                       call_adapted<move_shards>, kVolatile);
  builder.add_function("holdfast_add_pair", {kInt8}, kBytea, call_adapted<add_pair>, kVolatile);
  builder.add_function("holdfast_activate_pair", {kInt4}, kVoid, call_adapted<activate_pair>,
                       kVolatile);
  builder.add_function("holdfast_remove_pair", {kInt4}, kVoid, call_adapted<remove_pair>,
                       kVolatile);
  builder.add_function("holdfast_abandon_pair", {kInt4}, kVoid, call_adapted<abandon_lost_pair>,
                       kVolatile);
  builder.add_function("holdfast_repair_pair", {kInt4, kInt4}, kVoid, call_adapted<repair_pair>,
                       kVolatile);
  builder.add_function("holdfast_accept_lost_rows", {}, kVoid, accept_lost_rows, kVolatile);
}

}  // namespace holdfast::sql

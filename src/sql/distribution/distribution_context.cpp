#include "sql/distribution/distribution_context.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "common/check.h"
#include "common/digest.h"
#include "distributed/routing_messages.h"
#include "sql/distribution/object_ids.h"
#include "sql/distribution/pair_fence.h"
#include "sql/routine_runner.h"
#include "sql/routing_refusal.h"
#include "sql/types/storage_encoding.h"
#include "txn/shard_lock.h"

namespace holdfast::sql {
namespace {

bool is_locking(const ExecutionContext& context) {
  return context.concurrency_mode == ConcurrencyMode::kTwoPhaseLocking;
}

std::uint32_t get_nesting_depth(const ExecutionContext& context) {
  std::uint32_t depth = 0;
  for (const ExecutionContext* level = context.caller; level != nullptr; level = level->caller)
    ++depth;
  return depth;
}

// The first pair is always active.
bool has_second_pair(const ShardMap& map) {
  return std::ranges::any_of(map.pairs | std::views::drop(1),
                             [](const PairSlot& slot) { return slot.state == PairState::kActive; });
}

}  // namespace

std::optional<ShardKeyKind> find_shard_key_kind(TypeId type) {
  if (type == TypeId::kInt2 || type == TypeId::kInt4 || type == TypeId::kInt8) {
    return ShardKeyKind::kInteger;
  }
  if (type == TypeId::kText || type == TypeId::kVarchar) return ShardKeyKind::kText;
  return type == TypeId::kUuid ? std::optional(ShardKeyKind::kUuid) : std::nullopt;
}

void check_transfer_size(std::size_t size) {
  if (size > kMaxTransferSize) throw SqlException(make_transfer_size_error());
}

bool has_stored_rows(const RemoteOperation& operation) {
  return std::holds_alternative<MovedRows>(operation) ||
         std::holds_alternative<CopiedEntries>(operation) ||
         std::holds_alternative<RepairedRows>(operation);
}

void throw_not_distributable(std::string_view feature, std::string hint) {
  throw_routing_refusal(
      {.message = fmt::format("{} is not supported in a distributed database", feature),
       .hint = std::move(hint)});
}

ShardNumber hash_shard_key(const Value& key) {
  return key.get_kind() == Value::Kind::kInteger ? hash_integer_key(key.get_integer())
                                                 : hash_string_key(key.get_string());
}

DistributionContext& get_distribution(const ExecutionContext& context) {
  if (context.distribution != nullptr) return *context.distribution;
  throw SqlException(
      {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
       .message = fmt::format("database \"{}\" is not distributed", context.database_name),
       .hint = "Create one with `holdfast database create`."});
}

void DistributionContext::start_step(bool is_redirected, std::uint64_t min_map_version) {
  if (role_ == Role::kParticipant) role_ = Role::kOrigin;
  is_redirected_ = is_redirected;
  min_map_version_ = min_map_version;
  has_step_map_ = is_changing_map = has_later_rows = has_met_prepared_version = false;
  may_change_map = true;
  pair_list_map_.reset();
  continuation_.clear();
  operations_.clear();
  first_open_index_ = row_change_size_ = 0;
  last_settings_.reset();
  gathered_results_.reset();
  gathered_query_.reset();
  row_quotas.clear();
  allows_paged_scan = false;
  page_size = copy_line_number = 0;
  copy_table_id = kNoObject;
  thrown_signal_ = {};
  next_copy_pair.reset();
  batch_addresses_.clear();
  key_checks_.clear();
  on_rows_written = nullptr;
  unaligned_counter_ids.clear();
  restarted_counter_ids.clear();
}

void DistributionContext::end_description() {
  if (has_operations() || has_thrown_signal()) return;  // The session sends those by these maps.
  has_step_map_ = false;
  pair_list_map_.reset();
}

std::vector<PairIndex> DistributionContext::list_other_pairs() const {
  if (!pair_list_map_) return {};
  std::vector<PairIndex> pairs = pair_list_map_->list_active_pairs();
  std::erase(pairs, own_pair_);
  return pairs;
}

void DistributionContext::keep_operation_settings(
    absl::FunctionRef<OperationSettings()> read_settings) {
  if (operations_.empty() || operations_.back().settings) return;
  if (OperationSettings settings = read_settings(); !last_settings_ || *last_settings_ != settings)
    last_settings_ = std::make_shared<const OperationSettings>(std::move(settings));
  for (AddressedOperation& entry : operations_ | std::views::reverse) {
    if (entry.settings) break;
    entry.settings = last_settings_;
  }
  end_row_batches();
}

// A repetition is the only operation that routing adds, and nothing has run since.
void DistributionContext::discard_route() {
  if (!is_origin()) return;
  if (has_operations()) {
    const auto* repetition = std::get_if<RepeatedStatement>(&operations_.back().operation);
    if (repetition != nullptr && repetition->kind == RepeatedStatement::Kind::kWrite)
      roll_back_operations(operations_.size() - 1);
  }
  next_copy_pair.reset();
  key_checks_.clear();
  on_rows_written = nullptr;
}

const ShardMapPtr& DistributionContext::read_map(const ExecutionContext& context) {
  if (is_changing_map)
    throw_not_distributable("other work in a statement that changes the shard map");
  if (!is_pair_verified_ && role_ != Role::kInspector) {
    is_pair_verified_ = is_pair_verified(context.access);
    if (!is_pair_verified_ && !is_comparison_disabled(context)) require_verified_pair(context);
  }
  const ShardMapPtr& map = map_reader_.read_map(
      context.access, is_locking(context) ? ReadMode::kLatest : ReadMode::kSnapshot);
  if ((map->version >= min_map_version_ && !map->pairs.empty()) || role_ == Role::kInspector ||
      needs_global_snapshot || context.concurrency_mode == ConcurrencyMode::kStatementSnapshot) {
    return map;
  }
  // Another pair has committed a change that is still prepared here.
  if (!is_locking(context)) require_locks();
  return map_reader_.read_map(context.access, ReadMode::kLocking);
}

const ShardMap& DistributionContext::get_step_map(const ExecutionContext& context) {
  if (has_step_map_) return *step_map_;
  if (const ShardMapPtr& map = read_map(context); map != step_map_) step_map_ = map;
  require_active_pair(*step_map_);
  has_step_map_ = true;
  return *step_map_;
}

const ShardMap& DistributionContext::lock_shard(ShardNumber shard,
                                                const ExecutionContext& context) {
  if (is_locking(context)) {
    may_change_map = false;
    context.access.get_locks().lock_key(kShardLockSpace, make_shard_lock_key(shard),
                                        LockMode::kAccessShare);
  }
  return *read_map(context);
}

void DistributionContext::lock_own_shards(std::span<const ShardNumber> shards,
                                          const ExecutionContext& context) {
  if (!is_locking(context)) return;
  if (shards.empty()) require_active_pair(*read_map(context));
  for (const ShardNumber shard : shards) require_owner(shard, lock_shard(shard, context));
}

void DistributionContext::lock_all_shards(const ExecutionContext& context) {
  if (!is_locking(context)) return;
  may_change_map = false;
  context.access.get_locks().lock_range(kShardLockSpace, make_prefix_range(kShardLockKeyPrefix),
                                        LockMode::kAccessShare);
}

void DistributionContext::lock_any_shard(const ExecutionContext& context) {
  if (is_locking(context))
    context.access.get_locks().lock_key(kShardLockSpace, kAnyShardLockKey, LockMode::kAccessShare);
}

bool DistributionContext::lock_pair_list(const ExecutionContext& context) {
  if (!pair_list_map_) {
    if (is_locking(context)) {
      context.access.abandon_write_list();
      context.access.get_locks().lock_key(kShardLockSpace, kPairListLockKey,
                                          LockMode::kAccessShare);
    }
    const ShardMapPtr& map = read_map(context);
    require_active_pair(*map);
    pair_list_map_ = map;
  }
  return has_second_pair(*pair_list_map_);
}

bool DistributionContext::is_only_pair(const ExecutionContext& context) {
  return !has_second_pair(get_step_map(context)) && !lock_pair_list(context);
}

void DistributionContext::check_can_send() const {
  if (is_committing)
    throw_not_distributable(
        "a deferred trigger or a cursor WITH HOLD that needs another pair at COMMIT");
}

void DistributionContext::require_active_pair(const ShardMap& map) {
  if (is_origin() && !map.has_state(own_pair_, PairState::kActive))
    require_destination({.pair = kFirstPair, .map_version = map.version});
}

void DistributionContext::require_owner(ShardNumber shard, const ShardMap& map) {
  const ShardAssignment& assignment = map.find_assignment(shard);
  require_destination({assignment.pair, assignment.shards, map.version});
}

void DistributionContext::require_destination(const Destination& destination) {
  if (destination.pair == own_pair_) return;
  destination_ = destination;
  constexpr const char* kMessage =
      "a routine or trigger needs another pair of the database, to which its statement cannot move";
  if (is_origin()) throw_signal(sqlstate::kWrongPair, kMessage);
  throw_routing_refusal({.message = kMessage});
}

void DistributionContext::throw_signal(SqlState state, std::string message) {
  thrown_signal_ = state;
  throw_sql_error(state, std::move(message));
}

void DistributionContext::require_locks() {
  throw_signal(sqlstate::kLocksRequired, "statement must run under two-phase locking");
}

std::span<const std::string_view> DistributionContext::require_rows(RemoteOperation query,
                                                                    const ExecutionContext& context,
                                                                    std::optional<PairIndex> pair) {
  if (gathered_results_) {
    gathered_query_ = std::move(query);
    return *gathered_results_;
  }
  if (!is_locking(context) && !has_global_snapshot) require_locks();
  lock_pair_list(context);
  check_can_send();
  operations_ = {{pair, std::move(query)}};
  throw_signal(sqlstate::kRowsRequired, "statement needs the rows of other pairs");
}

void DistributionContext::require_rows_again(RowQuotas quotas, const ExecutionContext& context) {
  auto query = std::get<RepeatedStatement>(std::move(gathered_query_).value());
  query.row_quotas = std::move(quotas);
  gathered_results_.reset();
  require_rows(std::move(query), context);
  HOLDFAST_UNREACHABLE();
}

void DistributionContext::require_all_candidates(const ExecutionContext& context) {
  require_rows_again({{own_pair_, {.locks_all_candidates = true}}}, context);
}

void DistributionContext::require_operation(RemoteOperation operation,
                                            const RemoteOperation& continuation,
                                            const ExecutionContext& context) {
  lock_pair_list(context);
  check_can_send();
  operations_ = {{std::nullopt, std::move(operation)}};
  set_continuation(continuation);
  throw_signal(sqlstate::kRowsRequired, "statement must follow an operation of the other pairs");
}

void DistributionContext::add_operation(RemoteOperation operation,
                                        const ExecutionContext& context) {
  // Earlier operations may be for a pair that is joining.
  if (!is_origin() || (!lock_pair_list(context) && operations_.empty())) return;
  may_change_map = false;
  check_can_send();
  if (!has_stored_rows(operation))
    check_transfer_size(row_change_size_ += encode_value(operation).size());
  operations_.push_back({std::nullopt, std::move(operation)});
  end_row_batches();
}

void DistributionContext::add_operation(PairIndex pair, RemoteOperation operation) {
  check_can_send();
  if (!has_stored_rows(operation))
    check_transfer_size(row_change_size_ += encode_value(operation).size());
  operations_.push_back({pair, std::move(operation)});
  end_row_batches();
}

void DistributionContext::add_assignment(const SequenceAssignment& assignment, TreeId counter_id,
                                         const ExecutionContext& context) {
  const std::size_t earlier_count = operations_.size();
  if (role_ != Role::kParticipant || is_in_ddl()) {
    add_operation(assignment, context);
  } else if (SequenceAssignment* earlier = find_returned_assignment(assignment.sequence_id)) {
    *earlier = {assignment.sequence_id, assignment.position,
                assignment.may_move_back || earlier->may_move_back};
  } else {
    add_operation(own_pair_, assignment);
  }
  if (operations_.size() > earlier_count) operations_.back().counter_id = counter_id;
}

// The changes of one statement to different tables need no order.
void DistributionContext::add_row_change(std::optional<PairIndex> pair, const RowChange& change,
                                         const ExecutionContext& context) {
  may_change_map = false;
  check_can_send();
  const std::uint32_t depth = get_nesting_depth(context);
  if (first_open_index_ < operations_.size()) {
    const auto& last_batch = std::get<RowBatch>(operations_.back().operation);
    if (last_batch.nesting_depth != depth || last_batch.role_id != context.role_id)
      end_row_batches();
  }
  const std::span open_batches = std::span(operations_).subspan(first_open_index_);
  const auto batch = std::ranges::find(open_batches, pair, &AddressedOperation::pair);
  if (batch == open_batches.end()) batch_addresses_[depth].insert(pair);
  AddressedOperation& target =
      batch != open_batches.end()
          ? *batch
          : operations_.emplace_back(AddressedOperation{
                pair, RowBatch{.nesting_depth = depth,
                               .defers_self_references = has_later_rows && depth == 0,
                               .role_id = context.role_id,
                               .user_name = std::string(context.user_name),
                               .copy_table_id = copy_table_id}});
  std::string& changes = std::get<RowBatch>(target.operation).changes;
  const std::size_t earlier_size = changes.size();
  append_encoded(changes, change);
  check_transfer_size(row_change_size_ += changes.size() - earlier_size);
}

void DistributionContext::end_statement(const ExecutionContext& context) {
  if (batch_addresses_.empty()) return;
  const auto addresses = batch_addresses_.extract(get_nesting_depth(context));
  if (!addresses) return;
  for (const std::optional<PairIndex>& pair : addresses.mapped()) {
    operations_.push_back({pair, RowBatch{.nesting_depth = addresses.key(),
                                          .ends_statement = true,
                                          .role_id = context.role_id,
                                          .user_name = std::string(context.user_name)}});
  }
  end_row_batches();
}

void DistributionContext::roll_back_operations(std::size_t mark) {
  std::set<TreeId> undone_ids;
  std::vector<AddressedOperation> assignments;
  for (AddressedOperation& entry : std::span(operations_).subspan(mark)) {
    if (const auto* statement = std::get_if<RepeatedStatement>(&entry.operation)) {
      undone_ids.insert(statement->choices.object_ids.begin(), statement->choices.object_ids.end());
    } else if (entry.counter_id && !undone_ids.contains(*entry.counter_id)) {
      assignments.push_back(std::move(entry));
    }
  }
  operations_.resize(mark);
  std::ranges::move(assignments, std::back_inserter(operations_));
  end_row_batches();
}

bool DistributionContext::has_assignment(TreeId counter_id) const {
  if (is_origin() && std::ranges::count(restarted_counter_ids, counter_id) > 0) return true;
  return std::ranges::any_of(operations_, [&](const AddressedOperation& entry) {
    return entry.counter_id == counter_id &&
           std::get<SequenceAssignment>(entry.operation).may_move_back;
  });
}

SequenceAssignment* DistributionContext::find_returned_assignment(ObjectId sequence_id) {
  for (AddressedOperation& entry : operations_) {
    auto* assignment = std::get_if<SequenceAssignment>(&entry.operation);
    if (assignment != nullptr && assignment->sequence_id == sequence_id) return assignment;
  }
  return nullptr;
}

void DistributionContext::set_key_check(const StatementPlan& plan, const ExecutionContext& context,
                                        std::function<void(ExecutionContext&)> check) {
  key_checks_[get_nesting_depth(context)] = {&plan, std::move(check)};
}

void DistributionContext::recheck_shard_keys(const ExecutionContext& context) {
  if (key_checks_.empty()) return;
  // The keys may call routines, which route their own statements and change settings.
  auto checks = std::exchange(key_checks_, {});
  const absl::Cleanup restore_checks = [&] { key_checks_ = std::move(checks); };
  std::uint32_t depth = get_nesting_depth(context);
  const TriggerCall* callee_trigger = nullptr;
  for (const ExecutionContext* level = &context; level != nullptr; level = level->caller) {
    const auto entry = checks.find(depth--);
    // A statement has read all of its rows when its AFTER triggers fire.
    const TriggerCall* call = std::exchange(callee_trigger, level->trigger);
    if (entry == checks.end() || entry->second.plan != level->running_plan ||
        (call != nullptr && call->trigger.timing == TriggerTiming::kAfter))
      continue;
    ExecutionContext level_context = *level;
    entry->second.check(level_context);
  }
}

template <typename Choice>
Choice DistributionContext::record_or_repeat(std::vector<Choice>& choices, Choice own_choice) {
  if (is_origin()) return choices.emplace_back(std::move(own_choice));
  if (choices.empty()) {
    throw_sql_error(sqlstate::kInternalError,
                    "the catalog of this pair differs from that of the database's first pair");
  }
  Choice choice = std::move(choices.front());
  choices.erase(choices.begin());
  return choice;
}

void DistributionContext::add_copied_value(std::string_view key, std::string_view value) const {
  Digest digest;
  digest.add_values(key, value);
  ddl_choices->copied_value_hash += digest.get_hash();
}

std::string DistributionContext::choose_salt(std::string random_salt) {
  return record_or_repeat(ddl_choices->password_salts, std::move(random_salt));
}

Value DistributionContext::choose_value(const Value& own_value) {
  std::string own_bytes;
  append_stored_value(own_bytes, own_value);
  const std::string bytes = record_or_repeat(ddl_choices->values, std::move(own_bytes));
  std::string_view input = bytes;
  Value value;
  read_stored_value(input, value);
  return value;
}

TreeId DistributionContext::choose_id(TreeId next_id) {
  if (is_in_ddl()) return record_or_repeat(ddl_choices->object_ids, next_id);
  return own_pair_ == kFirstPair ? next_id : std::max(next_id, kFirstLocalId);
}

}  // namespace holdfast::sql

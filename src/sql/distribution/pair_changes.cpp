#include "sql/distribution/pair_changes.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <algorithm>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/distribution/map_changes.h"
#include "sql/distribution/object_ids.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/sequence_shares.h"
#include "sql/distribution/shared_state.h"
#include "txn/commit_decisions.h"
#include "txn/distribution_counters.h"
#include "txn/shard_lock.h"

namespace holdfast::sql {
namespace {

constexpr std::uint32_t kMaxSequencePeriod = 1 << 20;
// Longer than a running coordinator holds a commit during its abandonment.
constexpr Duration kDecisionTimeout = std::chrono::seconds(10);
// In kShardLockSpace. The transaction that abandons a pair locks it, and that pair's key.
constexpr std::string_view kAbandonmentLockKey = "x";

std::string make_abandonment_lock_key(PairIndex pair) {
  return fmt::format("{}{}", kAbandonmentLockKey, to_integer(pair));
}

void wait_for_fence(PairIndex pair, DataAccess& access) {
  for (const std::string& key : {make_abandonment_lock_key(pair), std::string(kAbandonmentLockKey)})
    access.get_locks().lock_key(kShardLockSpace, key, LockMode::kAccessExclusive);
  // A stall of this process sends no notices, and counts as one interval.
  constexpr Duration kInterval = std::chrono::milliseconds(100);
  for (Duration wait_time{}; wait_time < kAbandonmentDelay; wait_time += kInterval)
    access.sleep_for(kInterval);
}

struct CopiedEntry {
  TreeId tree_id{};
  std::string_view key;
  std::string_view value;
};

void check_no_joining_pair(const ShardMap& map) {
  const auto slot = std::ranges::find(map.pairs, PairState::kJoining, &PairSlot::state);
  if (slot == map.pairs.end()) return;
  throw_invalid_map_change(fmt::format("pair {} is still joining; repeat its addition, or drain it",
                                       slot - map.pairs.begin() + 1));
}

// Only that pair has returned values of the joining pair's share, so its counters are beyond them.
PairIndex find_sequence_donor(const ShardMap& map, const PairSlot& joining) {
  const auto is_donor = [&](const PairSlot& slot) {
    return slot.sequence_turn == joining.sequence_turn - joining.sequence_period / 2;
  };
  return static_cast<PairIndex>(std::ranges::find_if(map.pairs, is_donor) - map.pairs.begin());
}

// Returns the trees with entries that every pair has.
std::vector<TreeId> list_copied_trees(CatalogReader& catalog) {
  std::vector<TreeId> tree_ids;
  for (const TablePtr& table : catalog.list_tables()) {
    if (!is_copied_table(*table)) continue;
    tree_ids.push_back(table->tree_id);
    for (const IndexDefinition& index : table->indexes) {
      if (!index.is_primary) tree_ids.push_back(index.tree_id);
    }
  }
  return tree_ids;
}

void add_counters(CopiedEntries& copied, CatalogReader& catalog, DataAccess& access) {
  copied.counters[kSequenceShareCounter] = split_replaced_share(access);
  for (const SequencePtr& sequence : catalog.list_sequences()) {
    for (const TreeId id : {sequence->counter_id, sequence->pending_counter_id})
      copied.counters[id] = access.get_reader().get_counter(id);
  }
  add_id_state(copied, access);
}

// Returns whether the last tree of `copy` has no further entries.
bool take_entries(PairCopy& copy, DataAccess& access, std::string& entries) {
  const TreeId tree_id = copy.tree_ids.back();
  // A writer that has committed on its own pair may still be prepared here.
  Scanner scanner(access.get_reader(), tree_id, {std::exchange(copy.next_key, {})},
                  ScanDirection::kForward, ReadMode::kLocking);
  while (const Entry* entry = scanner.read_next()) {
    if (is_round_full(entries, *entry)) {
      copy.next_key = entry->key;
      return false;
    }
    if (tree_id != kCatalogTree ||
        !entry->key.starts_with(make_catalog_key(CatalogKeyKind::kMembership)))
      append_encoded(entries, CopiedEntry{tree_id, entry->key, entry->value});
  }
  return true;
}

void publish_removal(PairIndex pair, ExecutionContext& context) {
  ShardMap map = lock_shard_map(context);
  map.pairs[to_integer(pair)].state = PairState::kRemoved;
  publish_shard_map(std::move(map), context);
}

bool holds_lock(SessionId holder_id, std::string_view key, const ExecutionContext& context) {
  context.access.assert_write_thread();
  const LockRequest request{kShardLockSpace, LockMode::kAccessExclusive, LockScope::kTransaction,
                            LockTarget::make_key(key)};
  return context.access.get_manager().locks.get_state().find_conflicting_holders(
      SessionId{}, request, [&](SessionId session_id) { return session_id == holder_id; });
}

// Gets the session id that holds the writes and locks of a prepared branch.
using BranchFilter = absl::FunctionRef<bool(SessionId holder_id)>;

// Returns the branches of `coordinator` that are prepared here and selected, in ascending order.
std::vector<std::string> list_branch_names(PairIndex coordinator, BranchFilter is_selected,
                                           const ExecutionContext& context) {
  context.access.assert_write_thread();
  const TransactionManager& manager = context.access.get_manager();
  std::vector<std::string> names;
  for (const CommitReference& reference : list_prepared_branches(manager)) {
    std::string name = reference.format_name();
    const PreparedTransaction* branch =
        manager.versions.get_prepared_transactions().find_by_global_id(name);
    if (reference.coordinator == coordinator && branch != nullptr && is_selected(branch->holder_id))
      names.push_back(std::move(name));
  }
  std::ranges::sort(names);
  return names;
}

// Ignores the branches that prepare later, because the coordinator's gate holds their commits.
void wait_for_decisions(PairIndex coordinator, BranchFilter is_selected, std::string hint,
                        ExecutionContext& context) {
  constexpr Duration kInterval = std::chrono::milliseconds(100);
  std::vector<std::string> names = list_branch_names(coordinator, is_selected, context);
  for (Duration wait_time{}; !names.empty() && wait_time < kDecisionTimeout;
       wait_time += kInterval) {
    context.access.sleep_for(kInterval);
    const std::vector<std::string> prepared_names =
        list_branch_names(coordinator, is_selected, context);
    std::erase_if(names, [&](const std::string& name) {
      return !std::ranges::binary_search(prepared_names, name);
    });
  }
  if (names.empty()) return;
  throw SqlException(
      {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
       .message = fmt::format("cannot remove pair {}: it has coordinated commits that are in doubt",
                              to_integer(coordinator) + 1),
       .detail = fmt::format("Pair {} has {} in pg_prepared_xacts, such as '{}'. Their COMMIT may "
                             "have succeeded.",
                             to_integer(context.distribution->get_own_pair()) + 1, names.size(),
                             names.front()),
       .hint = std::move(hint)});
}

// The removal locks the shard map and reads the catalog, so it cannot precede the end of a branch
// that changes either.
void wait_for_catalog_decisions(PairIndex coordinator, ExecutionContext& context) {
  const auto changes_catalog = [&](SessionId holder_id) {
    context.access.assert_write_thread();
    return holds_lock(holder_id, kShardMapLockKey, context) ||
           context.access.get_manager().versions.has_written_system_tree(holder_id, kCatalogTree);
  };
  wait_for_decisions(
      coordinator, changes_catalog,
      "They change definitions or the shard map. Start the pair, so that it decides them. If it is "
      "lost, run COMMIT PREPARED on each pair that lists one if its COMMIT has succeeded or "
      "another pair has its "
      "changes, and otherwise ROLLBACK PREPARED.",
      context);
}

// For a pair that has no session any more, as after a forced promotion that has lost its addition.
void remove_absent_pair(PairIndex pair, ShardMap map, ExecutionContext& context) {
  lock_for_absent_removal(pair, context);
  map.pairs[to_integer(pair)].state = PairState::kRemoved;
  ++map.version;
  for (const PairIndex other_pair : map.list_active_pairs()) {
    if (other_pair == context.distribution->get_own_pair()) continue;
    context.distribution->add_operation(other_pair, MapReplacement{map});
  }
  replace_shard_map(map, context);
}

}  // namespace

void reserve_pair_slot(PairId pair_id, ExecutionContext& context) {
  context.distribution->require_pair(kFirstPair);
  ShardMap map = lock_shard_map(context);
  const std::vector<PairId> ids = list_pair_ids(read_membership(context.access).value(), map);
  if (const auto known = std::ranges::find(ids, pair_id); known != ids.end()) {
    if (!map.has_state(static_cast<PairIndex>(known - ids.begin()), PairState::kRemoved)) return;
    throw_invalid_map_change("the pair was removed from the database, and cannot return");
  }
  check_no_joining_pair(map);
  PairSlot& donor = *std::ranges::min_element(map.pairs, {}, [](const PairSlot& slot) {
    return std::pair(slot.state != PairState::kActive, slot.sequence_period);
  });
  if (map.pairs.size() == kMaxPairCount || donor.sequence_period >= kMaxSequencePeriod) {
    throw_sql_error(
        sqlstate::kProgramLimitExceeded,
        fmt::format("cannot add a pair to a database that has had {}", map.pairs.size()));
  }
  const std::uint32_t turn = donor.sequence_turn + donor.sequence_period;
  donor.sequence_period *= 2;
  map.pairs.push_back({PairState::kJoining, donor.sequence_period, turn, pair_id});
  publish_shard_map(std::move(map), context);
}

void start_pair_activation(PairIndex pair, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  const ShardMap map = lock_shard_map(context);
  if (map.has_state(pair, PairState::kActive)) return;
  if (!map.has_state(pair, PairState::kJoining))
    throw_invalid_map_change(
        fmt::format("the database has no joining pair {}", to_integer(pair) + 1));
  distribution.require_pair(find_sequence_donor(map, map.pairs[to_integer(pair)]));
  run_operation(PairListLock{}, context);
  distribution.add_operation(PairListLock{}, context);
  distribution.add_operation(pair, PairListLock{});
  distribution.set_continuation(PairCopy{pair, {kCatalogTree}});
}

void remove_empty_pair(PairIndex pair, ExecutionContext& context) {
  const ShardMap map = lock_shard_map(context);
  if (pair == kFirstPair || to_integer(pair) >= map.pairs.size() || map.count_shards(pair) > 0) {
    throw_invalid_map_change(
        fmt::format("cannot remove pair {}: it must exist, have no shard, and not be the first",
                    to_integer(pair) + 1));
  }
  if (map.has_state(pair, PairState::kRemoved)) return;
  if (map.has_state(pair, PairState::kJoining)) return publish_removal(pair, context);
  check_no_joining_pair(map);
  if (is_comparison_disabled(context) && pair != context.distribution->get_own_pair())
    return remove_absent_pair(pair, map, context);
  context.distribution->require_pair(pair);
  run_operation(PairListLock{}, context);
  context.distribution->add_operation(PairListLock{}, context);
  context.distribution->set_continuation(PairRemoval{});
}

void abandon_pair(PairIndex pair, ExecutionContext& context) {
  context.distribution->require_pair(kFirstPair);
  wait_for_catalog_decisions(pair, context);
  ShardMap map = lock_shard_map(context);
  if (map.has_state(pair, PairState::kRemoved)) return;
  if (pair == kFirstPair || !map.has_state(pair, PairState::kActive) ||
      !is_comparison_disabled(context)) {
    throw_invalid_map_change(fmt::format(
        "cannot abandon pair {}: it must be active and not the first, and {} must be off",
        to_integer(pair) + 1, kComparisonSetting));
  }
  wait_for_fence(pair, context.access);
  // Both the activation and the removal of a joining pair need every active pair.
  for (PairSlot& slot : map.pairs) {
    if (slot.state == PairState::kJoining) slot.state = PairState::kRemoved;
  }
  for (const ShardAssignment& assignment : std::vector(map.assignments)) {
    if (assignment.pair == pair) map.assign_shards({assignment.shards, kFirstPair});
  }
  remove_absent_pair(pair, std::move(map), context);
}

void lock_for_absent_removal(PairIndex coordinator, ExecutionContext& context) {
  wait_for_catalog_decisions(coordinator, context);
  const bool is_rollback_permitted = context.session.get_setting(kInDoubtRollbackSetting) == "on";
  if (!is_rollback_permitted) {
    const auto has_writes = [&](SessionId holder_id) {
      context.access.assert_write_thread();
      return context.access.get_manager().versions.get_table().find_transaction(holder_id) !=
             nullptr;
    };
    wait_for_decisions(
        coordinator, has_writes,
        fmt::format("Start the pair, so that it decides them. If it is lost, run COMMIT PREPARED "
                    "on each pair for those that have succeeded, and SET {} = on.",
                    kInDoubtRollbackSetting),
        context);
  }
  lock_shard_map(context);
  // A branch that ends only after the removal may hold the lock, or block a holder. Any other
  // holder sends work to `coordinator`, and cannot commit writes without its vote.
  const auto may_block_lock = [&](SessionId holder_id) {
    return is_rollback_permitted || holds_lock(holder_id, kPairListLockKey, context);
  };
  if (list_branch_names(coordinator, may_block_lock, context).empty())
    run_operation(PairListLock{}, context);
}

std::vector<PairIndex> list_pending_abandonments(const LockState& locks) {
  const auto is_locked = [&](std::string_view key) {
    const LockRequest request{kShardLockSpace, LockMode::kAccessShare, LockScope::kTransaction,
                              LockTarget::make_key(key)};
    return locks.find_conflicting_holders(SessionId{}, request, [](SessionId) { return true; });
  };
  if (!is_locked(kAbandonmentLockKey)) return {};
  std::vector<PairIndex> pairs;
  for (std::size_t index = 0; index < kMaxPairCount; ++index) {
    const auto pair = static_cast<PairIndex>(index);
    if (is_locked(make_abandonment_lock_key(pair))) pairs.push_back(pair);
  }
  return pairs;
}

void adopt_abandonment(const ShardMap& map, DataAccess& access) {
  access.get_locks().lock_key(kShardLockSpace, kShardMapLockKey, LockMode::kAccessExclusive);
  record_own_abandonment(access);
  store_shard_map(access, map);
}

bool has_shard_users(const LockState& locks) {
  const auto is_locked = [&](const LockTarget& target) {
    const LockRequest request{kShardLockSpace, LockMode::kAccessExclusive, LockScope::kTransaction,
                              target};
    return locks.find_conflicting_holders(SessionId{}, request, [](SessionId) { return true; });
  };
  return is_locked(LockTarget::make_key(kPairListLockKey)) ||
         is_locked(LockTarget::make_key(kAnyShardLockKey)) ||
         is_locked(LockTarget::make_range(make_prefix_range(kShardLockKeyPrefix)));
}

void run_operation(const PairListLock& /*lock*/, ExecutionContext& context) {
  lock_shard_map(context);
  context.access.get_locks().lock_key(kShardLockSpace, kPairListLockKey,
                                      LockMode::kAccessExclusive);
}

void run_operation(const CopiedEntries& copied, ExecutionContext& context) {
  DataAccess& access = context.access;
  for (Decoder decoder(copied.entries); !decoder.is_at_end(); access.check_interrupts()) {
    const auto entry = decoder.read_value<CopiedEntry>();
    access.get_writer().put_entry(entry.tree_id, entry.key, entry.value);
  }
  for (const auto& [id, value] : copied.counters) access.get_writer().set_counter(id, value);
  if (copied.next_object_id) skip_object_ids(*copied.next_object_id, access);
}

void run_operation(PairCopy copy, ExecutionContext& context) {
  CopiedEntries copied;
  while (!copy.tree_ids.empty() && take_entries(copy, context.access, copied.entries)) {
    if (copy.tree_ids.back() != kCatalogTree) {
      copy.tree_ids.pop_back();
      continue;
    }
    CatalogReader catalog(context);
    copy.tree_ids = list_copied_trees(catalog);
    add_counters(copied, catalog, context.access);
  }
  context.distribution->add_operation(copy.pair, std::move(copied));
  if (!copy.tree_ids.empty()) return context.distribution->set_continuation(std::move(copy));
  ShardMap map = lock_shard_map(context);
  map.pairs[to_integer(copy.pair)].state = PairState::kActive;
  publish_shard_map(std::move(map), context);
}

// Waits for the transactions that use this pair's copies, which no later write will reach, and for
// those that it coordinates.
void run_operation(const PairRemoval& /*removal*/, ExecutionContext& context) {
  CatalogReader catalog(context.access, ReadMode::kLocking);  // DDL may still be prepared here.
  for (const RelationEntry& relation : catalog.list_relations())
    lock_table(context.access, relation.id, LockMode::kAccessExclusive);
  context.access.get_locks().lock_key(kShardLockSpace, kCoordinatorLockKey,
                                      LockMode::kAccessExclusive);
  for (const SequencePtr& sequence : catalog.list_sequences()) {
    if (const auto value = context.access.get_reader().get_counter(sequence->counter_id))
      context.distribution->add_operation(
          kFirstPair, SequenceAdvance{sequence->counter_id, *value, sequence->increment > 0});
  }
  publish_removal(context.distribution->get_own_pair(), context);
}

}  // namespace holdfast::sql

#include "request/ledger_work.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "request/branch_messages.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/distribution/pair_changes.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/sequence_shares.h"
#include "sql/distribution/shard_map_store.h"
#include "txn/distribution_counters.h"
#include "txn/vote_pause.h"

namespace holdfast {
namespace {

// Each of these returns the answer to its work.

LedgerAnswer run_work(const LedgerQuery& query, DataAccess& access,
                      const sql::DatabaseMember& member) {
  access.assert_write_thread();
  TransactionManager& manager = access.get_manager();
  const std::set<PairIndex> pairs(query.pairs.begin(), query.pairs.end());
  const auto is_selected = [&](const LedgerLink& link) {
    return pairs.contains(link.coordinator) || pairs.contains(link.participant);
  };
  // Nothing has suspended since the snapshot was taken.
  const TransactionIdTable::State& ids = manager.versions.get_transaction_ids().get_state();
  LedgerAnswer answer{.oldest_open_id = ids.next_id, .next_id = ids.next_id};
  for (const auto& [session_id, id] : ids.open_ids) {
    if (!is_prepared_holder(session_id))
      answer.oldest_open_id = std::min(answer.oldest_open_id, id);
  }
  answer.has_prepared_entry =
      std::ranges::any_of(list_prepared_branches(manager), [&](const CommitReference& reference) {
        return is_selected({reference.coordinator, member.own_pair}) &&
               find_ledger_entry(manager, reference, member.own_pair) != LedgerEntryState::kAbsent;
      });
  answer.ledger = read_ledger(access, ReadMode::kSnapshot, is_selected);
  for (const sql::TablePtr& table : sql::CatalogReader(access, ReadMode::kSnapshot).list_tables()) {
    if (table->shard_column == 0 || table->tree_id < kFirstUserTree) continue;
    answer.table_names[table->tree_id] = fmt::format("{}.{}", table->schema, table->name);
    answer.table_tree_ids[table->id] = table->tree_id;
  }
  const ShardMap map = *sql::ShardMapReader(member).read_map(access, ReadMode::kLatest);
  answer.map_version = map.version;
  if (map.has_state(member.own_pair, PairState::kActive))
    answer.sequence_share = sql::get_sequence_share(map.pairs[to_integer(member.own_pair)], access);
  answer.map_history = sql::read_map_history(access);
  answer.restore_time = manager.versions.get_counter(kRestoreTimeCounter);
  answer.sequence_bounds = sql::list_sequence_bounds(access);
  return answer;
}

// Returns once this pair refuses the coordinator's decision, and is not publishing an earlier one.
void wait_for_decision_fence(const CommitReference& reference, DataAccess& access,
                             const sql::DatabaseMember& member) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  access.assert_write_thread();
  TransactionManager& manager = access.get_manager();
  while (sql::read_latest_map(manager, member).has_state(reference.coordinator, PairState::kActive))
    access.sleep_for(kPollInterval);
  while (
      const PreparedTransaction* branch =
          manager.versions.get_prepared_transactions().find_by_global_id(reference.format_name())) {
    if (branch->state != PreparedState::kCommitting) return;
    access.sleep_for(kPollInterval);
  }
}

std::vector<bool> run_work(const EntryQuery& query, DataAccess& access,
                           const sql::DatabaseMember& member) {
  access.assert_write_thread();
  if (query.is_coordinator_absent) {
    for (const CommitReference& reference : query.references)
      wait_for_decision_fence(reference, access, member);
  }
  std::vector<bool> results;
  results.reserve(query.references.size());
  for (const CommitReference& reference : query.references)
    results.push_back(find_ledger_entry(access.get_manager(), reference, member.own_pair) ==
                      LedgerEntryState::kCommitted);
  return results;
}

// A pair that may have lost a decision is verified only once no branch of it is prepared.
std::vector<bool> run_work(const CompletionQuery& query, DataAccess& access,
                           const sql::DatabaseMember& /*member*/) {
  const bool is_verified = sql::is_pair_verified(access);
  std::vector<bool> results;
  results.reserve(query.references.size());
  for (const CommitReference& reference : query.references)
    results.push_back(is_verified && !has_commit_decision(access, reference));
  return results;
}

sql::SequenceDonation run_work(const ShareRequest& /*request*/, DataAccess& access,
                               const sql::DatabaseMember& member) {
  const ShardMap map = *sql::ShardMapReader(member).read_map(access, ReadMode::kLatest);
  if (!sql::is_pair_verified(access) || !map.has_state(member.own_pair, PairState::kActive)) {
    throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                    "only a verified and active pair can give up sequence values");
  }
  return sql::donate_sequence_share(map.pairs[to_integer(member.own_pair)], access);
}

bool run_work(const BoundAnnouncement& announcement, DataAccess& access,
              const sql::DatabaseMember& /*member*/) {
  return sql::store_sequence_bounds(announcement.bounds, access);
}

std::monostate run_work(const LedgerCompaction& compaction, DataAccess& access,
                        const sql::DatabaseMember& /*member*/) {
  std::set<TreeId> tree_ids;
  for (const sql::TablePtr& table : sql::CatalogReader(access, ReadMode::kLatest).list_tables())
    tree_ids.insert(table->tree_id);
  compact_ledger(access, compaction.entries, [&](TreeId id) { return tree_ids.contains(id); });
  return {};
}

std::monostate run_work(const LedgerAdoption& adoption, DataAccess& access,
                        const sql::DatabaseMember& /*member*/) {
  correct_ledger(access, adoption.corrections);
  return {};
}

std::monostate run_work(const AbandonmentNotice& /*notice*/, DataAccess& access,
                        const sql::DatabaseMember& /*member*/) {
  access.assert_write_thread();
  VersionStore& versions = access.get_manager().versions;
  versions.set_counter(kAbandonmentNoticeCounter,
                       versions.get_counter(kAbandonmentNoticeCounter).value_or(0) + 1);
  return {};
}

AbandonmentAnswer run_work(const AbandonmentQuery& query, DataAccess& access,
                           const sql::DatabaseMember& member) {
  access.assert_write_thread();
  // The lock is released after the publication of the map, so it is read first.
  const std::vector<PairIndex> pending_pairs =
      sql::list_pending_abandonments(access.get_manager().locks.get_state());
  AbandonmentAnswer answer{std::ranges::count(pending_pairs, query.pair) > 0};
  if (std::ranges::count(sql::read_map_history(access).absent_pairs, query.pair) > 0)
    answer.map = *sql::ShardMapReader(member).read_map(access, ReadMode::kLatest);
  return answer;
}

std::monostate run_work(const AbandonmentAdoption& adoption, DataAccess& access,
                        const sql::DatabaseMember& /*member*/) {
  sql::adopt_abandonment(adoption.map, access);
  return {};
}

}  // namespace

LedgerPlan make_ledger_plan(TransactionManager& manager, const Session& session) {
  pass_vote_pauses(manager, session.id);  // The request for votes follows.
  LedgerPlan plan;
  for (const RemoteBranch& branch : session.routing->branches) {
    if (branch.is_in_transaction && branch.needs_prepare) plan.participants.push_back(branch.pair);
  }
  // The comparison of the shard maps finds a lost move, and its repair copies the map.
  if (plan.participants.empty() || session.routing->has_only_map_change) return plan;
  // A single writer's transaction is lost whole or not at all.
  if (plan.participants.size() > 1 ||
      manager.versions.get_table().find_transaction(session.id) != nullptr)
    plan.coordinator_tree_ids = list_written_trees(manager, session.id);
  return plan;
}

std::optional<LedgerEntry> store_participant_entry(TransactionManager& manager,
                                                   const Session& session,
                                                   const CommitReference& reference,
                                                   const LedgerPlan& plan) {
  const PairIndex own_pair = session.distribution->get_own_pair();
  if (!std::ranges::binary_search(plan.participants, own_pair)) return std::nullopt;
  LedgerEntry entry{.reference = reference,
                    .participant = own_pair,
                    .has_other_participants = plan.participants.size() > 1};
  if (plan.coordinator_tree_ids) {
    entry.coordinator_tree_ids = *plan.coordinator_tree_ids;
    entry.participant_tree_ids = list_written_trees(manager, session.id);
  }
  Interrupts interrupts(manager.scheduler);
  DataAccess access(manager, session.id, interrupts);
  store_ledger_entry(access, entry);
  return entry;
}

bool needs_transaction(const LedgerWork& work) {
  return std::holds_alternative<ShareRequest>(work) ||
         std::holds_alternative<BoundAnnouncement>(work) ||
         std::holds_alternative<LedgerCompaction>(work) ||
         std::holds_alternative<LedgerAdoption>(work) ||
         std::holds_alternative<AbandonmentAdoption>(work);
}

void run_ledger_work(Session& session, const LedgerWork& work) {
  const auto run_and_answer = [&](const auto& alternative) {
    const sql::DatabaseMember& member = *session.identity->database;
    decltype(run_work(alternative, std::declval<DataAccess&>(), member)) answer;
    session.handle->call_write_thread([&](Interrupts& interrupts) {
      DataAccess access(session.handle->get_link().get_manager(), session.id, interrupts);
      answer = run_work(alternative, access, member);
    });
    append_work_answer(session, answer);
  };
  std::visit(run_and_answer, work);
}

}  // namespace holdfast

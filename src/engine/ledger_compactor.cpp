#include "engine/ledger_compactor.h"

#include <algorithm>
#include <set>

#include "sql/distribution/map_changes.h"
#include "sql/distribution/shard_map_store.h"

namespace holdfast {
namespace {

constexpr Duration kCompactionInterval = std::chrono::seconds(10);
constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr std::size_t kMaxBatchSize = 8192;

}  // namespace

LedgerCompactor::LedgerCompactor(TransactionManager& transactions, const EngineOptions& options,
                                 const sql::Membership& membership)
    : transactions_(transactions),
      membership_(membership),
      peers_(transactions.scheduler, options, membership),
      task_(transactions.scheduler.start_task([this] { compact_periodically(); })) {}

void LedgerCompactor::compact_periodically() {
  for (std::optional<LedgerEntry> previous;;) {
    if (!previous) transactions_.scheduler.sleep_for(kCompactionInterval);
    std::vector<LedgerEntry> entries = list_ledger_entries(transactions_, previous, kMaxBatchSize);
    previous = entries.size() < kMaxBatchSize ? std::nullopt : std::optional(entries.back());
    const LedgerCompaction compaction{select_complete_entries(std::move(entries))};
    if (!compaction.entries.empty() &&
        peers_.send_work({{membership_.member.own_pair, compaction}}, 2 * kVoteTimeout).empty())
      previous.reset();
  }
}

std::vector<LedgerEntry> LedgerCompactor::select_complete_entries(
    std::vector<LedgerEntry> entries) {
  if (entries.empty()) return {};
  const ShardMap map = sql::read_latest_map(transactions_, membership_.member);
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  // It is read after the map, so it has each abandonment that the map shows.
  const std::vector<PairIndex> absent_pairs = sql::read_map_history(access).absent_pairs;
  std::vector<LedgerEntry> complete_entries;
  std::vector<LedgerEntry> abandoned_entries;
  std::map<PairIndex, std::vector<LedgerEntry>> entries_by_coordinator;
  for (LedgerEntry& entry : entries) {
    const PairIndex coordinator = entry.reference.coordinator;
    if (entry.has_other_participants && coordinator != membership_.member.own_pair &&
        std::ranges::count(absent_pairs, coordinator) > 0) {
      abandoned_entries.push_back(std::move(entry));
      continue;
    }
    const bool may_be_needed = entry.has_other_participants &&
                               coordinator != membership_.member.own_pair &&
                               !map.has_state(coordinator, PairState::kRemoved);
    (may_be_needed ? entries_by_coordinator[coordinator] : complete_entries)
        .push_back(std::move(entry));
  }
  std::map<PairIndex, BranchWork> queries;
  for (const auto& [pair, queried_entries] : entries_by_coordinator) {
    CompletionQuery query;
    for (const LedgerEntry& entry : queried_entries) query.references.push_back(entry.reference);
    queries[pair] = std::move(query);
  }
  for (const auto& [pair, answer] : peers_.send_work(queries, kAnswerTimeout)) {
    const auto results = decode_value<std::vector<bool>>(answer);
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index])
        complete_entries.push_back(std::move(entries_by_coordinator[pair][index]));
    }
  }
  std::ranges::move(select_unprepared_entries(std::move(abandoned_entries), map),
                    std::back_inserter(complete_entries));
  return complete_entries;
}

// An entry is committed after all votes. So a pair that lists no such branch has published its end.
std::vector<LedgerEntry> LedgerCompactor::select_unprepared_entries(
    std::vector<LedgerEntry> entries, const ShardMap& map) {
  if (entries.empty()) return {};
  std::map<PairIndex, BranchWork> queries;
  for (const PairIndex pair : map.list_active_pairs()) queries[pair] = PreparedQuery{};
  const std::map<PairIndex, std::string> answers = peers_.send_work(queries, kAnswerTimeout);
  if (answers.size() < queries.size()) return {};
  std::set<GlobalTransactionId> prepared_ids;
  for (const auto& [pair, answer] : answers) {
    const auto [references, timestamp] =
        decode_value<std::pair<std::vector<CommitReference>, WallTime>>(answer);
    // A restore that includes the compaction then also includes the ends of the branches.
    transactions_.versions.keep_timestamps_after(timestamp);
    for (const CommitReference& reference : references) prepared_ids.insert(reference.global_id);
  }
  std::erase_if(entries, [&](const LedgerEntry& entry) {
    return prepared_ids.contains(entry.reference.global_id);
  });
  return entries;
}

}  // namespace holdfast

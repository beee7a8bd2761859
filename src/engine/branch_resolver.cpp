#include "engine/branch_resolver.h"

#include <spdlog/logger.h>

#include <algorithm>
#include <set>

namespace holdfast {
namespace {

// A branch is normally prepared for about a millisecond.
constexpr Duration kResolutionInterval = std::chrono::milliseconds(100);
constexpr Duration kErasureInterval = std::chrono::seconds(20);
// An erasure has no timestamp, and a restore may include the frames just after its last commit.
constexpr Duration kErasureDelay = std::chrono::seconds(2);
constexpr Duration kWarningInterval = std::chrono::minutes(1);
constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr std::size_t kMaxErasureCount = 65536;

}  // namespace

BranchResolver::BranchResolver(TransactionManager& transactions, const EngineOptions& options,
                               const sql::Membership& membership)
    : transactions_(transactions),
      options_(options),
      own_pair_(membership.member.own_pair),
      resolution_peers_(transactions.scheduler, options, membership),
      erasure_peers_(transactions.scheduler, options, membership),
      resolution_task_(transactions.scheduler.start_task([this] { resolve_old_branches(); })),
      erasure_task_(transactions.scheduler.start_task([this] { erase_finished_decisions(); })),
      verifier_(transactions, options, membership) {}

void BranchResolver::resolve_old_branches() {
  for (std::set<GlobalTransactionId> earlier_ids;;) {
    transactions_.scheduler.sleep_for(kResolutionInterval);
    std::set<GlobalTransactionId> ids;
    std::vector<CommitReference> old_references;
    for (const CommitReference& reference : list_prepared_branches(transactions_)) {
      ids.insert(reference.global_id);
      if (earlier_ids.contains(reference.global_id)) old_references.push_back(reference);
    }
    earlier_ids = std::move(ids);
    resolve_branches(old_references);
  }
}

void BranchResolver::resolve_branches(const std::vector<CommitReference>& references) {
  std::map<PairIndex, BranchWork> queries;
  for (const CommitReference& reference : references) {
    std::get<OutcomeQuery>(queries.try_emplace(reference.coordinator, OutcomeQuery{}).first->second)
        .references.push_back(reference);
  }
  for (const auto& [pair, answer] : resolution_peers_.send_work(queries, kAnswerTimeout)) {
    const auto [statuses, timestamp] =
        decode_value<std::pair<std::vector<TransactionStatus>, WallTime>>(answer);
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      const std::string name =
          std::get<OutcomeQuery>(queries[pair]).references[index].format_name();
      const TimePoint now = transactions_.scheduler.get_loop().get_time();
      if (statuses[index] == TransactionStatus::kUnknown && options_.logger &&
          now >= next_warning_time_) {
        next_warning_time_ = now + kWarningInterval;
        options_.logger->warn(
            "prepared transaction '{}' needs COMMIT PREPARED or ROLLBACK PREPARED: "
            "its coordinator may have lost the decision in a forced promotion",
            name);
      }
      const bool is_committed = statuses[index] == TransactionStatus::kCommitted;
      if (!is_committed && statuses[index] != TransactionStatus::kAborted) continue;
      const FinishWork work{name, is_committed ? Decision::kCommit : Decision::kRollback,
                            timestamp};
      // Without a standby, this pair can finish none of them.
      if (resolution_peers_.send_work({{own_pair_, work}}, kVoteTimeout).empty()) return;
    }
  }
}

// A decision is published after the votes. So a participant that lists no such branch afterwards
// has published its commit.
void BranchResolver::erase_finished_decisions() {
  for (TransactionId first_id{};;) {
    if (first_id == TransactionId{}) transactions_.scheduler.sleep_for(kErasureInterval);
    const std::vector<CommitDecision> decisions =
        list_commit_decisions(transactions_, first_id, kMaxErasureCount);
    first_id = decisions.size() < kMaxErasureCount ? TransactionId{}
                                                   : get_successor(decisions.back().transaction_id);
    std::map<PairIndex, BranchWork> queries;
    for (const CommitDecision& decision : decisions) {
      for (const PairIndex pair : decision.participants) queries.try_emplace(pair, PreparedQuery{});
      transactions_.scheduler.yield_if_due();
    }
    const std::map<PairIndex, std::string> answers =
        erasure_peers_.send_work(queries, kAnswerTimeout);
    std::set<TransactionId> prepared_ids;
    for (const auto& [pair, answer] : answers) {
      const auto [references, timestamp] =
          decode_value<std::pair<std::vector<CommitReference>, WallTime>>(answer);
      transactions_.versions.keep_timestamps_after(timestamp);
      for (const CommitReference& reference : references) {
        if (reference.coordinator == own_pair_) prepared_ids.insert(reference.transaction_id);
      }
    }
    transactions_.scheduler.sleep_for(kErasureDelay);
    const auto has_answered = [&](PairIndex pair) { return answers.contains(pair); };
    for (const auto& [transaction_id, global_id, participants] : decisions) {
      if (!prepared_ids.contains(transaction_id) &&
          std::ranges::all_of(participants, has_answered)) {
        expire_commit_decision(transactions_, transaction_id);
      }
      transactions_.scheduler.yield_if_due();
    }
  }
}

}  // namespace holdfast

#include "engine/branch_resolver.h"

#include <spdlog/logger.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "sql/distribution/shard_map_store.h"

namespace holdfast {
namespace {

// A branch is normally prepared for about a millisecond.
constexpr Duration kResolutionInterval = std::chrono::milliseconds(100);
constexpr Duration kErasureInterval = std::chrono::seconds(20);
// An erasure has no timestamp, and a restore may include the frames just after its last commit.
constexpr Duration kErasureDelay = std::chrono::seconds(2);
constexpr Duration kWarningInterval = std::chrono::minutes(1);
constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr Duration kRelayTimeout = std::chrono::milliseconds(700);
constexpr std::size_t kMaxErasureCount = 65536;

}  // namespace

BranchResolver::BranchResolver(TransactionManager& transactions, BranchServices& services,
                               const EngineOptions& options, const sql::Membership& membership)
    : transactions_(transactions),
      services_(services),
      options_(options),
      membership_(membership),
      own_pair_(membership.member.own_pair),
      resolution_peers_(transactions.scheduler, options, membership),
      erasure_peers_(transactions.scheduler, options, membership),
      gate_task_(transactions.scheduler.start_task([this] { count_gate_ticks(); })),
      resolution_task_(transactions.scheduler.start_task([this] { resolve_old_branches(); })),
      erasure_task_(transactions.scheduler.start_task([this] { erase_finished_decisions(); })),
      compactor_(transactions, options, membership),
      verifier_(transactions, options, membership) {
  services.has_resolver = true;
  services.gate.reset_state(services.has_resolver);
  services.relay_outcome_query = [&scheduler = transactions.scheduler, &options,
                                  &membership](std::string_view bytes) {
    const auto query = decode_value<OutcomeQuery>(bytes);
    const PairIndex coordinator = query.references.at(0).coordinator;
    return PeerSessions(scheduler, options, membership)
        .send_work({{coordinator, query}}, kRelayTimeout)[coordinator];
  };
}

BranchResolver::~BranchResolver() {
  services_.has_resolver = false;
  services_.gate.reset_state(services_.has_resolver);
  services_.relay_outcome_query = nullptr;
}

void BranchResolver::count_gate_ticks() {
  for (;; transactions_.scheduler.sleep_for(sql::BranchGate::kTickInterval)) {
    services_.gate.count_tick(transactions_.versions.get_prepared_transactions(),
                              transactions_.scheduler.get_loop());
  }
}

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
  EventLoop& loop = transactions_.scheduler.get_loop();
  const TimePoint query_time = loop.get_time();
  std::vector<std::tuple<std::string, Decision, WallTime, std::optional<PairIndex>>> decisions;
  const std::map<PairIndex, std::string> absent_answers = answer_for_absent_coordinators(queries);
  std::map<PairIndex, BranchWork> present_queries = queries;
  for (const auto& [pair, answer] : absent_answers) present_queries.erase(pair);
  std::map<PairIndex, std::string> answers = ask_coordinators(present_queries);
  answers.insert(absent_answers.begin(), absent_answers.end());
  for (const auto& [pair, answer] : answers) {
    const bool is_absent = absent_answers.contains(pair);
    auto [statuses, timestamp] =
        decode_value<std::pair<std::vector<TransactionStatus>, WallTime>>(answer);
    ask_participants(std::get<OutcomeQuery>(queries[pair]).references, is_absent, statuses);
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      const std::string name =
          std::get<OutcomeQuery>(queries[pair]).references[index].format_name();
      const TimePoint now = loop.get_time();
      services_.gate.record_status(name, statuses[index], query_time);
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
      decisions.emplace_back(name, is_committed ? Decision::kCommit : Decision::kRollback,
                             timestamp, is_absent ? std::nullopt : std::optional(pair));
    }
  }
  for (const auto& [name, decision, timestamp, coordinator] : decisions) {
    const FinishWork work{name, decision, timestamp, coordinator};
    // Without a standby, this pair can finish none of them.
    if (resolution_peers_.send_work({{own_pair_, work}}, kVoteTimeout).empty()) return;
  }
}

std::map<PairIndex, std::string> BranchResolver::ask_coordinators(
    const std::map<PairIndex, BranchWork>& queries) {
  std::map<PairIndex, BranchWork> all_queries = queries;
  std::map<PairIndex, PairIndex> relays_by_coordinator;
  for (const PairIndex coordinator : std::exchange(silent_coordinators_, {})) {
    if (!queries.contains(coordinator)) continue;
    std::vector<PairIndex> pairs =
        sql::read_latest_map(transactions_, membership_.member).list_active_pairs();
    std::erase_if(pairs,
                  [&](PairIndex pair) { return pair == own_pair_ || all_queries.contains(pair); });
    if (pairs.empty()) break;
    const PairIndex relay = pairs[relay_count_++ % pairs.size()];
    relays_by_coordinator[coordinator] = relay;
    all_queries[relay] = RelayedQuery{std::get<OutcomeQuery>(queries.at(coordinator))};
  }
  std::map<PairIndex, std::string> answers =
      resolution_peers_.send_work(all_queries, kAnswerTimeout);
  for (const auto& [coordinator, query] : queries) {
    if (!answers.contains(coordinator)) silent_coordinators_.insert(coordinator);
  }
  for (const auto& [coordinator, relay] : relays_by_coordinator) {
    const auto entry = answers.extract(relay);
    if (auto answer = entry ? decode_value<std::string>(entry.mapped()) : ""; !answer.empty())
      answers.try_emplace(coordinator, std::move(answer));
  }
  return answers;
}

// A pair that was removed in the ordinary way keeps its decisions until its branches have ended.
std::map<PairIndex, std::string> BranchResolver::answer_for_absent_coordinators(
    const std::map<PairIndex, BranchWork>& queries) {
  std::map<PairIndex, std::string> answers;
  if (queries.empty()) return answers;
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  for (const PairIndex pair : sql::read_map_history(access).absent_pairs) {
    if (!queries.contains(pair)) continue;
    const std::vector statuses(std::get<OutcomeQuery>(queries.at(pair)).references.size(),
                               TransactionStatus::kUnknown);
    answers.try_emplace(pair, encode_value(std::pair(statuses, WallTime{})));
  }
  return answers;
}

// The coordinator has lost its decision, and with it its own writes. So the transaction is whole
// only if no participant commits it. The coordinator's PairVerifier reports one that has.
void BranchResolver::ask_participants(const std::vector<CommitReference>& references,
                                      bool is_coordinator_absent,
                                      std::vector<TransactionStatus>& statuses) {
  EntryQuery query{.is_coordinator_absent = is_coordinator_absent};
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index] != TransactionStatus::kUnknown) continue;
    const PreparedTransaction* branch =
        transactions_.versions.get_prepared_transactions().find_by_global_id(
            references[index].format_name());
    if (branch != nullptr &&
        transactions_.versions.get_table().find_transaction(branch->holder_id) == nullptr) {
      statuses[index] = TransactionStatus::kAborted;  // It has only locks.
    } else if (find_ledger_entry(transactions_, references[index], own_pair_) ==
               LedgerEntryState::kPrepared) {
      query.references.push_back(references[index]);
      indexes.push_back(index);
    }
  }
  if (indexes.empty()) return;
  std::map<PairIndex, BranchWork> queries;
  for (const PairIndex pair :
       sql::read_latest_map(transactions_, membership_.member).list_active_pairs()) {
    if (pair != own_pair_ && pair != references.front().coordinator) queries[pair] = query;
  }
  const std::map<PairIndex, std::string> answers =
      resolution_peers_.send_work(queries, kAnswerTimeout);
  if (answers.size() == queries.size()) {
    for (const std::size_t index : indexes) statuses[index] = TransactionStatus::kAborted;
  }
  for (const auto& [pair, answer] : answers) {
    const auto results = decode_value<std::vector<bool>>(answer);
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index]) statuses[indexes[index]] = TransactionStatus::kCommitted;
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

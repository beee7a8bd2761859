#include "engine/wait_reporter.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "common/digest.h"
#include "txn/provisional_lock.h"
#include "txn/shard_lock.h"
#include "txn/system_trees.h"

namespace holdfast {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(10);
constexpr Duration kConfirmationInterval = std::chrono::milliseconds(2);
// Most waits are for a commit, and end sooner.
constexpr Duration kMinWaitTime = std::chrono::milliseconds(5);
constexpr Duration kMinLongWaitTime = std::chrono::seconds(1);
constexpr Duration kLongWaitReportInterval = std::chrono::milliseconds(250);
// The turns of two primaries must overlap for a few reports, although their clocks differ.
constexpr Duration kRotationInterval = std::chrono::seconds(3);
constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
// While pairs report to different receivers, nobody sees their cycles. So a pair that alone missed
// an answer returns soon, and the delay grows only if the preferred pair keeps failing.
constexpr Duration kMinReceiverResetDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxReceiverResetDelay = std::chrono::seconds(10);
// With many waiters, the searches get at most this part of the write thread, as a divisor.
constexpr int kSearchTimeDivisor = 20;
// Exceeds the timeouts under which a concurrent index build holds its SHARE lock or its gate.
constexpr Duration kMaxProvisionalHoldTime = std::chrono::seconds(10);

// Returns whether `waiter` is a writer that a concurrent index build, `holder_id`, will admit after
// a timeout. Such a wait is no part of a deadlock, even if the build waits on another pair. The
// bound is for a build whose routine or commit waits without a timeout.
bool is_lock_expiring(const LockState& locks, const Waiter& waiter, SessionId holder_id,
                      TimePoint now) {
  const LockRequest& request = waiter.request;
  return (request.space == kIndexBuildLockSpace ||
          (request.space == kTableLockSpace && request.mode == LockMode::kRowExclusive)) &&
         has_provisional_lock(locks, holder_id) &&
         now < waiter.enqueue_time + kMaxProvisionalHoldTime;
}

}  // namespace

WaitReporter::WaitReporter(TransactionManager& transactions, const SessionTable& sessions,
                           Random& random, const EngineOptions& options,
                           const sql::Membership& membership, std::size_t preferred_index)
    : transactions_(transactions),
      sessions_(sessions),
      random_(random),
      membership_(membership),
      peers_(transactions.scheduler, options, membership),
      report_{membership.member.own_pair, random.generate_value<std::uint64_t>(), {}},
      preferred_index_(preferred_index),
      task_(transactions.scheduler.start_task([this] { report_periodically(); })) {}

void WaitReporter::report_periodically() {
  EventLoop& loop = transactions_.scheduler.get_loop();
  const Duration interval = preferred_index_ == 0 ? kReportInterval : kLongWaitReportInterval;
  while (true) {
    const bool has_reported_waits = !report_.waits.empty();
    const TimePoint start_time = loop.get_time();
    collect_waits();
    const Duration search_time = loop.get_time() - start_time;
    const bool is_urgent = (has_reported_waits || !report_.waits.empty()) && send_report();
    transactions_.scheduler.sleep_for(std::clamp(search_time * kSearchTimeDivisor,
                                                 is_urgent ? kConfirmationInterval : interval,
                                                 WaitGraph::kReportLifetime / 2));
  }
}

TransactionRank WaitReporter::find_rank(SessionId session_id) const {
  if (is_prepared_holder(session_id)) {
    const auto* branch =
        transactions_.versions.get_prepared_transactions().find_by_holder(session_id);
    if (branch == nullptr || branch->description.coordinator.empty()) return {};
    return {.id = decode_value<CommitReference>(branch->description.coordinator).global_id};
  }
  const Session* session = sessions_.find_by_id(session_id);
  if (session == nullptr) return {};
  using enum VictimClass;
  const VictimClass victim_class = load_relaxed(session->has_distributed_ddl) ? kDdl : kOrdinary;
  TransactionRank rank{victim_class, load_relaxed(session->transaction_start_time),
                       load_relaxed(session->global_transaction_id)};
  if (rank.id == GlobalTransactionId{}) rank.id = load_relaxed(session->lock_owner_id);
  if (is_changing_shard_map(transactions_.locks.get_state(), session_id)) {
    rank.victim_class = kMapChange;
    // It must be the victim even in its first step, before it has reached another pair.
    Digest digest;
    digest.add_values(membership_.member.own_pair, session_id, rank.start_time);
    if (rank.id == GlobalTransactionId{}) rank.id = GlobalTransactionId{digest.get_hash()};
  }
  return rank;
}

void WaitReporter::collect_waits() {
  report_.waits.clear();
  origins_.clear();
  if (preferred_index_ >= membership_.pair_ids.size()) return;
  const LockState& locks = transactions_.locks.get_state();
  const TimePoint cutoff_time =
      transactions_.scheduler.get_loop().get_time() - (preferred_index_ == 0 ? kMinWaitTime
                                                       : is_rotating()       ? kRotationInterval
                                                                             : kMinLongWaitTime);
  for (const SessionId session_id : locks.list_waiting_sessions()) {
    const Waiter* waiter = locks.find_waiter(session_id);
    if (waiter == nullptr || waiter->enqueue_time > cutoff_time) continue;
    TransactionRank rank = find_rank(session_id);
    if (rank.id != GlobalTransactionId{}) follow_waits(*waiter, rank);
    // The connection's session-level locks on the first pair are released only after this wait.
    if (const Session* session = sessions_.find_by_id(session_id)) {
      const GlobalTransactionId id = load_relaxed(session->lock_owner_id);
      if (id != GlobalTransactionId{} && std::exchange(rank.id, id) != id)
        follow_waits(*waiter, rank);
    }
    transactions_.scheduler.yield_if_due();
  }
}

// Searches through the transactions of one pair, up to the next ones of several. A path without a
// queue edge is found first, because passing a queue would not end that wait.
void WaitReporter::follow_waits(const Waiter& start, const TransactionRank& rank) {
  struct Path {
    SessionId last_id;
    std::uint64_t hash;
    std::optional<LocalWait> queue_wait;
  };
  const LockState& locks = transactions_.locks.get_state();
  const TimePoint now = transactions_.scheduler.get_loop().get_time();
  absl::flat_hash_set<SessionId> visited_ids;
  // Of equal requests in one queue, a later one has all blockers of an earlier one.
  absl::flat_hash_map<std::string_view, Ticket, std::hash<std::string_view>> searched_tickets;
  for (std::deque<Path> paths{{start.session_id, 0, {}}}; !paths.empty();) {
    const Path path = paths.front();
    paths.pop_front();
    if (!visited_ids.insert(path.last_id).second) continue;
    if (const GlobalTransactionId id = find_rank(path.last_id).id;
        id != GlobalTransactionId{} && path.last_id != start.session_id) {
      report_.waits.push_back({rank, id, path.hash, path.queue_wait.has_value()});
      origins_.push_back({{start.session_id, start.ticket}, path.queue_wait});
      continue;
    }
    const Waiter* waiter = locks.find_waiter(path.last_id);
    if (waiter == nullptr || !waiter->deadlock.empty()) continue;
    Digest digest;
    digest.add_values(path.hash, waiter->session_id, waiter->ticket);
    const auto [searched, is_first] = searched_tickets.try_emplace(waiter->request_bytes);
    if (is_first || !path.queue_wait) {
      locks.find_conflicting_holders(waiter->session_id, waiter->request, [&](SessionId holder_id) {
        if (!is_lock_expiring(locks, *waiter, holder_id, now))
          paths.push_front({holder_id, digest.get_hash(), path.queue_wait});
        return false;
      });
    }
    if (waiter->may_pass_queue || searched->second >= waiter->ticket) continue;
    locks.find_conflicting_waiters(waiter->session_id, waiter->request,
                                   {.begin_ticket = std::exchange(searched->second, waiter->ticket),
                                    .end_ticket = waiter->ticket},
                                   [&](SessionId predecessor_id) {
                                     paths.push_back({predecessor_id, digest.get_hash(),
                                                      path.queue_wait.value_or(LocalWait{
                                                          waiter->session_id, waiter->ticket})});
                                     return false;
                                   });
  }
}

bool WaitReporter::send_report() {
  EventLoop& loop = transactions_.scheduler.get_loop();
  if (loop.get_time() >= receiver_reset_time_) receiver_index_ = preferred_index_;
  if (is_rotating()) {
    const auto turn =
        static_cast<std::size_t>(loop.get_wall_time().time_since_epoch() / kRotationInterval);
    receiver_index_ = preferred_index_ + turn % (membership_.pair_ids.size() - preferred_index_);
  }
  const auto answers =
      peers_.send_work({{static_cast<PairIndex>(receiver_index_), report_}}, kAnswerTimeout);
  if (answers.empty()) {
    receiver_index_ = (receiver_index_ + 1) % membership_.pair_ids.size();
    receiver_reset_delay_ =
        std::clamp(4 * receiver_reset_delay_, kMinReceiverResetDelay, kMaxReceiverResetDelay);
    receiver_reset_time_ = loop.get_time() + receiver_reset_delay_;
    report_.reporter_id = random_.generate_value<std::uint64_t>();  // The report may still arrive.
    return false;
  }
  if (receiver_index_ == preferred_index_) receiver_reset_delay_ = {};
  const auto verdict = decode_value<WaitVerdict>(answers.begin()->second);
  for (const std::uint32_t index : verdict.broken_indexes) {
    const WaitOrigin& origin = origins_.at(index);
    const LocalWait wait = origin.queue_wait.value_or(origin.first_wait);
    const Waiter* waiter = transactions_.locks.get_state().find_waiter(wait.session_id);
    if (waiter != nullptr && waiter->ticket == wait.ticket && waiter->grant_signal != nullptr &&
        waiter->deadlock.empty()) {
      transactions_.locks.break_cycle({{wait.session_id, origin.queue_wait.has_value()}});
    }
  }
  return verdict.is_cycle_suspected;
}

}  // namespace holdfast

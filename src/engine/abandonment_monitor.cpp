#include "engine/abandonment_monitor.h"

#include <algorithm>

#include "sql/distribution/map_changes.h"
#include "sql/distribution/pair_changes.h"
#include "sql/distribution/shard_map_store.h"
#include "txn/distribution_counters.h"

namespace holdfast {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(100);
// How long the gate stays open without a tick at which the primary can reply.
constexpr Duration kGateValidity = std::chrono::seconds(2);
constexpr Duration kAnswerTimeout = std::chrono::seconds(2);
// After a takeover, the requests must still end within 3 s if the first pair is down.
constexpr Duration kShortAnswerTimeout = std::chrono::seconds(1);
constexpr Duration kMaxTimerDelay = std::chrono::milliseconds(500);

static_assert(kGateValidity + kAnswerTimeout + kMaxTimerDelay < sql::kAbandonmentDelay);

}  // namespace

AbandonmentMonitor::AbandonmentMonitor(PrimaryHost& host, TransactionManager& transactions,
                                       AbandonmentGate& gate, const EngineOptions& options,
                                       const sql::Membership& membership, StartKind start_kind)
    : host_(host),
      transactions_(transactions),
      gate_(gate),
      membership_(membership),
      peers_(transactions.scheduler, options, membership) {
  const bool is_first_pair = membership.member.own_pair == kFirstPair;
  if (!is_first_pair)
    gate_.open_end_time = start_kind == StartKind::kJoin
                              ? transactions.scheduler.get_loop().get_time() + kGateValidity
                              : TimePoint::min();
  task_ = transactions.scheduler.start_task([this, is_first_pair, start_kind] {
    is_first_pair ? send_notices() : maintain_gate(start_kind);
  });
}

std::int64_t AbandonmentMonitor::get_notice_count() const {
  return transactions_.versions.get_counter(kAbandonmentNoticeCounter).value_or(0);
}

void AbandonmentMonitor::send_notices() {
  for (;; transactions_.scheduler.sleep_for(kTickInterval)) {
    std::map<PairIndex, BranchWork> notices;
    for (const PairIndex pair : sql::list_pending_abandonments(transactions_.locks.get_state()))
      notices[pair] = AbandonmentNotice{};
    if (!notices.empty()) peers_.send_work(notices, kAnswerTimeout);
  }
}

void AbandonmentMonitor::maintain_gate(StartKind start_kind) {
  EventLoop& loop = transactions_.scheduler.get_loop();
  bool has_answer = start_kind == StartKind::kJoin ||
                    resolve_abandonment(start_kind == StartKind::kTakeover ? kShortAnswerTimeout
                                                                           : kAnswerTimeout);
  for (;; transactions_.scheduler.sleep_for(kTickInterval)) {
    const TimePoint now = loop.get_time();
    if (now >= gate_.open_end_time || get_notice_count() != resolved_notice_count_) {
      gate_.open_end_time = TimePoint::min();
      has_answer = resolve_abandonment(kAnswerTimeout);
      continue;
    }
    if (now < host_.get_reply_permit().expiry_time) gate_.open_end_time = now + kGateValidity;
    // The gate stays open during these repetitions, unless they find an abandonment.
    if (!has_answer) has_answer = resolve_abandonment(kShortAnswerTimeout);
  }
}

std::optional<AbandonmentAnswer> AbandonmentMonitor::query_first_pair(Duration timeout) {
  const PairIndex own_pair = membership_.member.own_pair;
  if (!sql::read_latest_map(transactions_, membership_.member)
           .has_state(own_pair, PairState::kActive))
    return AbandonmentAnswer{};
  for (const auto& [pair, answer] :
       peers_.send_work({{kFirstPair, AbandonmentQuery{own_pair}}}, timeout))
    return decode_value<AbandonmentAnswer>(answer);
  return std::nullopt;
}

bool AbandonmentMonitor::has_abandoned_transactions() const {
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  return std::ranges::count(sql::read_map_history(access).absent_pairs,
                            membership_.member.own_pair) > 0 &&
         sql::has_shard_users(transactions_.locks.get_state());
}

bool AbandonmentMonitor::resolve_abandonment(Duration timeout) {
  EventLoop& loop = transactions_.scheduler.get_loop();
  for (bool is_pending = false;; transactions_.scheduler.sleep_for(kTickInterval)) {
    const std::int64_t notice_count = get_notice_count();
    const TimePoint query_time = loop.get_time();
    const std::optional<AbandonmentAnswer> answer = query_first_pair(timeout);
    if (has_abandoned_transactions()) {
      gate_ = {.open_end_time = TimePoint::min(), .is_abandoned = true};
      continue;
    }
    const TimePoint now = loop.get_time();
    is_pending = answer ? answer->is_pending || answer->map
                        : is_pending || notice_count != resolved_notice_count_;
    if (!is_pending) {
      // A stall of this process may have outdated the answer, or have caused the timeout.
      if (now > query_time + timeout + kMaxTimerDelay) continue;
      resolved_notice_count_ = notice_count;
      gate_ = {.open_end_time = now + kGateValidity};
      return answer.has_value();
    }
    gate_.open_end_time = TimePoint::min();
    if (!answer || !answer->map) continue;
    peers_.send_work({{membership_.member.own_pair, AbandonmentAdoption{*answer->map}}},
                     2 * kVoteTimeout);
    // Commits wait at the closed gate until here, so that their retries find the new map.
    gate_.is_abandoned = true;
  }
}

}  // namespace holdfast

#pragma once

#include "engine/peer_sessions.h"
#include "request/abandonment.h"

namespace holdfast {

// Fences an abandoned pair, in a task of each primary. A takeover need keep nothing.
//
// holdfast_abandon_pair() holds a lock on the first pair for sql::kAbandonmentDelay before it
// changes the shard map. Meanwhile that pair's monitor sends notices to the abandoned pair. A
// primary closes its gate and asks the first pair if it gets one, or may have missed them: at its
// start, and after it could not reply for a shorter time than that delay. An abandoned pair then
// stores the first pair's map, and so redirects the statements of a gateway with an outdated one.
// Its gate stays closed until the transactions that have used the former map have ended.
//
// Without a notice, the gate opens again if the first pair does not answer in time, because a pair
// must serve while the others are down.
class AbandonmentMonitor {
 public:
  enum class StartKind : std::uint8_t { kJoin, kTakeover, kRecovery };

  // The references must outlive the object.
  AbandonmentMonitor(PrimaryHost& host, TransactionManager& transactions, AbandonmentGate& gate,
                     const EngineOptions& options, const sql::Membership& membership,
                     StartKind start_kind);
  ~AbandonmentMonitor() { gate_ = {}; }

 private:
  [[nodiscard]] std::int64_t get_notice_count() const;
  void send_notices();
  void maintain_gate(StartKind start_kind);
  // Returns nothing if the first pair is silent for `timeout`.
  std::optional<AbandonmentAnswer> query_first_pair(Duration timeout);
  // Returns whether the pair has stored its abandonment, and a transaction still uses its shards.
  [[nodiscard]] bool has_abandoned_transactions() const;
  // Opens the gate once the pair has been removed, is not being abandoned, or has had neither a
  // notice nor an answer within `timeout`. Returns false in the last case.
  bool resolve_abandonment(Duration timeout);

  PrimaryHost& host_;
  TransactionManager& transactions_;
  AbandonmentGate& gate_;
  const sql::Membership& membership_;
  PeerSessions peers_;
  std::int64_t resolved_notice_count_ = get_notice_count();
  Task task_;
};

}  // namespace holdfast

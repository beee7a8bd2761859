#pragma once

#include <map>
#include <memory>
#include <set>

#include "engine/peer_sessions.h"
#include "sql/catalog/sequence_bounds.h"

namespace holdfast {

// Sends the bounds of sequences (sql/catalog/sequence_bounds.h) to the other pairs, in two tasks of
// a primary. nextval waits for the first, which skips the pairs that have recently been silent. The
// second repeats what a pair has missed. A new primary repeats all bounds.
class BoundAnnouncer {
 public:
  // The arguments must outlive the object.
  BoundAnnouncer(TransactionManager& transactions, const EngineOptions& options,
                 const sql::Membership& membership);
  ~BoundAnnouncer();

 private:
  // The requests that are sent together.
  struct Batch {
    sql::SequenceBounds bounds;
    bool has_ended = false;
  };

  void send_batches();
  void repeat_missed_bounds();
  void send_bounds(PeerSessions& peers, const std::map<PairIndex, sql::SequenceBounds>& bounds);
  std::vector<PairIndex> list_other_pairs();

  TransactionManager& transactions_;
  const sql::Membership& membership_;
  PeerSessions batch_peers_;
  PeerSessions repetition_peers_;
  std::shared_ptr<Batch> next_batch_ = std::make_shared<Batch>();
  Signal batch_requested_;
  std::set<PairIndex> silent_pairs_;
  std::map<PairIndex, std::set<sql::ObjectId>> missed_ids_by_pair_;
  Task batch_task_;
  Task repetition_task_;
};

}  // namespace holdfast

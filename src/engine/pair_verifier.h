#pragma once

#include <optional>
#include <set>

#include "engine/ledger_comparison.h"
#include "engine/peer_sessions.h"

namespace holdfast {

// Compares an unverified pair (sql/distribution/pair_fence.h) with the others, in a task of its
// primary, until they are equal. For the state that all pairs share, one verified pair stands for
// all. The commit ledgers need every active pair. A takeover need keep nothing.
class PairVerifier {
 public:
  // The arguments must outlive the object.
  PairVerifier(TransactionManager& transactions, const EngineOptions& options,
               const sql::Membership& membership);

 private:
  // The other pairs that are active in the latest shard map.
  struct PeerStates {
    std::vector<PairIndex> verified_pairs;
    std::vector<PairIndex> unverified_pairs;
    std::vector<PairIndex> silent_pairs;
  };

  void verify_until_equal();
  // Returns whether the pair is verified, or needs no comparison and has been marked so.
  bool skip_comparison();
  // Returns whether the pair's history began with a restore of all pairs, and it was verified
  // before.
  [[nodiscard]] bool is_restored() const;
  // Returns nothing if no pair has answered.
  std::optional<PeerStates> query_peers();
  // Marks the pair as verified, or reports why it is not, or has no effect.
  void compare_pairs(const PeerStates& peers);
  // Makes the pair's next sequence values differ from the lost ones, once for each
  // promotion. Returns whether that is done, or no pair can be a donor.
  bool skip_lost_values(const PeerStates& peers);
  // Returns nothing unless every pair has answered, and no commit in progress can change the
  // result. A pair that may have lost positions in sequences then calls skip_to_bounds().
  std::optional<LedgerDifferences> compare_commits(const PeerStates& peers);
  // Advances each sequence beyond all values that any pair has returned, and gives up those that
  // another pair will return.
  void skip_to_bounds(const std::map<PairIndex, LedgerAnswer>& answers);
  // Returns nothing if the result is not known yet, and an empty report if the pairs are equal.
  std::optional<DifferenceReport> compare_shared_state(const PeerStates& peers);
  void report_differences(const DifferenceReport& report);

  TransactionManager& transactions_;
  const EngineOptions& options_;
  const sql::Membership& membership_;
  PeerSessions peers_;
  std::string reported_detail_;
  Duration hash_time_{};  // Of the latest comparison.
  // By pair: a transaction with a lower id may have a vote that one of `barrier_pairs_` has lost.
  std::map<PairIndex, TransactionId> barrier_ids_;
  std::set<PairIndex> barrier_pairs_;
  Task task_;
};

}  // namespace holdfast

#pragma once

#include <optional>

#include "engine/peer_sessions.h"

namespace holdfast {

// Compares an unverified pair (sql/distribution/pair_fence.h) with the others, in a task of its
// primary, until they are equal. One verified pair stands for all. Without one, every pair must
// answer. A takeover need keep nothing.
class PairVerifier {
 public:
  // The arguments must outlive the object.
  PairVerifier(TransactionManager& transactions, const EngineOptions& options,
               const sql::Membership& membership);

 private:
  void verify_until_equal();
  // Returns whether the pair is verified, or needs no comparison and has been marked so.
  bool skip_comparison();
  // Returns the pairs to compare with, or nothing if too few have answered.
  std::optional<std::vector<PairIndex>> choose_sources();
  void compare_pairs(const std::vector<PairIndex>& sources);
  void report_differences(const DifferenceReport& report);

  TransactionManager& transactions_;
  const EngineOptions& options_;
  const sql::Membership& membership_;
  PeerSessions peers_;
  std::string reported_detail_;
  Task task_;
};

}  // namespace holdfast

#pragma once

#include <vector>

#include "engine/peer_sessions.h"

namespace holdfast {

// Bounds the size of the commit ledger (txn/commit_ledger.h), in a task of a primary. A takeover
// need keep nothing.
class LedgerCompactor {
 public:
  // The arguments must outlive the object.
  LedgerCompactor(TransactionManager& transactions, const EngineOptions& options,
                  const sql::Membership& membership);

 private:
  void compact_periodically();
  // Returns those of `entries` for which no other participant can ask any more.
  std::vector<LedgerEntry> select_complete_entries(std::vector<LedgerEntry> entries);
  // Likewise for entries of abandoned coordinators, which only the remaining pairs can tell.
  std::vector<LedgerEntry> select_unprepared_entries(std::vector<LedgerEntry> entries,
                                                     const ShardMap& map);

  TransactionManager& transactions_;
  const sql::Membership& membership_;
  PeerSessions peers_;
  Task task_;
};

}  // namespace holdfast

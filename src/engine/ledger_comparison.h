#pragma once

// Compares the commit ledgers (txn/commit_ledger.h) of the pairs of a database. It does no I/O.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "request/ledger_work.h"

namespace holdfast {

struct LedgerDifferences {
  // The pairs of the links that differ.
  std::set<PairIndex> pairs;
  // The distributed tables that partly committed transactions have written. Empty if no pair has
  // lost distributed rows of one.
  std::set<std::string> table_names;
  // They make the own pair's links equal.
  std::vector<LedgerCorrection> corrections;
  // The own pair has lost moves in both directions, so a shard may have left it and returned. It
  // then has outdated rows of that shard, although the maps agree on its owner.
  bool may_have_returned_shards = false;
  std::set<std::string> own_table_names;  // Of all its distributed tables.
};

// `answers` has each active pair's, with the same links. Only `unverified_pairs` may have lost
// commits. Precondition: both contain `own_pair`.
LedgerDifferences compare_ledgers(PairIndex own_pair, const std::set<PairIndex>& unverified_pairs,
                                  const std::map<PairIndex, LedgerAnswer>& answers);

}  // namespace holdfast

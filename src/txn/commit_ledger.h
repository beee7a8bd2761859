#pragma once

// Evidence of the commits across pairs, by which a pair notices that it has lost its part of one.
//
// A *link* is a coordinator and one participant. A transaction writes a LedgerEntry for each of its
// links on both pairs of that link, and the entry shares the outcome of its branch. A compaction
// later replaces entries by their checksums. Both are in kDecisionTree.
//
// Invariant: unless a pair has lost commits, both pairs have equal checksums for each link that has
// no commit in progress. All functions are for the write thread, and may suspend.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "txn/commit_decisions.h"

namespace holdfast {

// The field order of the next four structs is part of the data format.

struct LedgerEntry {
  CommitReference reference;
  PairIndex participant{};
  // See list_written_trees(). Both are empty if losing one pair's writes cannot split the rest.
  std::vector<TreeId> coordinator_tree_ids;
  std::vector<TreeId> participant_tree_ids;
  // Another participant may ask for this entry, so it stays until all have finished.
  bool has_other_participants = false;
};

struct LedgerLink {
  PairIndex coordinator{};
  PairIndex participant{};

  [[nodiscard]] bool contains(PairIndex pair) const {
    return pair == coordinator || pair == participant;
  }
  friend auto operator<=>(const LedgerLink&, const LedgerLink&) = default;
};

// Selects the transactions of `link` that have written `tree_id` on the pair `writer`. With the
// defaults of those two, it selects all transactions of the link.
struct LedgerKey {
  LedgerLink link;
  TreeId tree_id{};
  PairIndex writer{};

  friend auto operator<=>(const LedgerKey&, const LedgerKey&) = default;
};

// Of a set of transactions. The arithmetic wraps around.
struct LedgerChecksum {
  std::uint64_t transaction_count = 0;
  std::uint64_t id_sum = 0;  // Of their GlobalTransactionIds, which are random.

  LedgerChecksum& operator+=(const LedgerChecksum& other) {
    transaction_count += other.transaction_count;
    id_sum += other.id_sum;
    return *this;
  }
  friend LedgerChecksum operator-(const LedgerChecksum& left, const LedgerChecksum& right) {
    return {left.transaction_count - right.transaction_count, left.id_sum - right.id_sum};
  }
  friend bool operator==(const LedgerChecksum&, const LedgerChecksum&) = default;
};

using Ledger = std::map<LedgerKey, LedgerChecksum>;

struct LedgerCorrection {
  LedgerKey key;
  LedgerChecksum old_checksum;
  LedgerChecksum new_checksum;
};

// Returns an empty checksum for an absent key.
LedgerChecksum get_checksum(const Ledger& ledger, const LedgerKey& key);

// Returns the user trees that the session's transaction has written, in ascending order. With
// kDeferredCheckTree among them, its commit may write further ones.
std::vector<TreeId> list_written_trees(TransactionManager& transactions, SessionId session_id);

void store_ledger_entry(DataAccess& access, const LedgerEntry& entry);

enum class LedgerEntryState : std::uint8_t { kAbsent, kPrepared, kCommitted };
// A compacted entry is absent.
LedgerEntryState find_ledger_entry(TransactionManager& transactions,
                                   const CommitReference& reference, PairIndex participant);
// Returns up to `max_count` committed entries in key order, from the one after `previous` on.
std::vector<LedgerEntry> list_ledger_entries(TransactionManager& transactions,
                                             const std::optional<LedgerEntry>& previous,
                                             std::size_t max_count);

// Returns the checksums of all committed transactions, for the links that `is_selected` accepts.
// `mode` must be kSnapshot unless the transaction has excluded compactions.
Ledger read_ledger(DataAccess& access, ReadMode mode,
                   absl::FunctionRef<bool(const LedgerLink&)> is_selected);

// Replaces those of `entries` that are still stored by their checksums, and erases the checksums of
// the user trees that `is_row_tree` rejects.
void compact_ledger(DataAccess& access, const std::vector<LedgerEntry>& entries,
                    absl::FunctionRef<bool(TreeId)> is_row_tree);
// Throws 40001 unless each key has its `old_checksum`.
void correct_ledger(DataAccess& access, const std::vector<LedgerCorrection>& corrections);

}  // namespace holdfast

#pragma once

// The search behind exclusion constraints and deferrable unique constraints.
//
// Invariant: of two conflicting entries, the one that is inserted later is followed by a search
// that finds the other, because a search sees uncommitted keys. So no range needs a lock, and a
// writer waits only for the writer of an entry that conflicts with its own.

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>

#include "sql/catalog/definitions.h"
#include "sql/execution_context.h"

namespace holdfast::sql {

enum class EntryState : std::uint8_t {
  kNew,
  kBuilt,   // Like kNew, for the build of the index.
  kStored,  // The search skips the entry itself.
};

// Finds the entries that conflict with one entry of an index with exclusion operators.
class ExclusionSearch {
 public:
  // The arguments must outlive the search.
  ExclusionSearch(const IndexDefinition& index, std::string_view entry_key, DataAccess& access,
                  EntryState state);

  // Returns the key of a conflicting entry that is committed or the transaction's own. Waits for
  // the writers of the others.
  std::optional<std::string> find_conflict(ConflictUse use);
  // Returns whether find_conflict() could find an entry or wait. Waits for no writer.
  bool has_possible_conflict();
  // Like that, but ignores erased entries and those that other transactions have not committed.
  bool has_visible_conflict();

 private:
  using KeyTest = absl::FunctionRef<bool(const std::string& key)>;

  std::optional<std::string> find_conflicting_key(KeyTest is_accepted);
  bool is_conflicting_key(std::string_view key);

  const IndexDefinition& index_;
  std::string_view skipped_key_;
  DataAccess& access_;
  absl::InlinedVector<Value, 4> values_;
  absl::InlinedVector<Value, 4> other_values_;
};

// Throws 23P01, or 23505 for a unique constraint, if an entry conflicts with `entry_key`.
void check_exclusion(const TableDefinition& table, const IndexDefinition& index,
                     std::string_view entry_key, ExecutionContext& context, EntryState state);

}  // namespace holdfast::sql

#pragma once

// A locking cursor that has locked its rows before it stores them must still omit those that its
// transaction writes before they are fetched. So each comes with the table rows locked for it.

#include <optional>
#include <string>
#include <string_view>

#include "sql/execution_context.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// A sink that may deliver rows after later statements have run.
class DeferringRowSink : public RowSink {
 public:
  // Precedes write_row() for a row of a locking query. `locked_rows` is valid until that returns.
  virtual void set_locked_rows(std::string_view locked_rows) = 0;

  // The rest serves planner/deferred_locks.h.

  // Returns whether the client has asked for a number of rows, and so may never fetch the others.
  [[nodiscard]] virtual bool has_row_limit() const = 0;
  // Keeps `candidate` for later executions. May suspend, and throws 53200.
  virtual void store_candidate(std::string_view candidate) = 0;
  // Returns the next candidate of an earlier execution. It is valid until this execution ends.
  virtual std::optional<std::string_view> read_candidate() = 0;
};

// Adds the row `key`, as `access` sees it, to `locked_rows`.
void append_locked_row(std::string& locked_rows, TreeId tree_id, std::string_view key,
                       const DataAccess& access);

// Records that omitting the result row would also change other rows, as under a LIMIT.
void forbid_row_omission(std::string& locked_rows);

// Returns whether the transaction has since updated or deleted one of `locked_rows`. Throws 0A000
// in place of true after forbid_row_omission(). May suspend.
bool has_written_locked_row(std::string_view locked_rows, DataAccess& access);

}  // namespace holdfast::sql

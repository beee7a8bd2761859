#pragma once

// A locking cursor that has locked its rows before it stores them must still omit those that its
// transaction writes before they are fetched. So each comes with the table rows locked for it.

#include <optional>
#include <string>
#include <string_view>

#include "sql/execution_context.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// Names a sequence of rows that a paused query has stored.
using SpoolId = std::uint32_t;

// A sink that may deliver rows after later statements have run.
class DeferringRowSink : public RowSink {
 public:
  // Precedes write_row() for a row of a locking query. `locked_rows` is valid until that returns.
  virtual void set_locked_rows(std::string_view locked_rows) = 0;

  // The rest serves planner/deferred_locks.h.

  // Returns whether the client has asked for a number of rows, and so may never fetch the others.
  [[nodiscard]] virtual bool has_row_limit() const = 0;
  // Keeps `row` for the next execution. The rows of one spool must be appended consecutively. May
  // suspend, and throws 53200.
  virtual void append_spooled_row(SpoolId spool_id, std::string_view row) = 0;
  // Keeps the unread rows of a spool for the next execution. Otherwise they are discarded.
  virtual void keep_spool(SpoolId spool_id) = 0;
  // Makes the rows unread that this execution has read, if no earlier one has read any.
  virtual void rewind_spool(SpoolId spool_id) = 0;
  // Precondition: this execution reads no further row of the spool.
  void keep_whole_spool(SpoolId spool_id) {
    rewind_spool(spool_id);
    keep_spool(spool_id);
  }
  // Returns the next row that the previous execution has kept. It is valid until this one ends.
  virtual std::optional<std::string_view> read_spooled_row(SpoolId spool_id) = 0;
};

// Adds the row `key`, as `access` sees it, to `locked_rows`.
void append_locked_row(std::string& locked_rows, TreeId tree_id, std::string_view key,
                       const DataAccess& access);

// Records that omitting the result row would also change other rows, as under a LIMIT.
void forbid_row_omission(std::string& locked_rows);

// Adds `input_rows`, which are like `locked_rows` and were locked anywhere in the query while it
// computed the result row. Precondition: no other row is added later.
void append_locked_inputs(std::string& locked_rows, std::string_view input_rows);

// Returns whether the transaction has since updated or deleted one of `locked_rows`. Throws 0A000
// in place of true after forbid_row_omission(), or if it has written only an input. May suspend.
bool has_written_locked_row(std::string_view locked_rows, DataAccess& access);

}  // namespace holdfast::sql

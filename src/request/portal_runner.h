#pragma once

#include <optional>
#include <string>

#include "request/row_consumer.h"
#include "request/row_regeneration.h"
#include "request/statement_binding.h"
#include "request/statement_scope.h"
#include "session/session.h"
#include "sql/routine_runner.h"

namespace holdfast {

// Produces the rows of bound statements. A query pauses when its consumer is full (see
// sql/open_query.h). Any other statement runs to its end in the first step, and stores the rows
// that the consumer did not take. Each function may suspend, and changes the session last.
class PortalRunner {
 public:
  struct Result {
    PortalPosition position;
    std::optional<std::uint64_t> row_count;  // Present if the statement reports its own.
  };

  PortalRunner(SessionEnvironment& environment, Session& session)
      : environment_(environment), session_(session), binder_(environment, session) {}

  // Returns whether `statement` is a query, DML, DDL, SHOW, FETCH or MOVE.
  [[nodiscard]] static bool can_run(const sql::Statement& statement);
  // Runs such a statement from `position`, which is null at the start, until
  // `consumer` is full or the statement is finished. `portal` need not be stored in the session.
  Result run_portal(const Portal& portal, const PortalPosition* position, RowConsumer& consumer,
                    StatementScope::Purpose purpose);
  // Runs the session's portal `name` in the same way, and stores its new position.
  Result advance_portal(const std::string& name, RowConsumer& consumer,
                        StatementScope::Purpose purpose);

  // Returns what was read, if that continued a stored portal whose query can repeat the step.
  [[nodiscard]] std::optional<RepeatableRead> take_repeatable_read() {
    return std::move(repeatable_read_);
  }

  // Stores the `portal` that run_portal() has started.
  void store_started_portal(const std::string& name, Portal portal, const PortalPosition& position);
  // Stores `portal` for a later Execute. A SELECT takes its snapshot and its table locks now.
  void open_portal(const std::string& name, Portal portal);
  void declare_cursor(const sql::DeclareCursorCommand& command, const Portal& declaration);
  // Stores the remaining rows of a WITH HOLD cursor.
  void materialize_cursor(const std::string& name);

 private:
  // Continues the session's suspended statement.
  sql::ExecutionResult continue_call(const StatementSource& source, sql::ExecutionContext& context,
                                     sql::RowSink& sink);
  Result run_statement(const Portal& portal, const PortalPosition* position, RowConsumer& consumer,
                       StatementScope::Purpose purpose);
  Result deliver_stored_rows(const Portal& portal, PortalPosition position, RowConsumer& consumer);
  Result run_show(const sql::ShowCommand& command, RowConsumer& consumer);
  Result run_fetch(const sql::FetchCommand& command, const PortalPosition* position,
                   RowConsumer& consumer);

  SessionEnvironment& environment_;
  Session& session_;
  StatementBinder binder_;
  // These three are from the latest run_statement().
  DescriptionPointer description_;
  sql::OpenQuery opened_query_;
  bool is_repeatable_ = false;
  std::optional<RepeatableRead> repeatable_read_;
};

}  // namespace holdfast

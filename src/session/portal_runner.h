#pragma once

#include <optional>
#include <string>

#include "session/row_consumer.h"
#include "session/row_regeneration.h"
#include "session/session.h"
#include "session/statement_binding.h"
#include "session/statement_scope.h"

namespace holdfast {

// Produces the rows of portals. Each call is one step: it may suspend, and it updates the portals'
// positions last. A query that can resume by key is opened anew in each step; any other statement
// runs to its end in the first step and stores the rows that the consumer did not take.
class PortalRunner {
 public:
  PortalRunner(SessionEnvironment& environment, Session& session)
      : environment_(environment), session_(session), binder_(environment, session) {}

  // Runs a portal of a query, DML, DDL, SHOW, FETCH or MOVE until `consumer` is full or the portal
  // is finished. Returns the row count that the statement reports, if it reports its own.
  std::optional<std::uint64_t> run_portal(const std::string& name, RowConsumer& consumer,
                                          StatementScope::Purpose purpose);

  // Returns what run_portal() has read, if it continued a query that can repeat the step.
  [[nodiscard]] std::optional<RepeatableRead> take_repeatable_read() {
    return std::move(repeatable_read_);
  }

  void declare_cursor(const sql::DeclareCursorCommand& command, const Portal& declaration);
  // Stores the remaining rows of one WITH HOLD cursor that still reads tables. Returns false if
  // there is none.
  bool materialize_held_cursor();

 private:
  std::optional<std::uint64_t> run_statement(const std::string& name, RowConsumer& consumer,
                                             StatementScope::Purpose purpose);
  void deliver_stored_rows(const std::string& name, RowConsumer& consumer);
  void run_show(const std::string& name, const sql::ShowCommand& command, RowConsumer& consumer);
  std::optional<std::uint64_t> run_fetch(const std::string& name, const sql::FetchCommand& command,
                                         RowConsumer& consumer);

  SessionEnvironment& environment_;
  Session& session_;
  StatementBinder binder_;
  std::optional<RepeatableRead> repeatable_read_;
};

}  // namespace holdfast

#pragma once

#include <exception>
#include <string>
#include <string_view>
#include <utility>

#include "common/sqlstate.h"

namespace holdfast {

// An error that fails the current statement and is reported to the client. It is the only
// exception that the session layer catches. Empty fields are not sent.
struct SqlError {
  SqlState sqlstate;    // Clients branch on this field only.
  std::string message;  // One lowercase line, no period.
  std::string detail;   // Sentences with parameters and values.
  std::string hint;     // Corrective action.
  std::string context;  // Such as the line of COPY input.
  int position = 0;     // 1-based byte offset in the statement text, or 0.
  std::string schema_name;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  std::string routine;
};

// Usage: throw SqlException({.sqlstate = sqlstate::kUndefinedTable, .message = ...}).
class SqlException : public std::exception {
 public:
  explicit SqlException(SqlError error) : error_(std::move(error)) {}

  [[nodiscard]] const char* what() const noexcept override { return error_.message.c_str(); }
  [[nodiscard]] SqlError& get_error() { return error_; }
  [[nodiscard]] const SqlError& get_error() const { return error_; }

 private:
  SqlError error_;
};

[[noreturn]] void throw_sql_error(SqlState sqlstate, std::string message);

// Throws 0A000 with the message "<feature> is not supported".
[[noreturn]] void throw_unsupported(std::string_view feature);

}  // namespace holdfast

#pragma once

#include <string>
#include <utility>

#include "common/sql_error.h"
#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

[[noreturn]] inline void throw_error_at(ast::Location location, SqlState sqlstate,
                                        std::string message, std::string hint = {}) {
  throw SqlException({.sqlstate = sqlstate,
                      .message = std::move(message),
                      .hint = std::move(hint),
                      .position = location + 1});
}

// Calls `function`, and gives `location` to an error that has no position.
template <typename Function>
auto call_with_location(ast::Location location, const Function& function) {
  try {
    return function();
  } catch (SqlException& exception) {
    if (exception.get_error().position == 0) exception.get_error().position = location + 1;
    throw;
  }
}

}  // namespace holdfast::sql

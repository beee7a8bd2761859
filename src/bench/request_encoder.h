#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bench/benchmark_options.h"
#include "bench/workload.h"
#include "protocol/postgres_messages.h"

namespace holdfast::bench {

std::string_view get_begin_statement(BookingIsolation isolation);

// Appends `bind`, and the Describe, Execute and Sync with which libpq follows it.
void append_prepared_execution(std::string& output, const postgres::Bind& bind);

// Builds the messages that libpq would send for the workload's statements. Each result is answered
// by one ReadyForQuery, and is valid until the next call.
class RequestEncoder {
 public:
  RequestEncoder(QueryProtocol protocol, BookingIsolation isolation);

  // Returns what a session sends before its first statement.
  std::string_view encode_preparation();
  std::string_view encode_statement(const Transaction& transaction);

 private:
  using VariablePointer = std::int64_t Variables::*;

  struct Template {
    std::string name;
    std::vector<std::string> literals;  // Before, between and after the variables.
    std::vector<VariablePointer> variables;

    // Sets `text` to the statement with `values` in place of the variables.
    void build_text(const std::vector<std::string>& values, std::string& text) const;
  };

  static Template parse_template(std::string name, std::string_view text);

  QueryProtocol protocol_;
  std::vector<Template> templates_;  // By StatementKind.
  // Reused, so that a statement allocates nothing.
  std::vector<std::string> values_;
  std::string text_;
  postgres::Bind bind_;
  std::string output_;
};

}  // namespace holdfast::bench

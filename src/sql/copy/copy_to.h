#pragma once

#include <array>

#include "sql/execution_context.h"
#include "sql/parser/ast.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// Turns the rows of the query of COPY TO into CopyData contents. Each row that it writes to
// `output` has two bytea values, either of which may be NULL: a header or trailer, and a data row.
// A data row of over kMaxValueSize continues in further values.
// The header travels with the first data row, so that `output` cannot ask for a pause between them.
class CopyToSink final : public RowSink {
 public:
  // `is_resumed`: an earlier sink wrote the header and paused.
  CopyToSink(const ast::CopyOptions& options, ExecutionContext& context, RowSink& output,
             bool is_resumed);

  // `description` is that of the query. Starts the result of `output` with a copy format in place
  // of the columns.
  void start_result(const std::shared_ptr<const StatementDescription>& description) override;
  bool write_row(std::span<const Value> row) override;
  // Called once the query has ended, as opposed to paused.
  void finish_copy();

 private:
  void prepare_header();
  void append_binary_row(std::span<const Value> row);
  void append_text_row(std::span<const Value> row);
  // Escapes or quotes, if necessary, the field at the end of `message_` that starts at `offset`.
  void finish_text_field(std::size_t offset, bool is_quote_forced);
  void move_message_to(Value& value);
  bool write_split_message();

  const ast::CopyOptions& options_;
  ExecutionContext& context_;
  RowSink& output_;
  bool is_resumed_;
  std::array<bool, 256> special_characters_{};
  std::vector<ResultColumn> columns_;
  std::vector<bool> force_quote_flags_;
  bool has_oid_alias_ = false;
  std::array<Value, 2> output_row_;  // The header until it is written, and the last data row.
  std::string message_;
  std::string field_;
};

}  // namespace holdfast::sql

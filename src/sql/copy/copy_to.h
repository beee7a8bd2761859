#pragma once

#include "sql/parser/ast.h"
#include "sql/sql_processor.h"

namespace holdfast::sql {

// Turns the rows of the query of COPY TO into CopyData contents, which it writes to `output` as
// rows of one bytea value. The caller runs the query to its end with this sink, then calls
// finish_copy().
class CopyToSink : public RowSink {
 public:
  CopyToSink(const ast::CopyOptions& options, ExecutionContext& context, RowSink& output);

  // `description` is that of the query. Starts the result of `output` with a copy format in place
  // of the columns, and writes the header.
  void start_result(const std::shared_ptr<const StatementDescription>& description) override;
  // Always returns true.
  bool write_row(std::span<const Value> row) override;
  void finish_copy();

 private:
  void append_text_field(std::string_view text, bool is_quote_forced);
  void flush_message();

  const ast::CopyOptions& options_;
  ExecutionContext& context_;
  RowSink& output_;
  std::vector<ResultColumn> columns_;
  std::vector<bool> force_quote_flags_;
  std::string message_;
  std::string field_;
};

}  // namespace holdfast::sql

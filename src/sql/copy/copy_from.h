#pragma once

#include "sql/execution_context.h"
#include "sql/parser/ast.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// Resolves the table and the columns of `statement`.
CopyFormat describe_copy_from(const ast::CopyFrom& statement, ExecutionContext& context);

// Implements SqlProcessor::load_copy_data(). It takes its own table lock.
std::uint64_t load_copy_piece(ast::CopyFrom statement, std::string& state, std::string_view data,
                              bool is_last, ExecutionContext& context);

}  // namespace holdfast::sql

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

// Returns the snapshot that the later pieces read, if the first has left one in `state`. The caller
// must retain it until the statement ends.
std::optional<CommitSequence> find_copy_snapshot(std::string_view state);

}  // namespace holdfast::sql

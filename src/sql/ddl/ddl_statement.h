#pragma once

#include "sql/execution_context.h"
#include "sql/parser/ast.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// Runs DDL, LOCK TABLE, VACUUM or ANALYZE. It takes its own locks and checks context.is_read_only.
// The statement has no parameters and returns no rows.
ExecutionResult execute_ddl_statement(const ast::DdlStatement& statement,
                                      ExecutionContext& context);

}  // namespace holdfast::sql

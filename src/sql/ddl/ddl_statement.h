#pragma once

#include "sql/binder/table_expressions.h"
#include "sql/execution_context.h"
#include "sql/parser/ast.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// Runs DDL, LOCK TABLE, VACUUM or ANALYZE. It takes its own locks and checks context.is_read_only.
// The statement returns no rows. Only CREATE TABLE AS has parameters.
ExecutionResult execute_ddl_statement(const ast::DdlStatement& statement,
                                      ParameterValues parameters, ExecutionContext& context);

}  // namespace holdfast::sql

#pragma once

// Checks the options of DDL that only tune PostgreSQL's storage or planner, and are then dropped.

#include "sql/parser/ast_ddl.h"
#include "sql/parser/converter/raw_tree.h"

namespace holdfast::sql::converter {

// For WITH (...) and SET (...). Throws 0A000 for a parameter that would change results or
// privileges, and 22023 for an unknown one or an invalid value.
StorageParameters convert_storage_parameters(const List* options);

// Returns nothing if `command` is another kind of action. Throws 22023 for an invalid value.
std::optional<ast::TuningAction> convert_tuning_action(const AlterTableCmd& command);

// These throw 42704 unless `name` is null or PostgreSQL's default.
void check_tablespace(const char* name);
void check_table_access_method(const char* name);

}  // namespace holdfast::sql::converter

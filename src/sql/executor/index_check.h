#pragma once

// Verifies that the indexes of a table match its rows.

#include <string>

#include "sql/catalog/definitions.h"
#include "sql/functions/function_registry.h"

namespace holdfast::sql {

// Returns holdfast_check_table(regclass), which docs/sql.md describes.
FunctionTable make_index_check_functions();

// Throws XX002.
[[noreturn]] void throw_index_corrupted(const TableDefinition& table, const IndexDefinition& index,
                                        std::string detail);

}  // namespace holdfast::sql

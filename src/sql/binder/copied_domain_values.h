#pragma once

// As in PostgreSQL, a write does not test a value that it copies from a table's column of the same
// domain. That value can violate a constraint that is NOT VALID.

#include "sql/binder/table_expressions.h"
#include "sql/binder/write_target.h"

namespace holdfast::sql {

// Returns `plan` without the domain checks of those `values` of `statement` that are such copies.
WritePlanPtr omit_checks_of_copied_values(const WritePlanPtr& plan, const ResolvedQuery& statement,
                                          std::span<const resolved::ColumnValue> values,
                                          const WriteTarget& target, CatalogReader& catalog);

}  // namespace holdfast::sql

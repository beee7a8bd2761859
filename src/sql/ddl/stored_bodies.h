#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Resolves the `statements` of BEGIN ATOMIC or RETURN, which may read the parameters of `routine`.
std::vector<StoredQuery> define_routine_body(CatalogEditor& editor,
                                             const RoutineDefinition& routine,
                                             std::span<const ast::QueryPtr> statements);

}  // namespace holdfast::sql

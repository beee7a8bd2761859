#pragma once

// Aggregates, operators and casts. Each is stored as a routine that names the functions behind it.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Completes `routine`, which has the name and the parameters of an aggregate or an operator.
void resolve_implementation(CatalogEditor& editor, const ast::CreateRoutine& statement,
                            RoutineDefinition& routine);

// Runs CREATE CAST or DROP CAST, whose types are `source_type` and `target_type`.
void change_cast_routine(CatalogEditor& editor, const ast::ChangeCast& statement,
                         TypeId source_type, TypeId target_type);

}  // namespace holdfast::sql

#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// The catalog entries of routines: definitions, lists of overloads, and dependencies.

// Returns the latest definition once its entry is locked, or null if it has been dropped.
RoutinePtr lock_routine(CatalogEditor& editor, ObjectId id, LockMode mode);

// Serializes the changes of the overloads of one name, and returns the one with the input types of
// `routine`, or null.
RoutinePtr lock_overloads(CatalogEditor& editor, const RoutineDefinition& routine);

// Replaces `old_routine` with `routine`. One of them may be null.
void store_routine(CatalogEditor& editor, const RoutineDefinition* old_routine,
                   const RoutineDefinition* routine);

// Returns text such as "function book(integer)".
std::string describe_routine(CatalogEditor& editor, const RoutineDefinition& routine);

}  // namespace holdfast::sql

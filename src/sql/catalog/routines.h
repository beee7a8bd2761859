#pragma once

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Looks up built-in and stored routines alike. The functions may suspend.

// Returns null for an unknown `id`.
RoutinePtr find_routine(ObjectId id, CatalogReader& catalog);
// Returns the overloads of `name`. An empty `schema` stands for the search path, in which a routine
// hides the later ones with the same input types.
std::vector<RoutinePtr> find_routines(std::string_view schema, std::string_view name,
                                      CatalogReader& catalog);
// The read set does not cover this.
std::vector<RoutinePtr> list_all_routines(CatalogReader& catalog);

bool is_routine_visible(const RoutineDefinition& routine, CatalogReader& catalog);
// Qualifies the name unless `routine` is visible.
std::string format_routine_name(const RoutineDefinition& routine, CatalogReader& catalog);
// Returns the text of a regprocedure, such as `sales.book(integer,text)`.
std::string format_routine_signature(const RoutineDefinition& routine, CatalogReader& catalog);

}  // namespace holdfast::sql

#pragma once

// A stored tree has the fields that a row type had at its definition. DDL may have dropped and
// added others since. The functions may suspend.

#include <string>
#include <vector>

#include "sql/catalog/catalog_reader.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// Returns the numbers of the present fields of a row type, or of the elements of its array type.
std::vector<ColumnNumber> list_field_numbers(TypeId type, CatalogReader& catalog);

// Returns a constructor or a literal of a row type without the dropped fields, and with NULL in the
// added ones. Returns null if `expression` needs no change.
ResolvedPtr adapt_to_present_fields(const ResolvedExpression& expression, CatalogReader& catalog);

// Returns the aliases of the present columns of `source`. `stored_names` are those of the columns
// that the tree has.
std::vector<std::string> list_present_aliases(const resolved::FunctionTable& source,
                                              const std::vector<std::string>& stored_names,
                                              CatalogReader& catalog);

}  // namespace holdfast::sql

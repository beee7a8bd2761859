#pragma once

// Converts the structs of released_format.h, apart from their SQL text (text_conversion.h).

#include <string>
#include <string_view>

#include "sql/catalog/catalog_keys.h"
#include "sql/migration/released_entries.h"

namespace holdfast::sql {

// Returns the current value. Precondition: `kind` is neither kDefinition nor kDependency.
std::string convert_entry_value(CatalogKeyKind kind, std::string_view released_value);

SequenceDefinition convert_sequence(const released::Sequence& sequence);

// The result has no expressions and no query. May suspend.
TableDefinition convert_table_structure(const released::Table& source,
                                        const ReleasedEntries& entries);

}  // namespace holdfast::sql

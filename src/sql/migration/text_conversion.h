#pragma once

#include "sql/catalog/catalog_reader.h"
#include "sql/migration/released_entries.h"

namespace holdfast::sql {

struct ConversionContext {
  ReleasedEntries& entries;
  CatalogReader& catalog;  // Reads the converted entries.
  ExecutionContext& execution;
  // Another conversion is on the stack, so an exceeded stack depth says nothing about this text.
  bool is_nested = false;
};

// Resolves the SQL text of `source` to the trees of `table`, which is its converted structure. A
// text whose meaning is ambiguous, or that does not resolve, gets a Refusal. May suspend.
void convert_table_text(const released::Table& source, const ConversionContext& context,
                        TableDefinition& table);

}  // namespace holdfast::sql

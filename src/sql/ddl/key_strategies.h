#pragma once

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Sets IndexKey::strategy from the method, the types, the operator classes and the exclusion
// operators, and removes a default class from IndexKey::clauses. Throws if these do not fit.
void resolve_key_strategies(IndexDefinition& index, CatalogReader& catalog);

// Returns the extension that supplies the operator class of `key`, or an empty name.
std::string_view get_class_extension(const IndexDefinition& index, const IndexKey& key);

}  // namespace holdfast::sql

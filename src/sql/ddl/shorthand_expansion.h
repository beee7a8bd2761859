#pragma once

#include <string>

#include "sql/binder/cast_recorder.h"
#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Formats `expression` with IN, BETWEEN and the cast of an ARRAY constructor replaced by the
// operations that PostgreSQL stores for them, so that each node has at most one conversion.
// `recorder` has recorded the binding of `expression`. Throws 54001 if the text gets too long.
std::string expand_shorthands(const ast::Expression& expression, const CastRecorder& recorder,
                              CatalogReader& catalog);

}  // namespace holdfast::sql

#pragma once

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

struct ObjectComment {
  std::string_view catalog_name;  // The relation of pg_catalog that lists the object.
  ObjectId object_id;
  std::string text;
  ColumnNumber column_number = 0;
};

// Omits the comments on and within the relations that `relations` lacks.
std::vector<ObjectComment> list_comments(CatalogReader& catalog,
                                         std::span<const RelationEntry> relations);

}  // namespace holdfast::sql

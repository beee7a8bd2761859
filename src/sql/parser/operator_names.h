#pragma once

// ast::ArrayComparison and ast::Subquery hold the name of OPERATOR(schema.name) as "schema.name".

#include <string>
#include <string_view>

#include "sql/parser/ast_query.h"

namespace holdfast::sql {

// The schema is empty if `qualified_name` has none. The name of an operator has no period.
inline ast::RelationName split_operator_name(std::string_view qualified_name) {
  const std::size_t index = qualified_name.rfind('.');
  if (index == std::string_view::npos) return {.name = std::string(qualified_name)};
  return {.schema = std::string(qualified_name.substr(0, index)),
          .name = std::string(qualified_name.substr(index + 1))};
}

}  // namespace holdfast::sql

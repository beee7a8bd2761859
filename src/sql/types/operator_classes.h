#pragma once

// PostgreSQL's operator classes. They are only names here, because each type has one order.

#include <span>
#include <string_view>

#include "sql/types/type_id.h"

namespace holdfast::sql {

struct OperatorClass {
  std::string_view name;
  TypeId input_type;
  bool is_default = true;
};

std::span<const OperatorClass> get_operator_classes();
// These return null if there is no match.
const OperatorClass* find_operator_class(std::string_view name);
const OperatorClass* find_default_operator_class(TypeId type);
// `key_clauses` is an element of ast::CreateIndex::key_clauses.
const OperatorClass* find_declared_operator_class(std::string_view key_clauses);

}  // namespace holdfast::sql

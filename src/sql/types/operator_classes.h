#pragma once

// PostgreSQL's operator classes. Those of B-trees are only names, because each type has one order.

#include <span>
#include <string_view>

#include "sql/types/index_methods.h"
#include "sql/types/type_id.h"

namespace holdfast::sql {

struct OperatorClass {
  std::string_view name;
  TypeId input_type;
  bool is_default = true;
  IndexMethod method = IndexMethod::kBtree;
  KeyStrategy strategy = KeyStrategy::kOrdered;
  std::string_view extension;
};

std::span<const OperatorClass> get_operator_classes();
// `entry` is an element of get_operator_classes().
std::int64_t get_operator_class_oid(const OperatorClass& entry, bool is_hash = false);
// These return null if there is no match. A hash index has the classes of a B-tree.
const OperatorClass* find_operator_class(IndexMethod method, std::string_view name);
const OperatorClass* find_default_operator_class(TypeId type,
                                                 IndexMethod method = IndexMethod::kBtree);
// Returns the OperatorClass::input_type that accepts `type`.
TypeId get_class_input_type(TypeId type);
// `key_clauses` is an element of ast::CreateIndex::key_clauses. Returns an empty name if it has
// none.
std::string_view get_declared_class_name(std::string_view key_clauses);

}  // namespace holdfast::sql

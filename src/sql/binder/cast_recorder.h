#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>

#include "sql/binder/expression.h"
#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

// Records the first conversion that binding applies to the value of each node of the syntax tree.
class CastRecorder {
 public:
  struct Conversion {
    TypeId source_type;
    TypeId target_type;
  };

  // Returns a copy of `value` that stands for `node` alone: references to a column share a value.
  ExpressionPtr track_node(const ast::Expression& node, const Expression& value) {
    auto copy = std::make_shared<const Expression>(value);
    values_.emplace(&node, copy);
    return nodes_.emplace(std::move(copy), &node).first->first;
  }
  // Makes `substitute` stand for the same node as `value`.
  void track_substitute(const ExpressionPtr& value, const ExpressionPtr& substitute) {
    if (const auto entry = nodes_.find(value); entry != nodes_.end())
      nodes_.emplace(substitute, entry->second);
  }
  void record_conversion(const ExpressionPtr& value, TypeId target_type) {
    if (const auto entry = nodes_.find(value); entry != nodes_.end())
      conversions_.emplace(entry->second, Conversion{value->type_id, target_type});
  }
  // The elements of `list` that read no column form an array of `element_type`.
  void record_list_type(const ast::InList& list, TypeId element_type) {
    list_types_.emplace(&list, element_type);
  }
  [[nodiscard]] std::optional<TypeId> find_list_type(const ast::InList& list) const {
    const auto entry = list_types_.find(&list);
    return entry == list_types_.end() ? std::nullopt : std::optional(entry->second);
  }
  [[nodiscard]] const Conversion* find_conversion(const ast::Expression& node) const {
    const auto entry = conversions_.find(&node);
    return entry == conversions_.end() ? nullptr : &entry->second;
  }
  // Returns the value of `node` before any conversion, or null if it was not bound by itself.
  [[nodiscard]] const Expression* find_value(const ast::Expression& node) const {
    const auto entry = values_.find(&node);
    return entry == values_.end() ? nullptr : entry->second.get();
  }
  // Precondition: `node` was bound by itself.
  [[nodiscard]] bool has_exact_type(const ast::Expression& node, TypeId type,
                                    TypeModifier modifier) const {
    return values_.at(&node)->type_id == type && get_type_modifier(node) == modifier;
  }
  [[nodiscard]] bool has_type(TypeId type) const {
    return std::ranges::any_of(nodes_,
                               [&](const auto& entry) { return entry.first->type_id == type; });
  }

 private:
  // Unlike the binder, PostgreSQL passes a modifier from elements to their array and back.
  [[nodiscard]] TypeModifier get_type_modifier(const ast::Expression& node) const {
    const Expression* value = find_value(node);
    if (value == nullptr) return kNoTypeModifier;
    if (const auto* subscript = std::get_if<ast::Subscript>(&node.node))
      return get_type_modifier(*subscript->operand);
    const auto* array = std::get_if<ast::ArrayConstructor>(&node.node);
    if (array == nullptr) return value->type_modifier;
    const TypeModifier modifier = get_type_modifier(*array->elements.front());
    const auto has_modifier = [&](const ast::ExpressionPtr& element) {
      return !conversions_.contains(element.get()) &&
             (element == array->elements.front() || get_type_modifier(*element) == modifier);
    };
    return std::ranges::all_of(array->elements, has_modifier) ? modifier : kNoTypeModifier;
  }

  std::map<ExpressionPtr, const ast::Expression*> nodes_;
  std::map<const ast::Expression*, ExpressionPtr> values_;
  std::map<const ast::Expression*, Conversion> conversions_;
  std::map<const ast::InList*, TypeId> list_types_;
};

}  // namespace holdfast::sql

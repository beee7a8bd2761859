#pragma once

#include <algorithm>
#include <map>
#include <memory>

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
  [[nodiscard]] const Conversion* find_conversion(const ast::Expression& node) const {
    const auto entry = conversions_.find(&node);
    return entry == conversions_.end() ? nullptr : &entry->second;
  }
  // Returns the value of `node` before any conversion, or null if it was not bound by itself.
  [[nodiscard]] const Expression* find_value(const ast::Expression& node) const {
    const auto entry = values_.find(&node);
    return entry == values_.end() ? nullptr : entry->second.get();
  }
  [[nodiscard]] bool has_type(TypeId type) const {
    return std::ranges::any_of(nodes_,
                               [&](const auto& entry) { return entry.first->type_id == type; });
  }

 private:
  std::map<ExpressionPtr, const ast::Expression*> nodes_;
  std::map<const ast::Expression*, ExpressionPtr> values_;
  std::map<const ast::Expression*, Conversion> conversions_;
};

}  // namespace holdfast::sql

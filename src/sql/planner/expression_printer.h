#pragma once

#include <map>
#include <span>
#include <string>

#include "sql/binder/expression.h"

namespace holdfast::sql {

// Formats expressions for EXPLAIN. The text is for reading and need not be valid SQL.
class ExpressionPrinter {
 public:
  explicit ExpressionPrinter(std::span<const std::string> slot_names) : slot_names_(slot_names) {}

  // If `slot` has no name, it is printed as `value` from now on.
  void define_slot(Slot slot, const ExpressionPtr& value) { definitions_.emplace(slot, value); }

  [[nodiscard]] std::string format_expression(const Expression& expression) const;
  [[nodiscard]] std::string format_slot(Slot slot) const;

 private:
  [[nodiscard]] std::string format_list(const ExpressionList& expressions,
                                        std::string_view separator = ", ") const;
  [[nodiscard]] std::string format_call(const Expression& call) const;
  [[nodiscard]] std::string format_case(const ExpressionList& arguments) const;

  std::span<const std::string> slot_names_;
  std::map<Slot, ExpressionPtr> definitions_;
};

}  // namespace holdfast::sql

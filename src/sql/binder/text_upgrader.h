#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "sql/binder/table_expressions.h"
#include "sql/types/input_rules.h"

namespace holdfast::sql {

// Collects the edits for one text of catalog/definition_upgrade.h while the binder reads it. A node
// without a location belongs to another definition, and is ignored.
class TextUpgrader {
 public:
  // `find_rules` is called only for a literal that the two releases read differently.
  explicit TextUpgrader(std::function<InputRules()> find_rules)
      : find_rules_(std::move(find_rules)) {}

  // Returns null, or the untyped literal that now has the value that `expression` had as `target`.
  ExpressionPtr upgrade_literal(const Expression& expression, ResolvedType target);
  // Upgrades the operand of a cast to `target`, if it is constant text, as in '1:30.5'::text.
  // With `is_text`, an enclosing cast has given its literals a string type.
  void upgrade_text_operand(const ast::Expression& operand, TypeId target, bool is_text = false);
  // Returns whether the NULLIF at `location` must convert its first argument to `compared_type`.
  bool upgrade_null_if(ast::Location location, TypeId value_type, TypeId compared_type);
  // Translates the literals that `expression` takes as regular expressions.
  void upgrade_patterns(const ast::Expression& expression);

  // Leaves the NULLIF at `location` without a cast.
  void discard_cast(ast::Location location) { null_if_types_.erase(location); }
  [[nodiscard]] bool has_edits() const { return !literals_.empty() || !null_if_types_.empty(); }
  [[nodiscard]] std::string apply_edits(std::string_view text) const;

 private:
  void upgrade_pattern(const ast::Expression& operand, bool ignores_case);
  // Makes the concatenation of `literals` yield `text`.
  void replace_literals(std::span<const ast::Expression* const> literals, std::string text);

  std::function<InputRules()> find_rules_;
  std::map<ast::Location, std::string> literals_;
  std::map<ast::Location, TypeId> null_if_types_;
};

}  // namespace holdfast::sql

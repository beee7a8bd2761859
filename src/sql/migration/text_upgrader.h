#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/migration/released_collations.h"
#include "sql/migration/text_conversion.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolver/released_text_rules.h"

namespace holdfast::sql {

// Returns nothing unless the function takes the name of a time zone.
std::optional<std::size_t> find_zone_argument_index(std::string_view function_name,
                                                    std::size_t argument_count);

// Returns whether an error shows that a text is invalid, as opposed to a cancellation or a timeout.
bool is_invalid_text(SqlState sqlstate);

// Makes the resolver give one text of `source` the meaning that it had in the release that stored
// it. That concerns input of dates, times and intervals, NULLIF of two such types, zone
// abbreviations, regular expressions in RE2's syntax, and the columns that were added or renamed
// after a view was created.
class TextUpgrader final : public ReleasedTextRules {
 public:
  TextUpgrader(const released::Table& source, const ConversionContext& context)
      : source_(source),
        context_(context),
        collations_(context.catalog,
                    [this](const ResolvedExpression& node) { add_input_constant(node); }) {}

  ast::ExpressionPtr replace_expression(const ast::Expression& expression) override;
  std::optional<std::string> replace_literal(std::string_view text, ResolvedType target) override;
  bool converts_null_if_result(ast::Location location, TypeId value_type,
                               TypeId compared_type) override;
  std::optional<std::string> find_column_name(const TableDefinition& table,
                                              const ColumnDefinition& column) override;

  // Leaves the NULLIF at `location` without a cast.
  void keep_null_if_type(ast::Location location) { uncast_null_if_location_ = location; }

  // For an index or a generated column, which still has the default abbreviations.
  void keep_zone_abbreviations() { keeps_zone_abbreviations_ = true; }
  // For the text of an index that enforces no constraint, and is rebuilt under the current rules.
  void allow_changed_collations() { allows_changed_collations_ = true; }

  // Returns a visitor for the resolved tree. It finds the operands that cannot be replaced, because
  // they read rows.
  TreeVisitor make_source_checker();

  // Returns whether a release, or other time zone files, may have computed other results.
  [[nodiscard]] bool may_change_results() const { return may_change_results_; }
  // Returns a sentence that says why the meaning of the text is unknown, if it is.
  [[nodiscard]] std::optional<std::string> get_ambiguity() const;

 private:
  // The value of an operand that reads no column: a string or an array of strings.
  struct ConstantText {
    Value value;
    bool is_array = false;
    bool is_immutable = false;
  };
  using TextMapper = std::function<std::optional<std::string>(std::string_view)>;

  [[nodiscard]] std::optional<ConstantText> evaluate_text(const ast::Expression& operand) const;
  // These four return null if the operand keeps its meaning.
  ast::ExpressionPtr replace_text(const ConstantText& constant, const TextMapper& map_text);
  ast::ExpressionPtr replace_cast_operand(const ast::Expression& operand, TypeId target_type);
  ast::ExpressionPtr replace_pattern_operand(const ast::Expression& operand, bool ignores_case);
  ast::ExpressionPtr replace_zone_operand(const ast::Expression& operand);
  std::optional<std::string> replace_input(std::string_view text, ResolvedType target);
  std::optional<std::string> replace_pattern(std::string_view pattern, bool ignores_case);
  [[nodiscard]] std::vector<InputRules> list_candidate_rules() const;
  void check_input_source(const ResolvedExpression& expression);
  void check_pattern_source(const ResolvedExpression& expression);
  void check_zone_source(const ResolvedExpression& expression);
  void add_input_constant(const ResolvedExpression& expression);
  void record_ambiguity(std::string description);

  const released::Table& source_;
  const ConversionContext& context_;
  std::optional<ast::Location> uncast_null_if_location_;
  CollationChangeDetector collations_;
  bool keeps_zone_abbreviations_ = false;
  bool allows_changed_collations_ = false;
  bool reads_zone_input_ = false;
  std::optional<std::string> input_abbreviation_;
  bool may_change_results_ = false;
  std::optional<std::string> ambiguity_;
};

}  // namespace holdfast::sql

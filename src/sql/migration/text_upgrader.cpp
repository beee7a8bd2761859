#include "sql/migration/text_upgrader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/standard_functions.h"
#include "sql/executor/evaluator.h"
#include "sql/migration/re2_translation.h"
#include "sql/migration/released_literals.h"
#include "sql/parser/operator_names.h"
#include "sql/parser/sql_text.h"
#include "sql/types/ascii.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

constexpr std::array kAllReleases = {InputRules::kFirstRelease, InputRules::kSecondRelease,
                                     InputRules::kThirdRelease};

bool is_regex_operator(std::string_view name) {
  return name == "~" || name == "!~" || name == "~*" || name == "!~*";
}

bool has_ignore_case_flag(const ast::FunctionCall& call) {
  const std::size_t flags_index = call.name == "regexp_replace" ? 3 : 2;
  if (call.arguments.size() <= flags_index) return false;
  const ast::Expression* flags = call.arguments[flags_index].get();
  if (const auto* cast = std::get_if<ast::Cast>(&flags->node)) flags = cast->operand.get();
  const auto* literal = std::get_if<ast::Literal>(&flags->node);
  return literal != nullptr && literal->text.find('i') != std::string::npos;
}

// Returns whether the releases knew `name` as an abbreviation that now follows the session's zone.
bool is_changed_abbreviation(std::string_view name) {
  return is_default_abbreviation(name) && is_local_abbreviation(name);
}

std::string describe_changed_abbreviation(std::string_view name) {
  return fmt::format("The abbreviation {} now has the meaning that it has in the session's zone.",
                     quote_input(name));
}

bool is_string_type(TypeId type) { return get_type_info(type).category == TypeCategory::kString; }

void visit_string_constants(const ResolvedExpression& expression,
                            absl::FunctionRef<void(std::string_view)> visit_text) {
  visit_nodes(expression, {[&](const ResolvedExpression& node, EnclosingQueries) {
                const auto* constant = node.find_node<resolved::Constant>();
                if (constant != nullptr && !constant->value.is_null() &&
                    (is_string_type(node.type.id) || node.type.id == TypeId::kUnknown)) {
                  visit_text(constant->value.get_string());
                }
              }});
}

// Searches the words of the string constants in `expression`, except those of a zone's name.
std::optional<std::string> find_changed_abbreviation(const ResolvedExpression& expression) {
  std::optional<std::string> abbreviation;
  visit_string_constants(expression, [&](std::string_view text) {
    if (!is_default_abbreviation(text) && find_time_zone_or_abbreviation(text, 0)) return;
    while (!text.empty()) {
      ascii::consume_while(text, [](char next) { return !ascii::is_letter(next); });
      const std::string_view word = ascii::consume_while(text, ascii::is_letter);
      if (is_changed_abbreviation(word)) abbreviation = word;
    }
  });
  return abbreviation;
}

// Returns whether the value of `operand` can differ from row to row.
bool reads_rows(const ResolvedExpression& operand) {
  bool is_found = false;
  const auto visit_node = [&](const ResolvedExpression& node, EnclosingQueries) {
    is_found |=
        node.has_node<resolved::Column, resolved::WholeRow, resolved::Operand, resolved::Subquery,
                      resolved::AggregateCall, resolved::WindowCall>() ||
        (node.has_node<resolved::Call>() && (get_callee(node).is_set_returning() ||
                                             get_callee(node).volatility == Volatility::kVolatile));
  };
  visit_nodes(operand, {visit_node});
  return is_found;
}

// Returns whether the releases could compute another result from the same arguments.
bool has_changed_evaluation(const ResolvedExpression& expression) {
  // These two lost their collation.
  if (expression.has_node<resolved::FieldSelection, resolved::NullIf>()) {
    return expression.type.collation.collation != Collation::kDefault;
  }
  // A cast or a function that reads a time or the name of a zone.
  return has_input_rules(expression.type.id) &&
         std::ranges::any_of(expression.arguments, [](const ResolvedPtr& argument) {
           const TypeId type = argument->type.id;
           return is_string_type(is_array_type(type) ? get_element_type(type) : type);
         });
}

}  // namespace

std::optional<std::size_t> find_zone_argument_index(std::string_view function_name,
                                                    std::size_t argument_count) {
  if (function_name == "timezone" && argument_count == 2) return 0;
  if (function_name == "date_trunc" && argument_count == 3) return 2;
  if (function_name == "make_timestamptz" && argument_count == 7) return 6;
  return std::nullopt;
}

bool is_invalid_text(SqlState sqlstate) {
  constexpr auto kClasses = std::to_array<std::string_view>({"0A", "22", "3F", "42", "54"});
  return std::ranges::count(kClasses, sqlstate.code.substr(0, 2)) > 0;
}

ast::ExpressionPtr TextUpgrader::replace_expression(const ast::Expression& expression) {
  ast::Expression copy = expression;
  ast::ExpressionPtr* operand = nullptr;
  if (auto* cast = std::get_if<ast::Cast>(&copy.node)) {
    operand = &cast->operand;
    *operand =
        replace_cast_operand(**operand, resolve_type_name(cast->type, context_.catalog).type_id);
  } else if (auto* operation = std::get_if<ast::OperatorCall>(&copy.node)) {
    if (!operation->left || !is_regex_operator(operation->name)) return nullptr;
    operand = &operation->right;
    *operand = replace_pattern_operand(**operand, operation->name.ends_with('*'));
  } else if (auto* comparison = std::get_if<ast::ArrayComparison>(&copy.node)) {
    if (!is_regex_operator(split_operator_name(comparison->operator_name).name)) return nullptr;
    operand = &comparison->array;
    *operand = replace_pattern_operand(**operand, comparison->operator_name.ends_with('*'));
  } else if (auto* call = std::get_if<ast::FunctionCall>(&copy.node)) {
    const std::size_t argument_count = call->arguments.size();
    if (const auto zone_index = find_zone_argument_index(call->name, argument_count)) {
      operand = &call->arguments[*zone_index];
      *operand = replace_zone_operand(**operand);
    } else if ((call->name.starts_with("regexp_") && argument_count >= 2) ||
               (call->name == "substring" && argument_count == 2)) {
      operand = &call->arguments[1];
      *operand = replace_pattern_operand(**operand, has_ignore_case_flag(*call));
    }
  }
  if (operand == nullptr || *operand == nullptr) return nullptr;
  return std::make_shared<const ast::Expression>(std::move(copy));
}

std::optional<std::string> TextUpgrader::replace_literal(std::string_view text,
                                                         ResolvedType target) {
  if (!has_input_rules(target.type_id)) return std::nullopt;
  if (names_installed_zone(text, target.type_id)) {
    may_change_results_ = true;
    if (may_have_other_zone_rules(text, target.type_id)) {
      record_ambiguity(
          fmt::format("The input {} names a time zone whose rules for that time may have changed.",
                      quote_input(text)));
    }
  }
  return replace_input(text, target);
}

std::optional<std::string> TextUpgrader::replace_input(std::string_view text, ResolvedType target) {
  // This test spares most literals the search for the release.
  if (!has_changed_meaning(text, target, kAllReleases)) return std::nullopt;
  may_change_results_ = true;
  std::optional<LiteralMeaning> meaning;
  const auto add_meanings = [&](std::span<const InputRules> releases) {
    for (const InputRules rules : releases) {
      std::optional<LiteralMeaning> candidate = read_literal(text, target, rules);
      if (meaning && candidate && candidate != meaning) {
        record_ambiguity(fmt::format("The input {} meant {} in one release and {} in another.",
                                     quote_input(text), quote_input(meaning->text),
                                     quote_input(candidate->text)));
      }
      if (candidate) meaning = std::move(candidate);
    }
  };
  add_meanings(list_candidate_rules());
  // A release that rejects the literal did not store it.
  if (!meaning) add_meanings(kAllReleases);
  if (!meaning || meaning == read_literal(text, target, InputRules::kCurrent)) return std::nullopt;
  if (meaning->is_expressible) return meaning->text;
  record_ambiguity(fmt::format("The input {} has another meaning now.", quote_input(text)));
  return std::nullopt;
}

bool TextUpgrader::converts_null_if_result(ast::Location location, TypeId value_type,
                                           TypeId compared_type) {
  if (value_type == compared_type) return false;
  may_change_results_ = true;
  return !source_.has_third_release_text && location != uncast_null_if_location_;
}

std::optional<std::string> TextUpgrader::find_column_name(const TableDefinition& table,
                                                          const ColumnDefinition& column) {
  const auto dependency =
      std::ranges::find(source_.view_dependencies, table.id, &released::ViewDependency::table_id);
  if (dependency != source_.view_dependencies.end() && column.number > dependency->column_count)
    return std::nullopt;
  const auto names = source_.original_column_names.find(table.id);
  if (names == source_.original_column_names.end() || !names->second.contains(column.number))
    return column.name;
  return names->second.at(column.number);
}

void TextUpgrader::check_pattern_source(const ResolvedExpression& expression) {
  const auto* call = expression.find_node<resolved::Call>();
  const auto* comparison = expression.find_node<resolved::ArrayComparison>();
  if (source_.has_third_release_text || expression.arguments.size() < 2 ||
      (call == nullptr && comparison == nullptr))
    return;
  const Function& function =
      get_function(call != nullptr ? call->function_id : comparison->function_id);
  if (!is_regex_operator(function.name) && !function.name.starts_with("regexp_") &&
      (function.name != "substring" || function.parameter_types[1] != TypeId::kText)) {
    return;
  }
  if (reads_rows(*expression.arguments[1]) &&
      list_candidate_rules().front() == InputRules::kFirstRelease) {
    record_ambiguity("It reads a regular expression from a row, which may have the syntax of RE2.");
  }
}

std::optional<TextUpgrader::ConstantText> TextUpgrader::evaluate_text(
    const ast::Expression& operand) const {
  const ExpressionOptions options{.construct = "constant operands"};
  const BindingContext context{get_function_registry(), context_.catalog, context_.execution};
  try {
    const StandaloneExpression bound =
        bind_stored_expression(define_expression(operand, options, context), options, context);
    const TypeId type = bound.expression->type_id;
    const bool is_array = is_array_type(type);
    if (bound.volatility != Volatility::kVolatile &&
        get_type_info(is_array ? get_element_type(type) : type).category == TypeCategory::kString) {
      return ConstantText{evaluate_standalone_expression(bound, context_.execution), is_array,
                          bound.volatility == Volatility::kImmutable};
    }
  } catch (const SqlException& exception) {
    const SqlState sqlstate = exception.get_error().sqlstate;
    if (!is_invalid_text(sqlstate) || sqlstate == sqlstate::kStatementTooComplex) throw;
  }
  return std::nullopt;
}

ast::ExpressionPtr TextUpgrader::replace_text(const ConstantText& constant,
                                              const TextMapper& map_text) {
  if (constant.value.is_null()) return nullptr;
  std::vector<Value> elements = {constant.value};
  if (constant.is_array)
    elements.assign(constant.value.get_elements().begin(), constant.value.get_elements().end());
  bool is_changed = false;
  for (Value& element : elements) {
    const std::optional<std::string> text =
        element.is_null() ? std::nullopt : map_text(element.get_string());
    if (!text) continue;
    if (!constant.is_immutable) {
      record_ambiguity(fmt::format("It computes input such as {}, which has another meaning now.",
                                   quote_input(element.get_string())));
      return nullptr;
    }
    element = Value::from_string(*text);
    is_changed = true;
  }
  if (!is_changed) return nullptr;
  ast::Literal literal{ast::Literal::Kind::kString};
  literal.text =
      constant.is_array
          ? format_text_value(
                TypeId::kTextArray,
                Value::from_array(std::move(elements), constant.value.is_zero_based()), {})
          : std::string(elements.front().get_string());
  return ast::make_expression(ast::Cast{ast::make_expression(std::move(literal)),
                                        {.name = "text", .is_array = constant.is_array}});
}

ast::ExpressionPtr TextUpgrader::replace_cast_operand(const ast::Expression& operand,
                                                      TypeId target_type) {
  // The resolver passes an untyped literal to replace_literal(), with the type's modifier.
  if (!has_input_rules(target_type) || std::holds_alternative<ast::Literal>(operand.node))
    return nullptr;
  const std::optional<ConstantText> constant = evaluate_text(operand);
  if (!constant) return nullptr;
  const TypeId input_type = constant->is_array ? get_element_type(target_type) : target_type;
  return replace_text(*constant,
                      [&](std::string_view text) { return replace_input(text, {input_type}); });
}

// Text from a row is input, which has the current rules. A literal that is joined to it is part of
// the definition, as in (day || ' 10:30.5')::timestamp.
void TextUpgrader::check_input_source(const ResolvedExpression& expression) {
  if (!expression.has_node<resolved::Cast>() || !has_input_rules(expression.type.id)) return;
  const ResolvedExpression& operand = *expression.arguments.front();
  if (!is_string_type(operand.type.id) || !reads_rows(operand)) return;
  visit_string_constants(operand, [&](std::string_view text) {
    for (const TypeId type :
         {expression.type.id,
          expression.type.id == TypeId::kInterval ? TypeId::kInterval : TypeId::kTime}) {
      if (has_changed_meaning(text, {type}, kAllReleases) &&
          has_changed_meaning(text, {type}, list_candidate_rules())) {
        record_ambiguity(fmt::format("It computes input from {}, which has another meaning now.",
                                     quote_input(text)));
      }
    }
  });
}

// A constant can reach a cast to timestamptz through any subquery or view.
void TextUpgrader::check_zone_source(const ResolvedExpression& expression) {
  if (keeps_zone_abbreviations_) return;
  if (expression.has_node<resolved::Call>()) {
    const std::string_view name = get_callee(expression).name;
    if (const auto index = find_zone_argument_index(name, expression.arguments.size())) {
      if (const auto word = find_changed_abbreviation(*expression.arguments[*index]))
        record_ambiguity(describe_changed_abbreviation(*word));
    }
  } else if (expression.has_node<resolved::Cast>()) {
    reads_zone_input_ |= (expression.type.id == TypeId::kTimestampTz ||
                          expression.type.id == TypeId::kTimestampTzArray) &&
                         has_changed_evaluation(expression);
  }
  add_input_constant(expression);
}

void TextUpgrader::add_input_constant(const ResolvedExpression& expression) {
  if (!input_abbreviation_ && expression.has_node<resolved::Constant>())
    input_abbreviation_ = find_changed_abbreviation(expression);
}

TreeVisitor TextUpgrader::make_source_checker() {
  return {[this](const ResolvedExpression& expression, EnclosingQueries) {
            check_input_source(expression);
            check_pattern_source(expression);
            check_zone_source(expression);
            collations_.add_expression(expression);
            may_change_results_ |= has_changed_evaluation(expression);
          },
          [this](const ResolvedQuery& query) { collations_.add_query(query); }};
}

std::optional<std::string> TextUpgrader::get_ambiguity() const {
  if (!ambiguity_ && reads_zone_input_ && input_abbreviation_)
    return describe_changed_abbreviation(*input_abbreviation_);
  if (ambiguity_ || allows_changed_collations_ || !collations_.may_change_locale()) {
    return ambiguity_;
  }
  return "It passes a collation through a field selection, NULLIF, a join or a subquery, which can "
         "select "
         "another locale now.";
}

// An abbreviation becomes the POSIX zone with its default offset.
ast::ExpressionPtr TextUpgrader::replace_zone_operand(const ast::Expression& operand) {
  if (keeps_zone_abbreviations_) return nullptr;
  const std::optional<ConstantText> constant = evaluate_text(operand);
  if (!constant) return nullptr;
  return replace_text(*constant, [&](std::string_view name) -> std::optional<std::string> {
    if (!is_changed_abbreviation(name)) return std::nullopt;
    if (has_changing_offset(name)) {
      record_ambiguity(describe_changed_abbreviation(name));
      return std::nullopt;
    }
    const int minutes_east =
        get_time_zone_or_abbreviation(name, 0).At(absl::UnixEpoch()).offset / 60;
    return fmt::format("<{}>{}{:02}:{:02}", name, minutes_east > 0 ? '-' : '+',
                       std::abs(minutes_east) / 60, std::abs(minutes_east) % 60);
  });
}

ast::ExpressionPtr TextUpgrader::replace_pattern_operand(const ast::Expression& operand,
                                                         bool ignores_case) {
  if (source_.has_third_release_text) return nullptr;
  const std::optional<ConstantText> constant = evaluate_text(operand);
  if (!constant) return nullptr;
  return replace_text(*constant,
                      [&](std::string_view text) { return replace_pattern(text, ignores_case); });
}

std::optional<std::string> TextUpgrader::replace_pattern(std::string_view pattern,
                                                         bool ignores_case) {
  if (regex::is_valid_pattern(pattern)) {
    if (!regex::has_other_meaning_in_re2(pattern)) return std::nullopt;
    const std::vector<InputRules> releases = list_candidate_rules();
    if (releases.size() > 1) {
      record_ambiguity(fmt::format(
          "The regular expression {} has another meaning in RE2, which one release used.",
          quote_input(pattern)));
    }
    if (releases.back() != InputRules::kFirstRelease) return std::nullopt;
  }
  may_change_results_ = true;
  return regex::translate_re2_pattern(pattern, ignores_case);
}

std::vector<InputRules> TextUpgrader::list_candidate_rules() const {
  return context_.entries.list_candidate_rules(source_);
}

void TextUpgrader::record_ambiguity(std::string description) {
  if (!ambiguity_) ambiguity_ = std::move(description);
}

}  // namespace holdfast::sql

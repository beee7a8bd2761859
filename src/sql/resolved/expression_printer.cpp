#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include <fmt/format.h>
#include "common/fiber.h"
#include "common/scoped_assignment.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/range_types.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/function_registry.h"
#include "sql/parser/ordered_set_aggregates.h"
#include "sql/parser/sql_text.h"
#include "sql/resolved/expression_syntax.h"
#include "sql/resolved/field_changes.h"
#include "sql/resolved/row_types.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_printer.h"
#include "sql/types/range.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum ImplicitCasts;

// Returns the node that is printed for `expression`.
const ResolvedExpression& get_printed_node(const TreePrinter& printer,
                                           const ResolvedPtr& expression,
                                           ImplicitCasts implicit_casts) {
  const ResolvedPtr& node = implicit_casts == kHide ? strip_implicit_casts(expression) : expression;
  const auto* operand = node->find_node<resolved::Operand>();
  return operand != nullptr ? *printer.operands[operand->index] : *node;
}

// Appends the comparisons of single values that `condition` combines.
void append_comparisons(const ResolvedPtr& condition, ResolvedList& comparisons) {
  if (condition->has_node<resolved::Call, resolved::ArrayComparison>()) {
    return comparisons.push_back(condition);
  }
  for (const ResolvedPtr& argument : condition->arguments)
    append_comparisons(argument, comparisons);
}

// Returns whether a visible operator `name` has a parameter with a domain over `base_type`.
bool has_domain_operator(std::string_view name, TypeId base_type, CatalogReader& catalog) {
  return std::ranges::any_of(find_routines("", name, catalog), [&](const RoutinePtr& routine) {
    return routine->kind == RoutineKind::kOperator &&
           std::ranges::any_of(routine->parameters, [&](const RoutineParameter& parameter) {
             return parameter.domain_id != kNoObject && parameter.type_id == base_type;
           });
  });
}

class NodePrinter {
 public:
  NodePrinter(TreePrinter& printer, const ResolvedExpression& expression)
      : printer_(printer), expression_(expression), arguments_(expression.arguments) {}

  void operator()(const resolved::Constant& node) {
    if (!print_literal(node.value, expression_.type.id)) print_type_label();
  }

  void operator()(const resolved::Column& node) {
    const std::string& qualifier = printer_.names->get_qualifier(node.relation);
    if (printer_.qualifies_columns && !qualifier.empty()) {
      printer_.append_text(format_identifier(qualifier), ".");
    }
    printer_.append_text(format_identifier(printer_.names->get_column_name(node)),
                         printer_.context.has_trigger_rows ? ".*" : "");
  }

  void operator()(const resolved::WholeRow& node) {
    printer_.append_text(format_identifier(printer_.names->get_qualifier(node.relation)), ".*");
  }

  void operator()(const resolved::SharedOperands& node) {
    static constexpr std::array kKeywords = {" IN (", " BETWEEN ", " BETWEEN SYMMETRIC "};
    const ScopedAssignment guard(printer_.operands, std::span(arguments_));
    ResolvedList comparisons;
    append_comparisons(arguments_.back(), comparisons);
    const auto print_row = [&](std::size_t row_index, std::size_t argument_index) {
      print_compared_values(
          std::span(comparisons).subspan(row_index * node.field_count, node.field_count),
          argument_index);
    };
    print_operation([&] {
      print_row(0, 0);
      printer_.append_text(node.is_negated ? " NOT" : "", kKeywords.at(to_integer(node.syntax)));
      const bool is_list = node.syntax == resolved::SharedOperands::Syntax::kIn;
      const std::size_t row_count = is_list ? comparisons.size() / node.field_count : 2;
      for (std::size_t row_index = 0; row_index < row_count; ++row_index) {
        if (row_index > 0) printer_.append_text(is_list ? ", " : " AND ");
        print_row(row_index, 1);
      }
      if (is_list) printer_.append_text(")");
    });
  }

  void operator()(const resolved::Call& node) {
    const Function& function = get_function(node.function_id);
    if (node.syntax == resolved::CallSyntax::kOperator)
      return print_operator(expression_, format_operator_name(function));
    if (node.syntax == resolved::CallSyntax::kSpecial && print_special_call(function.name)) return;
    if (is_anonymous_range_type(function.result_type))
      return print_call(format_value_type(expression_.type, printer_.context.catalog));
    print_call(format_qualifier(function) + format_identifier(function.name));
  }

  void operator()(const resolved::RoutineCall& node) {
    CatalogReader& catalog = printer_.context.catalog;
    const RoutinePtr routine = get_called_routine(node, catalog);
    if (node.syntax != resolved::CallSyntax::kFunction) return print_operator_or_cast(*routine);
    printer_.append_text(format_routine_name(*routine, catalog), "(");
    bool is_named = false;
    for (std::size_t index = 0; index < arguments_.size(); ++index) {
      const auto earlier_parameters =
          std::span(routine->parameters).first(node.parameter_indexes[index]);
      const RoutineParameter& parameter = routine->parameters[earlier_parameters.size()];
      is_named |= std::cmp_not_equal(
          index, std::ranges::count_if(earlier_parameters, is_input_mode, &RoutineParameter::mode));
      printer_.append_text(index > 0 ? ", " : "",
                           parameter.mode == ParameterMode::kVariadic ? "VARIADIC " : "");
      if (is_named) printer_.append_text(format_identifier(parameter.name), " => ");
      print_expression(printer_, arguments_[index]);
    }
    printer_.append_text(")");
  }

  void operator()(const resolved::KeywordCall& node) {
    printer_.append_text(absl::AsciiStrToUpper(node.keyword));
    if (expression_.type.modifier == kNoTypeModifier) return;
    printer_.append_text("(", std::to_string(expression_.type.modifier), ")");
  }

  void operator()(const resolved::AggregateCall& node) {
    const Function& function = get_function(node.function_id);
    CatalogReader& catalog = printer_.context.catalog;
    printer_.append_text(
        node.routine_id != kNoObject
            ? format_routine_name(*get_called_routine({node.routine_id}, catalog), catalog)
        : function.name == "grouping"
            ? "GROUPING"
            : format_qualifier(function) + format_identifier(function.name),
        node.is_distinct ? "(DISTINCT " : "(", arguments_.empty() ? "*" : "");
    const bool is_ordered_set = is_ordered_set_aggregate(function.name);
    if (!is_ordered_set) print_arguments();
    if (is_ordered_set && arguments_.size() > 1) print_expression(printer_, arguments_[0]);
    if (!node.order_by.empty()) {
      printer_.append_text(is_ordered_set ? ") WITHIN GROUP (ORDER BY " : " ORDER BY ");
      print_sort_keys(printer_, node.is_distinct ? match_arguments(node.order_by) : node.order_by);
    }
    if (node.filter != nullptr) {
      printer_.append_text(") FILTER (WHERE ");
      print_expression(printer_, node.filter, kHide);
    }
    printer_.append_text(")");
    if (node.window != nullptr) print_over_clause(*node.window);
  }

  void operator()(const resolved::WindowCall& node) {
    print_call(get_window_function(node.kind).name);
    print_over_clause(*node.window);
  }

  void operator()(const resolved::Cast& node) {
    if (const ResolvedPtr adapted = adapt_to_present_fields(expression_, printer_.context.catalog))
      return print_expression(printer_, adapted);
    if (node.domain_id != kNoObject) {
      print_operation([&] { print_operand(expression_, 0); });
      return print_domain_label(node.domain_id);
    }
    const auto* constant = arguments_[0]->find_node<resolved::Constant>();
    if (constant != nullptr && (arguments_[0]->type.id == expression_.type.id ||
                                arguments_[0]->type.id == TypeId::kUnknown)) {
      // The literal of a row type is still text.
      print_literal(constant->value,
                    (has_row_elements(expression_.type.id) ? *arguments_[0] : expression_).type.id);
    } else {
      print_operation([&] { print_operand(expression_, 0); });
    }
    print_type_label();
  }

  void operator()(const resolved::Collate& /*node*/) {
    print_operation([&] {
      print_operand(expression_, 0);
      printer_.append_text(
          " COLLATE ", format_identifier(get_collation_name(expression_.type.collation.collation)));
    });
  }

  void operator()(const resolved::BooleanOperation& node) {
    using Kind = ast::BooleanOperation::Kind;
    print_operation([&] {
      if (node.kind == Kind::kNot) printer_.append_text("NOT ");
      for (std::size_t index = 0; index < arguments_.size(); ++index) {
        if (index > 0) printer_.append_text(node.kind == Kind::kAnd ? " AND " : " OR ");
        print_operand(expression_, index, kHide);
      }
    });
  }

  void operator()(const resolved::ValueTest& node) {
    static constexpr std::array kNames = {"NULL", "TRUE", "FALSE", "UNKNOWN"};
    print_operation([&] {
      print_operand(expression_, 0);
      printer_.append_text(node.is_negated ? " IS NOT " : " IS ", kNames.at(to_integer(node.kind)));
    });
  }

  void operator()(const resolved::DistinctTest& /*node*/) {
    print_operator(*arguments_[0], "IS DISTINCT FROM");
  }

  void operator()(const resolved::NullIf& /*node*/) {
    printer_.append_text("NULLIF(");
    print_without_domain("=", arguments_[0], kShow,
                         [&] { print_expression(printer_, arguments_[0]); });
    printer_.append_text(", ");
    print_compared_value(*arguments_[1], 1);
    printer_.append_text(")");
  }

  void operator()(const resolved::RowComparison& /*node*/) {
    printer_.append_text("(ROW");
    print_compared_row(0);
    printer_.append_text(" ", get_callee(*arguments_[0]).name, " ROW");
    print_compared_row(1);
    printer_.append_text(")");
  }

  void operator()(const resolved::ArrayComparison& node) {
    const Function& function = get_function(node.function_id);
    const ImplicitCasts array_casts = get_cast_visibility(function, *arguments_[1]);
    print_operation([&] {
      print_operator_operand(expression_, 0, get_cast_visibility(function, *arguments_[0]));
      printer_.append_text(" ", format_operator_name(function), node.is_all ? " ALL (" : " ANY (");
      print_expression(printer_, arguments_[1], array_casts);
      // Without the cast, the operator would be applied to each row of the subquery.
      if (const ResolvedExpression& array = get_printed_node(printer_, arguments_[1], array_casts);
          array.has_node<resolved::Subquery>() &&
          array.find_node<resolved::Subquery>()->kind == ast::Subquery::Kind::kScalar) {
        printer_.append_text("::", format_value_type(array.type, printer_.context.catalog));
      }
      printer_.append_text(")");
    });
  }

  void operator()(const resolved::Subquery& node) {
    using Kind = ast::Subquery::Kind;
    const bool is_predicate = node.kind == Kind::kExists || !arguments_.empty();
    printer_.append_text(node.kind == Kind::kArray ? "ARRAY(" : "(");
    if (node.kind == Kind::kExists) printer_.append_text("EXISTS (");
    if (!arguments_.empty()) print_quantifier(node.kind);
    print_subquery(printer_, *node.query);
    printer_.append_text(is_predicate ? "))" : ")");
  }

  void operator()(const resolved::ConditionalFunction& node) {
    using Kind = ast::ConditionalFunction::Kind;
    print_call(node.kind == Kind::kGreatest ? "GREATEST"
               : node.kind == Kind::kLeast  ? "LEAST"
                                            : "COALESCE");
  }

  void operator()(const resolved::Case& node) {
    constexpr int kBranchIndentation = 4;
    printer_.break_line();
    printer_.append_text("CASE ");
    printer_.indentation += kBranchIndentation;
    if (node.has_operand)
      print_without_domain("=", arguments_[0], kShow,
                           [&] { print_expression(printer_, arguments_[0]); });
    for (std::size_t index = node.has_operand ? 1 : 0; index + 1 < arguments_.size(); index += 2) {
      const ResolvedPtr& condition = arguments_[index];
      printer_.break_line();
      printer_.append_text("WHEN ");
      print_expression(printer_, node.has_operand ? condition->arguments[1] : condition, kHide);
      printer_.append_text(" THEN ");
      print_expression(printer_, arguments_[index + 1]);
    }
    printer_.break_line();
    printer_.append_text("ELSE ");
    print_expression(printer_, arguments_.back());
    printer_.indentation -= kBranchIndentation;
    printer_.break_line();
    printer_.append_text("END");
  }

  void operator()(const resolved::ArrayConstructor& /*node*/) {
    printer_.append_text("ARRAY[");
    print_arguments();
    printer_.append_text("]");
    if (arguments_.empty()) print_type_label();
  }

  void operator()(const resolved::RowConstructor& /*node*/) {
    if (const ResolvedPtr adapted = adapt_to_present_fields(expression_, printer_.context.catalog))
      return print_expression(printer_, adapted);
    printer_.append_text("ROW(");
    printer_.print_list(arguments_,
                        [&](const ResolvedPtr& field) { print_list_element(printer_, field); });
    printer_.append_text(")");
    if (is_row_type(expression_.type.id)) print_type_label();
  }

  void operator()(const resolved::Subscript& node) {
    const bool is_bare =
        strip_implicit_casts(arguments_[0])->has_node<resolved::Column, resolved::FieldSelection>();
    printer_.append_text(is_bare ? "" : "(");
    print_expression(printer_, arguments_[0], kHide);
    printer_.append_text(is_bare ? "" : ")");
    for (const resolved::SubscriptDimension& dimension : node.dimensions) {
      printer_.append_text("[");
      if (dimension.lower != nullptr) print_expression(printer_, dimension.lower, kHide);
      if (dimension.is_slice) printer_.append_text(":");
      if (dimension.upper != nullptr) print_expression(printer_, dimension.upper, kHide);
      printer_.append_text("]");
    }
  }

  void operator()(const resolved::FieldSelection& node) {
    const std::vector<RecordField> fields =
        list_row_fields(*arguments_[0]->type.row_type, printer_.context.catalog);
    const auto* column = arguments_[0]->find_node<resolved::Column>();
    if (column != nullptr && printer_.context.has_trigger_rows) {
      printer_.append_text(printer_.names->get_column_name(*column));
    } else {
      printer_.append_text("(");
      print_expression(printer_, arguments_[0]);
      printer_.append_text(")");
    }
    printer_.append_text(".", format_identifier(fields[get_field_index(fields, node.number)].name));
  }

  void operator()(const resolved::Parameter& node) {
    printer_.append_text("$", std::to_string(node.index + 1));
  }
  void operator()(const resolved::ColumnDefault& /*node*/) { printer_.append_text("DEFAULT"); }

  // These two are replaced before they are printed.
  void operator()(const resolved::Output& /*node*/) const { HOLDFAST_UNREACHABLE(); }
  void operator()(const resolved::Operand& /*node*/) const { HOLDFAST_UNREACHABLE(); }

 private:
  // Returns whether the printed literal has `type` by itself.
  bool print_literal(const Value& value, TypeId type) {
    // PostgreSQL has no cast between record[] and an array of a table's rows.
    const bool is_untyped = type == TypeId::kUnknown || type == TypeId::kRecordArray;
    if (value.is_null()) {
      printer_.append_text("NULL");
      return is_untyped;
    }
    if (type == TypeId::kBool) {
      printer_.append_text(value.get_bool() ? "true" : "false");
      return true;
    }
    ExecutionContext& execution = printer_.context.execution;
    FormatSettings settings = execution.format_settings;
    settings.extra_float_digits = 1;
    const auto [named_type, named_value] =
        get_function_registry().name_object_ids(type, value, execution);
    const std::string text = format_text_value(named_type, named_value, settings);
    const bool is_number = (type == TypeId::kInt4 ||
                            (type == TypeId::kNumeric && text.find('.') != std::string::npos)) &&
                           !text.starts_with('-');
    printer_.append_text(is_number ? text : format_string_literal(text));
    return is_number || is_untyped;
  }

  void print_type_label() {
    printer_.append_text("::", format_value_type(expression_.type, printer_.context.catalog));
  }

  void print_domain_label(ObjectId domain_id) {
    CatalogReader& catalog = printer_.context.catalog;
    printer_.append_text(
        "::", format_relation_name(
                  make_relation_entry(*get_relation_definition(domain_id, catalog)), catalog));
  }

  template <typename Print>
  void print_operation(const Print& print_content) {
    if (!printer_.context.is_pretty) printer_.append_text("(");
    print_content();
    if (!printer_.context.is_pretty) printer_.append_text(")");
  }

  void print_operand(const ResolvedExpression& parent, std::size_t index,
                     ImplicitCasts implicit_casts = kShow) {
    const ResolvedPtr& operand = parent.arguments[index];
    const bool has_parentheses =
        printer_.context.is_pretty &&
        needs_parentheses(parent, index, get_printed_node(printer_, operand, implicit_casts));
    if (has_parentheses) printer_.append_text("(");
    print_expression(printer_, operand, implicit_casts);
    if (has_parentheses) printer_.append_text(")");
  }

  // Calls `print_value`, and adds a cast to the base type if the text could otherwise select an
  // operator `operator_name` on a domain. A tree keeps no such cast, so `value` may lack a domain
  // that its text has.
  template <typename Print>
  void print_without_domain(std::string_view operator_name, const ResolvedPtr& value,
                            ImplicitCasts implicit_casts, const Print& print_value) {
    const ResolvedExpression& node = get_printed_node(printer_, value, implicit_casts);
    const DeparseContext& context = printer_.context;
    CatalogReader& catalog =
        context.resolving_catalog != nullptr ? *context.resolving_catalog : context.catalog;
    const auto* cast = node.find_node<resolved::Cast>();
    const bool has_base_type =
        node.has_node<resolved::Constant>() || (cast != nullptr && cast->domain_id == kNoObject);
    if (has_base_type || !has_domain_operator(operator_name, node.type.id, catalog))
      return print_value();
    printer_.append_text("(");
    print_value();
    printer_.append_text(")::", format_value_type(node.type, context.catalog));
  }

  // `call` applies a built-in operator, possibly to an array.
  void print_operator_operand(const ResolvedExpression& call, std::size_t index,
                              ImplicitCasts implicit_casts) {
    const auto* array_comparison = call.find_node<resolved::ArrayComparison>();
    const Function& function = array_comparison != nullptr
                                   ? get_function(array_comparison->function_id)
                                   : get_callee(call);
    print_without_domain(function.name, call.arguments[index], implicit_casts,
                         [&] { print_operand(call, index, implicit_casts); });
  }

  void print_compared_element(const ResolvedExpression& comparison, std::size_t index,
                              ImplicitCasts implicit_casts) {
    const ResolvedPtr& value = comparison.arguments[index];
    print_without_domain(get_callee(comparison).name, value, implicit_casts,
                         [&] { print_list_element(printer_, value, implicit_casts); });
  }

  // Prints the operands of `call`, with `symbol` before the last.
  [[nodiscard]] std::string format_qualifier(const Function& function) const {
    return format_extension_qualifier(get_owning_extension(function), printer_.context.catalog);
  }

  [[nodiscard]] std::string format_operator_name(const Function& function) const {
    const std::string qualifier = format_qualifier(function);
    return qualifier.empty() ? std::string(function.name)
                             : fmt::format("OPERATOR({}{})", qualifier, function.name);
  }

  void print_operator(const ResolvedExpression& call, std::string_view symbol) {
    const Function& function = get_callee(call);
    const std::size_t last_index = call.arguments.size() - 1;
    print_operation([&] {
      for (std::size_t index = 0; index <= last_index; ++index) {
        if (index == last_index) printer_.append_text(index > 0 ? " " : "", symbol, " ");
        print_operator_operand(call, index, get_cast_visibility(function, *call.arguments[index]));
      }
    });
  }

  void print_operator_or_cast(const RoutineDefinition& routine) {
    const auto print_argument = [&](const ResolvedPtr& argument) {
      printer_.append_text("(");
      print_expression(printer_, argument);
      printer_.append_text(")");
    };
    if (routine.kind == RoutineKind::kCast) {
      print_argument(arguments_[0]);
      return print_type_label();
    }
    const auto print_typed_argument = [&](std::size_t index) {
      const ResolvedPtr& argument = arguments_[index];
      const ObjectId domain_id = routine.parameters[index].domain_id;
      if (domain_id == kNoObject)
        return print_without_domain(routine.name, argument, kShow,
                                    [&] { print_argument(argument); });
      print_argument(argument);
      if (argument->type.domain_id != domain_id || argument->has_node<resolved::Constant>())
        print_domain_label(domain_id);
    };
    printer_.append_text("(");
    if (arguments_.size() == 2) print_typed_argument(0);
    printer_.append_text(
        is_routine_visible(routine, printer_.context.catalog)
            ? fmt::format(" {} ", routine.name)
            : fmt::format(" OPERATOR({}.{}) ", format_identifier(routine.schema), routine.name));
    print_typed_argument(arguments_.size() - 1);
    printer_.append_text(")");
  }

  void print_arguments() {
    printer_.print_list(arguments_, [&](const ResolvedPtr& value) {
      const auto* call = expression_.find_node<resolved::Call>();
      if (&value == &arguments_.back() && call != nullptr &&
          call->syntax == resolved::CallSyntax::kVariadic)
        printer_.append_text("VARIADIC ");
      print_expression(printer_, value);
    });
  }

  // With DISTINCT, PostgreSQL needs each key to equal an argument, whose printed cast is explicit.
  [[nodiscard]] std::vector<resolved::SortKey> match_arguments(
      std::vector<resolved::SortKey> keys) const {
    for (resolved::SortKey& key : keys) {
      for (const ResolvedPtr& argument : arguments_) {
        if (are_trees_equal(strip_implicit_casts(argument), key.value)) key.value = argument;
      }
    }
    return keys;
  }

  void print_call(std::string_view name) {
    printer_.append_text(name, "(");
    print_arguments();
    printer_.append_text(")");
  }

  // Returns false if the call is printed like that of any other function.
  bool print_special_call(std::string_view name) {
    if (name == "timezone" && arguments_.size() == 2) {
      printer_.append_text("(");
      print_operand(expression_, 1, kHide);
      printer_.append_text(" AT TIME ZONE ");
      print_operand(expression_, 0, kHide);
      printer_.append_text(")");
      return true;
    }
    if (name == "extract") {
      const std::string_view field =
          std::get<resolved::Constant>(arguments_[0]->node).value.get_string();
      printer_.append_text(
          "EXTRACT(",
          format_identifier(field) == field ? std::string(field) : format_string_literal(field),
          " FROM ");
      print_expression(printer_, arguments_[1], kHide);
      printer_.append_text(")");
      return true;
    }
    const char* pattern = find_special_syntax(name, arguments_.size());
    if (pattern == nullptr) return false;
    for (const char character : std::string_view(pattern)) {
      if (absl::ascii_isdigit(static_cast<unsigned char>(character))) {
        print_expression(printer_, arguments_[static_cast<std::size_t>(character - '0')], kHide);
      } else {
        printer_.text += character;
      }
    }
    return true;
  }

  void print_compared_value(const ResolvedExpression& comparison, std::size_t index) {
    print_compared_element(
        comparison, index,
        get_cast_visibility(get_callee(comparison), *comparison.arguments[index]));
  }

  // Prints the argument at `index` of each of the node's comparisons.
  void print_compared_row(std::size_t index) {
    printer_.append_text("(");
    printer_.print_list(arguments_, [&](const ResolvedPtr& comparison) {
      print_compared_value(*comparison, index);
    });
    printer_.append_text(")");
  }

  // Prints the argument at `index` of `comparisons` as an operand of BETWEEN or IN, which restore
  // the casts.
  void print_compared_values(std::span<const ResolvedPtr> comparisons, std::size_t index) {
    const ResolvedExpression& first = *comparisons.front();
    if (comparisons.size() > 1) {
      printer_.append_text("ROW(");
      printer_.print_list(comparisons, [&](const ResolvedPtr& comparison) {
        print_compared_element(*comparison, index, kHide);
      });
      printer_.append_text(")");
    } else if (index == 1 && first.has_node<resolved::ArrayComparison>()) {
      printer_.print_list(strip_implicit_casts(first.arguments[1])->arguments,
                          [&](const ResolvedPtr& element) { print_expression(printer_, element); });
    } else {
      print_operator_operand(first, index, kHide);
    }
  }

  // Prints what precedes the query of ANY or ALL.
  void print_quantifier(ast::Subquery::Kind kind) {
    if (arguments_.size() == 1) {
      const ResolvedExpression& comparison = *arguments_[0];
      print_operator_operand(comparison, 0,
                             get_cast_visibility(get_callee(comparison), *comparison.arguments[0]));
    } else {
      print_compared_row(0);
    }
    const std::string_view name = get_callee(*arguments_[0]).name;
    if (kind == ast::Subquery::Kind::kAny && name == "=") return printer_.append_text(" IN (");
    printer_.append_text(" ", name, kind == ast::Subquery::Kind::kAll ? " ALL (" : " ANY (");
  }

  void print_over_clause(const resolved::Window& window) {
    printer_.append_text(" OVER ");
    if (window.name.empty()) return print_window(printer_, window);
    printer_.append_text(format_identifier(window.name));
  }

  TreePrinter& printer_;
  const ResolvedExpression& expression_;
  const ResolvedList& arguments_;
};

}  // namespace

void print_expression(TreePrinter& printer, const ResolvedPtr& expression,
                      ImplicitCasts implicit_casts) {
  check_stack_depth();
  printer.context.execution.access.check_interrupts();
  const ResolvedExpression& root = get_printed_node(printer, expression, implicit_casts);
  std::visit(NodePrinter(printer, root), root.node);
}

void print_list_element(TreePrinter& printer, const ResolvedPtr& expression,
                        ImplicitCasts implicit_casts) {
  print_expression(printer, expression, implicit_casts);
  if (!get_printed_node(printer, expression, implicit_casts).has_node<resolved::WholeRow>()) return;
  printer.append_text("::", format_value_type(expression->type, printer.context.catalog));
}

std::string format_value_type(const ValueType& type, CatalogReader& catalog) {
  const ObjectId table_id = type.row_type != nullptr ? type.row_type->table_id : kNoObject;
  if (table_id != kNoObject && catalog.find_table(table_id))
    return replace_type_references(format_type_name(make_row_type(table_id)), catalog);
  // Two concurrent transactions can each have created such a type.
  reject_shared_range_subtype(type.id, catalog);
  // `character` would mean character(1).
  if (type.modifier == kNoTypeModifier && type.id == TypeId::kBit) return "\"bit\"";
  if (type.modifier == kNoTypeModifier && type.id == TypeId::kBitArray) return "\"bit\"[]";
  if (type.modifier == kNoTypeModifier && type.id == TypeId::kBpchar) return "bpchar";
  if (type.modifier == kNoTypeModifier && type.id == TypeId::kBpcharArray) return "bpchar[]";
  return replace_type_references(format_type_name(type.id, type.modifier), catalog);
}

}  // namespace holdfast::sql

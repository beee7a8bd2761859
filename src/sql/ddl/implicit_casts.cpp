#include "sql/ddl/implicit_casts.h"

#include <algorithm>

#include "sql/binder/cast_recorder.h"
#include "sql/ddl/shorthand_expansion.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Returns the operand that `parent` takes as it is, or null.
const ast::Expression* find_unconverted_operand(const ast::Expression& parent) {
  if (const auto* cast = std::get_if<ast::Cast>(&parent.node)) return cast->operand.get();
  if (const auto* test = std::get_if<ast::ValueTest>(&parent.node)) return test->operand.get();
  const auto* call = std::get_if<ast::FunctionCall>(&parent.node);
  // The field of EXTRACT is a keyword.
  const bool is_extract = call != nullptr && call->has_special_syntax && call->name == "extract";
  return is_extract ? call->arguments.front().get() : nullptr;
}

// Returns whether PostgreSQL applies the operator of `parent` to the two types as they are.
bool has_cross_type_operator(const ast::Expression& parent, CastRecorder::Conversion conversion) {
  const auto* operation = std::get_if<ast::OperatorCall>(&parent.node);
  const auto* function = std::get_if<ast::ConditionalFunction>(&parent.node);
  const bool is_comparison =
      operation != nullptr
          ? operation->name.find_first_not_of("<=>") == std::string::npos
          : std::holds_alternative<ast::DistinctTest>(parent.node) ||
                std::holds_alternative<ast::ArrayComparison>(parent.node) ||
                std::holds_alternative<ast::RowConstructor>(parent.node) ||
                (function != nullptr && function->kind == ast::ConditionalFunction::Kind::kNullIf);
  if (operation == nullptr && !is_comparison) return false;
  const auto get_scalar_info = [](TypeId type) -> const TypeInfo& {
    return get_type_info(is_array_type(type) ? get_element_type(type) : type);
  };
  const TypeInfo& source = get_scalar_info(conversion.source_type);
  const TypeInfo& target = get_scalar_info(conversion.target_type);
  if (source.category == TypeCategory::kDateTime)
    return is_comparison && target.category == TypeCategory::kDateTime;
  if (source.category == TypeCategory::kNumeric && source.family == target.family)
    return is_comparison;
  return !is_comparison && operation->name == "||" && conversion.target_type == TypeId::kText &&
         source.category != TypeCategory::kString;
}

// Returns whether PostgreSQL resolves the use of `child` again for the new types, as in AT TIME
// ZONE, SUBSTRING ... FROM and the comparisons of a CASE with an operand.
bool is_resolved_again(const ast::Expression& parent, const ast::Expression& child) {
  if (const auto* selection = std::get_if<ast::Case>(&parent.node)) {
    const auto is_condition = [&](const ast::CaseBranch& branch) {
      return branch.condition.get() == &child;
    };
    return selection->operand.get() == &child ||
           std::ranges::any_of(selection->branches, is_condition);
  }
  const auto* call = std::get_if<ast::FunctionCall>(&parent.node);
  return call != nullptr && call->has_special_syntax;
}

// Returns whether `cast` converts nothing itself. PostgreSQL does not store such a cast, so it must
// not start to convert when the type of its operand changes.
bool is_redundant_cast(const ast::Cast& cast, const CastRecorder& recorder,
                       CatalogReader& catalog) {
  const Expression* operand = recorder.find_value(*cast.operand);
  if (operand == nullptr) {
    // The cast of an ARRAY constructor is recorded as a conversion of each element.
    const auto* array = std::get_if<ast::ArrayConstructor>(&cast.operand->node);
    return array != nullptr && !array->elements.empty() && cast.type.modifiers.empty();
  }
  if (operand->type_id == TypeId::kUnknown ||
      get_type_info(operand->type_id).category == TypeCategory::kPseudo)
    return false;
  const ResolvedType target = resolve_type_name(cast.type, catalog);
  return recorder.has_exact_type(*cast.operand, target.type_id, target.type_modifier);
}

bool has_redundant_cast(const ast::Expression& expression, const CastRecorder& recorder,
                        CatalogReader& catalog) {
  bool is_found = false;
  format_expression(expression, [&](const ast::Expression& node) -> std::optional<std::string> {
    const auto* cast = std::get_if<ast::Cast>(&node.node);
    is_found |= cast != nullptr && is_redundant_cast(*cast, recorder, catalog);
    return std::nullopt;
  });
  return is_found;
}

// Formats `expression`, with the conversions of its descendants as casts, and no redundant cast.
std::string format_with_casts(const ast::Expression& expression, const CastRecorder& recorder,
                              CatalogReader& catalog) {
  if (const auto* cast = std::get_if<ast::Cast>(&expression.node);
      cast != nullptr && is_redundant_cast(*cast, recorder, catalog))
    return format_with_casts(*cast->operand, recorder, catalog);
  return format_expression(
      expression, [&](const ast::Expression& node) -> std::optional<std::string> {
        if (&node == &expression) return std::nullopt;
        std::string text = format_with_casts(node, recorder, catalog);
        const CastRecorder::Conversion* conversion = recorder.find_conversion(node);
        if (conversion == nullptr || &node == find_unconverted_operand(expression) ||
            get_type_info(conversion->target_type).category == TypeCategory::kPseudo ||
            (conversion->source_type != TypeId::kUnknown &&
             (is_resolved_again(expression, node) ||
              has_cross_type_operator(expression, *conversion)))) {
          return text;
        }
        const ast::Expression cast{
            ast::Cast{std::make_shared<const ast::Expression>(node),
                      make_stored_type_name(conversion->target_type, catalog)}};
        return format_expression(cast, [&](const ast::Expression& part) {
          return &part == &cast ? std::nullopt : std::optional(text);
        });
      });
}

void add_casts(CatalogEditor& editor, const TableDefinition& table,
               const std::map<ColumnNumber, TypeId>& new_types, std::string& stored_text) {
  if (stored_text.empty()) return;
  ast::ExpressionPtr expression;
  CastRecorder recorder;
  const auto bind_text = [&](const std::string& text) {
    expression = parse_expression(text);
    recorder = {};
    return bind_standalone_expression(
        *expression,
        {.construct = "stored expressions", .table = &table, .cast_recorder = &recorder},
        editor.open_binding_context());
  };
  const StandaloneExpression bound = bind_text(stored_text);
  const auto is_changed = [&](ColumnNumber number) { return new_types.contains(number); };
  if (std::ranges::none_of(bound.referenced_columns, is_changed)) return;
  bind_text(expand_shorthands(*expression, recorder, editor.open_reader()));
  // Text and varchar have the same operators, unless the other operand is a char(n).
  const bool has_padded_operand =
      recorder.has_type(TypeId::kBpchar) || recorder.has_type(TypeId::kBpcharArray);
  const auto is_plain_string = [](TypeId type) {
    return type == TypeId::kText || type == TypeId::kVarchar;
  };
  CatalogReader& catalog = editor.open_reader();
  const auto needs_rewrite = [&](ColumnNumber number) {
    if (!is_changed(number)) return false;
    const TypeId old_type = table.get_column(number).type_id;
    const TypeId new_type = new_types.at(number);
    const bool changes_operators =
        old_type != new_type &&
        (has_padded_operand || !is_plain_string(new_type) || !is_plain_string(old_type));
    return changes_operators || has_redundant_cast(*expression, recorder, catalog);
  };
  if (std::ranges::any_of(bound.referenced_columns, needs_rewrite))
    stored_text = format_with_casts(*expression, recorder, catalog);
}

}  // namespace

void make_casts_explicit(CatalogEditor& editor, TableDefinition& table,
                         const std::map<ColumnNumber, TypeId>& new_types) {
  for (CheckDefinition& check : table.checks) add_casts(editor, table, new_types, check.expression);
  for (IndexDefinition& index : table.indexes) {
    add_casts(editor, table, new_types, index.predicate);
    for (IndexKey& key : index.keys) add_casts(editor, table, new_types, key.expression);
  }
}

}  // namespace holdfast::sql

#include "sql/system_catalog/input_functions.h"

#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/function_builder.h"
#include "sql/parser/parser.h"
#include "sql/resolver/binding_context.h"
#include "sql/types/type_modifier.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

std::optional<SqlError> find_input_error(Arguments arguments, const CallContext& context) {
  const ast::ExpressionPtr expression =
      parse_expression("NULL::" + std::string(arguments[1].get_string()));
  const auto* node = std::get_if<ast::Cast>(&expression->node);
  if (node == nullptr || !std::holds_alternative<ast::Literal>(node->operand->node)) {
    throw_sql_error(sqlstate::kSyntaxError,
                    "invalid type name " + quote_input(arguments[1].get_string()));
  }
  CatalogReader catalog(*context.execution);
  const ResolvedType type = resolve_type_or_domain(node->type, catalog);
  try {
    constexpr TypeId kInputType = kUnknown;
    const Function* cast = get_function_registry()
                               .find_cast(kInputType, type.type_id, CastContext::kExplicit)
                               ->function;
    const Value value = apply_type_modifier(
        type.type_id, type.type_modifier,
        cast == nullptr ? arguments[0]
                        : cast->evaluate(arguments.first(1),
                                         {{&kInputType, 1}, type.type_id, context.execution}));
    check_domain_value(type.domain_id, value, *context.execution);
  } catch (SqlException& exception) {
    const std::string_view error_class = exception.get_error().sqlstate.code.substr(0, 2);
    if (error_class != "22" && error_class != "23" && error_class != "3F" && error_class != "42")
      throw;
    return std::move(exception.get_error());
  }
  return std::nullopt;
}

std::unique_ptr<RowGenerator> describe_input_error(Arguments arguments,
                                                   const CallContext& context) {
  std::vector<Value> fields(4);
  if (std::optional<SqlError> error = find_input_error(arguments, context)) {
    name_error_types(*error, *context.execution);
    const auto make_field = [](std::string_view text) {
      return text.empty() ? Value() : Value::from_string(text);
    };
    fields = {make_field(error->message), make_field(error->detail), make_field(error->hint),
              make_field(error->sqlstate.code)};
  }
  return make_row_generator([fields](std::span<Value> row) mutable {
    std::ranges::copy(fields, row.begin());
    return !std::exchange(fields, {}).empty();
  });
}

}  // namespace

FunctionTable make_input_functions() {
  FunctionBuilder builder;
  builder.add_function(
      "pg_input_is_valid", {kText, kText}, kBool,
      [](Arguments arguments, const CallContext& context) {
        return Value::from_bool(!find_input_error(arguments, context));
      },
      Volatility::kStable);
  Function& function =
      builder.add_generator("pg_input_error_info", {kText, kText}, kRecord, describe_input_error);
  function.volatility = Volatility::kStable;
  function.output_columns = {
      {"message", kText}, {"detail", kText}, {"hint", kText}, {"sql_error_code", kText}};
  return builder.take_table();
}

}  // namespace holdfast::sql

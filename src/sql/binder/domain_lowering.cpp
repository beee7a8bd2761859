#include "sql/binder/domain_lowering.h"

#include <fmt/format.h>

#include "common/fiber.h"
#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/scope.h"
#include "sql/binder/stored_expressions.h"
#include "sql/resolved/row_types.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// The arguments are the value, the result of a constraint, and the names of the domain and of that
// constraint, which is empty for NOT NULL.
Value report_domain_violation(Arguments arguments, const CallContext& /*context*/) {
  if (arguments[1].is_null() || arguments[1].get_bool()) return arguments[0];
  throw_domain_violation(arguments[2].get_string(), arguments[3].get_string());
}

}  // namespace

void throw_domain_violation(std::string_view domain_name, std::string_view name) {
  if (name.empty())
    throw_sql_error(sqlstate::kNotNullViolation,
                    fmt::format("domain {} does not allow null values", domain_name));
  throw SqlException({.sqlstate = sqlstate::kCheckViolation,
                      .message = fmt::format("value for domain {} violates check constraint \"{}\"",
                                             domain_name, name),
                      .constraint_name = std::string(name)});
}

ExpressionPtr bind_domain_checks(BinderState& state, ObjectId domain_id, ExpressionPtr value) {
  if (domain_id == kNoObject) return value;
  check_stack_depth();
  const TablePtr domain = get_relation_definition(domain_id, state.context.catalog);
  value = bind_domain_checks(state, domain->columns[0].domain_id, std::move(value));
  if (domain->checks.empty() && !domain->columns[0].is_not_null) return value;
  const Slot slot = allocate_row_slots(state.statement, *domain, {});
  ExpressionPtr result = make_slot_like(slot, *value);
  const auto add_check = [&](ExpressionPtr condition, std::string_view name) {
    result = build_call(
        state, get_domain_check_function(), value->type_id,
        {result, std::move(condition), make_constant(Value::from_string(domain->name), kText),
         make_constant(Value::from_string(name), kText)});
  };
  if (domain->columns[0].is_not_null) add_check(make_not(make_is_null(result)), "");
  const ExpressionList conditions = bind_checks(state, *domain, slot);
  for (std::size_t index = 0; index < conditions.size(); ++index)
    add_check(conditions[index], domain->checks[index].name);
  return make_let(slot, std::move(value), std::move(result));
}

std::optional<TypeModifier> find_domain_modifier(ObjectId domain_id, CatalogReader& catalog) {
  const TablePtr domain = domain_id != kNoObject ? catalog.find_table(domain_id) : nullptr;
  return domain ? std::optional(domain->columns[0].type_modifier) : std::nullopt;
}

StoredExpression find_effective_default(const ColumnDefinition& column, CatalogReader& catalog) {
  if (!column.default_expression.is_empty() || column.domain_id == kNoObject)
    return column.default_expression;
  const TablePtr domain = get_relation_definition(column.domain_id, catalog);
  const ColumnDefinition& value = domain->columns[0];
  // Releases before CREATE DOMAIN copied the default of a base domain left `default_id` unset.
  return value.default_id != kNoObject ? value.default_expression
                                       : find_effective_default(value, catalog);
}

const Function& get_domain_check_function() {
  static const Function kFunction =
      make_internal_function("domain check", {.name = "domain_check",
                                              .parameter_types = {kAnyElement, kBool, kText, kText},
                                              .result_type = kAnyElement,
                                              .evaluate = report_domain_violation,
                                              .is_strict = false});
  return kFunction;
}

}  // namespace holdfast::sql

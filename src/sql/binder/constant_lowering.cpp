#include "sql/binder/constant_lowering.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/background_job.h"
#include "sql/binder/expression_builder.h"
#include "sql/resolver/literals.h"
#include "sql/types/try_compute.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

// Returns `examine(text)`, which does not yield, so a large `text` needs a job.
template <typename Function>
auto examine_literal(const BinderState& state, std::string_view text, Function examine) {
  if (text.size() < Value::kLargeSize) return examine(text);
  DataAccess& access = state.context.execution.access;
  return compute_in_background(
      access.get_scheduler(),
      [examine, copy = std::string(text)](const auto&) { return examine(copy); },
      [&access] { access.check_interrupts(); });
}

// Returns whether the plan cache can read such a literal without the catalog or the clock.
bool can_be_parameter(const BinderState& state, TypeId type, const resolved::Constant& node) {
  if (type == TypeId::kUnknown || is_user_type(type) || has_object_names(type)) return false;
  return node.input_text.is_null() || try_compute([&] {
           return parse_text_value(type, node.input_text.get_string(),
                                   state.context.execution.get_literal_settings());
         });
}

// Returns null if the literal must be a constant.
ExpressionPtr try_make_parameter(BinderState& state, const ResolvedExpression& expression,
                                 const resolved::Constant& node) {
  const auto literal = std::ranges::lower_bound(state.literals, expression.location, {},
                                                &LiteralParameter::location);
  if (literal == state.literals.end() || literal->location != expression.location ||
      literal->is_constant) {
    return nullptr;
  }
  // BETWEEN and IN can give one literal several types.
  const TypeId type = expression.type.id;
  if (literal->usage != nullptr && literal->type_id != type) {
    literal->usage->must_be_constant = true;
    return nullptr;
  }
  if (!can_be_parameter(state, type, node)) {
    literal->is_constant = true;
    return nullptr;
  }
  if (literal->usage == nullptr) literal->usage = std::make_shared<LiteralUsage>();
  literal->type_id = type;
  return make_expression({.kind = ExpressionKind::kParameter,
                          .type_id = type,
                          .index = static_cast<std::uint32_t>(std::ssize(state.parameter_types) +
                                                              (literal - state.literals.begin())),
                          .constant = node.value,
                          .literal_usage = literal->usage,
                          .volatility = Volatility::kStable});
}

bool depends_on_session(BinderState& state, TypeId type, std::string_view text) {
  const auto parse_literal = [type](std::string_view input) {
    return parse_in_any_session(type, input).has_value();
  };
  if (examine_literal(state, text, parse_literal)) {
    state.has_session_dependent_literal |=
        (type == TypeId::kTimestampTz || type == TypeId::kTimestampTzArray) &&
        !examine_literal(state, text, list_installed_zones).empty();
    return false;
  }
  state.has_session_dependent_literal = true;
  if (!state.folds_session_literals) return true;
  state.context.catalog.record_literal_settings(state.context.execution);
  return false;
}

}  // namespace

ExpressionPtr lower_constant(BinderState& state, const ResolvedExpression& expression,
                             const resolved::Constant& node) {
  if (node.is_literal) {
    if (ExpressionPtr parameter = try_make_parameter(state, expression, node)) return parameter;
  }
  const TypeId type = expression.type.id;
  state.has_regclass_constant |= type == TypeId::kRegclass;
  if (node.input_text.is_null() ||
      !(has_object_names(type) || depends_on_session(state, type, node.input_text.get_string()))) {
    return make_constant(node.value, type);
  }
  const std::optional<Cast> cast =
      state.context.functions.find_cast(TypeId::kUnknown, type, CastContext::kExplicit);
  return make_expression({.kind = ExpressionKind::kCall,
                          .type_id = type,
                          .arguments = {make_constant(node.input_text, TypeId::kUnknown)},
                          .function = cast.value().function,
                          .argument_types = {TypeId::kUnknown}});
}

}  // namespace holdfast::sql

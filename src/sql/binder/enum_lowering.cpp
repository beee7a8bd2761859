#include "sql/binder/enum_lowering.h"

#include <algorithm>

#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/types/enum_type.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// `current_values` is sorted.
Value refresh_label(const Value& value, std::span<const Value> current_values) {
  if (value.is_null()) return value;
  if (value.get_kind() == Value::Kind::kList) {
    std::vector<Value> elements;
    elements.reserve(value.get_elements().size());
    for (const Value& element : value.get_elements())
      elements.push_back(refresh_label(element, current_values));
    return Value::from_array(std::move(elements), value.is_zero_based());
  }
  const std::string_view text = value.get_string();
  const std::string_view sort_key = text.substr(0, text.size() - get_enum_label(text).size());
  const auto match = std::ranges::lower_bound(current_values, sort_key, {}, &Value::get_string);
  return match != current_values.end() && match->get_string().starts_with(sort_key) ? *match
                                                                                    : value;
}

Value refresh_labels(Arguments arguments, const CallContext& /*context*/) {
  return refresh_label(arguments[0], arguments[1].get_elements());
}

}  // namespace

ExpressionPtr bind_current_labels(BinderState& state, ExpressionPtr value) {
  const TypeId type = value->type_id;
  if (!is_user_type(type) || has_row_elements(type)) return value;
  const std::optional<EnumDefinition> definition =
      state.context.catalog.find_enum(get_definition_id(type));
  if (!definition) return value;
  std::vector<Value> current_values;
  current_values.reserve(definition->labels.size());
  for (const EnumLabel& label : definition->labels)
    current_values.push_back(Value::from_string(label.value));
  return build_call(
      state, get_label_refresh_function(), type,
      {std::move(value), make_constant(Value::from_array(std::move(current_values)), kTextArray)});
}

const Function& get_label_refresh_function() {
  static const Function kFunction =
      make_internal_function("current label", {.name = "current_label",
                                               .parameter_types = {kAnyElement, kTextArray},
                                               .result_type = kAnyElement,
                                               .evaluate = refresh_labels});
  return kFunction;
}

}  // namespace holdfast::sql

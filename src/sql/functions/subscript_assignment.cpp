#include "common/fiber.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/ascii.h"
#include "sql/types/json.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

Value assign_array_element(const Value& array, const Value& element, const Value& subscript) {
  if (subscript.is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed,
                    "array subscript in assignment must not be null");
  const Arguments old_elements = array.is_null() ? Arguments() : array.get_elements();
  std::vector<Value> elements(old_elements.begin(), old_elements.end());
  const std::int64_t number = subscript.get_integer();
  if (number < 0 || (elements.empty() && number > 1))
    throw_unsupported("an array with a lower bound other than 0 or 1");
  const bool was_zero_based = !elements.empty() && array.is_zero_based();
  if (number == 0 && !was_zero_based) elements.emplace(elements.begin());
  const bool is_zero_based = was_zero_based || number == 0;
  const auto index = static_cast<std::size_t>(is_zero_based ? number : number - 1);
  check_value_size(index * sizeof(Value));
  elements.resize(std::max(elements.size(), index + 1));
  elements[index] = element;
  return Value::from_array(std::move(elements), is_zero_based);
}

// An empty `json` is absent. The result is not normalized.
std::string assign_json_path(std::string_view json, Arguments path, std::string_view value) {
  check_stack_depth();
  if (path.empty()) return std::string(value);
  if (path[0].is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed,
                    "jsonb subscript in assignment must not be null");
  const auto number = ascii::parse_number<int>(path[0].get_string());
  if (json.empty()) json = number ? "[]" : "{}";
  if (!is_json_container(json))
    throw_sql_error(sqlstate::kInvalidParameterValue, "cannot assign to a member of a scalar");
  std::vector<JsonMember> members;
  for (JsonIterator iterator(json); const auto member = iterator.read_next();)
    members.push_back(*member);
  std::string key;
  if (json[0] == '{') append_json_string(key, path[0].get_string());
  if (key.empty() && !number) throw_invalid_input(kInt4, path[0].get_string());
  const std::int64_t index =
      key.empty() ? *number + (*number < 0 ? std::ssize(members) : 0)
                  : std::ranges::find(members, key, &JsonMember::key) - members.begin();
  if (index < 0)
    throw_sql_error(sqlstate::kInvalidParameterValue, "jsonb subscript is out of range");
  const std::string child = assign_json_path(
      index < std::ssize(members) ? members[index].value : "", path.subspan(1), value);
  check_value_size(index * sizeof(JsonMember));
  members.resize(std::max(std::ssize(members), index + 1), {key, "null"});
  members[index].value = child;
  std::string output;
  JsonWriter writer(output, get_json_kind(json));
  for (const JsonMember& member : members) writer.append_member(member);
  writer.finish_container();
  return output;
}

Value assign_json_member(Arguments arguments, const CallContext& /*context*/) {
  return Value::from_string(normalize_jsonb(assign_json_path(
      arguments[0].is_null() ? "" : arguments[0].get_string(), arguments.subspan(2),
      arguments[1].is_null() ? "null" : arguments[1].get_string())));
}

}  // namespace

// The arguments are the container, the new value and the subscripts.
void add_subscript_assignment(FunctionBuilder& builder) {
  builder
      .add_function("assign_subscript", {kAnyArray, kAnyElement, kInt4}, kAnyArray,
                    call_adapted<assign_array_element>)
      .is_strict = false;
  builder.add_variadic_function("assign_subscript", {kJsonb, kJsonb, kText}, kJsonb,
                                assign_json_member, Volatility::kImmutable);
}

}  // namespace holdfast::sql

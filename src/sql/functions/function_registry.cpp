#include "sql/functions/function_registry.h"

#include <algorithm>
#include <array>

#include "common/check.h"
#include "sql/catalog/user_types.h"
#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/unimplemented_functions.h"
#include "sql/functions/value_conversion.h"
#include "sql/types/range.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

bool is_string_type(TypeId type) { return get_type_info(type).category == TypeCategory::kString; }

Value cast_to_user_type(Arguments arguments, const CallContext& context) {
  return parse_user_type_input(context.result_type, arguments[0].get_string(), InputFormat::kText,
                               *context.execution);
}

Value cast_to_oid_alias_array(Arguments arguments, const CallContext& context) {
  constexpr TypeId kNamesType = kTextArray;
  const Value names = parse_text_value(kNamesType, arguments[0].get_string(), {});
  return cast_array_elements({&names, 1},
                             {{&kNamesType, 1}, context.result_type, context.execution});
}

// A cast that reads its source and target type from the CallContext.
struct GenericCast {
  GenericCast(std::string_view unique_name, ScalarFunction evaluate)
      : immutable_function(make_internal_function(unique_name, {"cast", {kAny}, kAny, evaluate})),
        stable_function(
            make_internal_function(fmt::format("stable {}", unique_name),
                                   {"cast", {kAny}, kAny, evaluate, Volatility::kStable})) {}

  [[nodiscard]] Cast make_cast(bool is_stable) const {
    return {is_stable ? &stable_function : &immutable_function};
  }

  Function immutable_function;
  Function stable_function;
};

struct GenericCasts {
  GenericCast via_text{"cast via text", cast_via_text};
  GenericCast of_array_elements{"cast of array elements", cast_array_elements};
  GenericCast to_user_type{"cast to user type", cast_to_user_type};
  GenericCast to_row_type{"cast to row type", cast_record};
  GenericCast to_oid_alias_array{"cast to OID alias array", cast_to_oid_alias_array};
};

const GenericCasts& get_generic_casts() {
  static const GenericCasts kCasts;
  return kCasts;
}

Cast make_text_input_cast(TypeId target_type) {
  if (is_oid_alias_type(get_element_type(target_type)))
    return get_generic_casts().to_oid_alias_array.make_cast(/*is_stable=*/true);
  if (is_user_type(target_type))
    return get_generic_casts().to_user_type.make_cast(/*is_stable=*/true);
  TypeId scalar_type = is_array_type(target_type) ? get_element_type(target_type) : target_type;
  if (const RangeType* range_type = find_range_type(scalar_type)) scalar_type = range_type->subtype;
  return get_generic_casts().via_text.make_cast(get_type_info(scalar_type).category ==
                                                TypeCategory::kDateTime);
}

void add_overload(std::vector<Function>& overloads, Function function) {
  std::erase_if(overloads, [&](const Function& overload) {
    return overload.parameter_types == function.parameter_types;
  });
  overloads.push_back(std::move(function));
}

[[noreturn]] void throw_resolution_error(bool is_ambiguous, std::string message) {
  throw SqlException(
      {.sqlstate = is_ambiguous ? sqlstate::kAmbiguousFunction : sqlstate::kUndefinedFunction,
       .message = std::move(message),
       .hint =
           "Check the name and the argument types. You might need to add explicit type casts."});
}

// The best candidate for a common type, and any type that rules it out.
struct CommonTypeCandidate {
  TypeId type = kUnknown;
  std::optional<TypeId> mismatched_type;  // Of another category.
  std::optional<TypeId> uncastable_type;
};

CommonTypeCandidate select_common_type(const FunctionRegistry& registry,
                                       std::span<const TypeId> types) {
  const auto has_cast = [&](TypeId source_type, TypeId target_type) {
    return registry.find_cast(source_type, target_type, CastContext::kImplicit).has_value();
  };
  CommonTypeCandidate candidate;
  for (const TypeId type : types) {
    if (type == kUnknown || type == candidate.type) continue;
    const TypeInfo& info = get_type_info(candidate.type);
    if (candidate.type != kUnknown && info.category != get_type_info(type).category) {
      candidate.mismatched_type = type;
      return candidate;
    }
    if (!info.is_preferred && has_cast(candidate.type, type) && !has_cast(type, candidate.type)) {
      candidate.type = type;
    }
  }
  if (candidate.type == kUnknown) candidate.type = kText;
  for (const TypeId type : types) {
    if (!has_cast(type, candidate.type)) candidate.uncastable_type = type;
  }
  return candidate;
}

bool may_contain_object_id(TypeId type) {
  if (is_array_type(type)) type = get_element_type(type);
  return is_record_type(type) || is_oid_alias_type(type);
}

}  // namespace

FunctionRegistry::FunctionRegistry(const std::vector<FunctionTable>& extensions) {
  add_table(make_builtin_functions());
  for (const FunctionTable& table : extensions) add_table(table);
  // The addresses are final from here on.
  for (auto& [name, overloads] : functions_) {
    for (Function& function : overloads) assign_id(function, "function");
  }
  for (auto& [name, overloads] : operators_) {
    for (Function& function : overloads) assign_id(function, "operator");
  }
  for (auto& [types, entry] : casts_) {
    assign_id(entry.function, fmt::format("to {}", to_integer(types.second)));
  }
  const GenericCasts& casts = get_generic_casts();
  for (const GenericCast* cast : {&casts.via_text, &casts.of_array_elements, &casts.to_user_type,
                                  &casts.to_row_type, &casts.to_oid_alias_array}) {
    index_function(cast->immutable_function);
    index_function(cast->stable_function);
  }
  index_function(get_type_modifier_function());
}

// The text of the signature is part of the data format.
void FunctionRegistry::assign_id(Function& function, std::string_view qualifier) {
  std::string signature = fmt::format("{} {}", qualifier, function.name);
  for (const TypeId type : function.parameter_types) {
    signature += fmt::format(" {}", to_integer(type));
  }
  function.id = make_function_id(signature);
  index_function(function);
  if (!function.ascii_variant) return;
  const auto variant = std::make_shared<Function>(*function.ascii_variant);
  assign_id(*variant, fmt::format("ASCII {}", qualifier));
  function.ascii_variant = variant;
}

void FunctionRegistry::index_function(const Function& function) {
  const bool is_unique_id = functions_by_id_.emplace(function.id, &function).second;
  HOLDFAST_CHECK(is_unique_id);
}

const Function* FunctionRegistry::find_function(FunctionId id) const {
  const auto entry = functions_by_id_.find(id);
  return entry == functions_by_id_.end() ? nullptr : entry->second;
}

std::vector<const Function*> FunctionRegistry::list_functions() const {
  std::vector<const Function*> functions;
  functions.reserve(functions_by_id_.size());
  for (const auto& [id, function] : functions_by_id_) functions.push_back(function);
  return functions;
}

std::vector<std::string_view> FunctionRegistry::list_function_names() const {
  std::vector<std::string_view> names;
  names.reserve(functions_.size());
  for (const auto& [name, overloads] : functions_) names.push_back(name);
  return names;
}

void FunctionRegistry::add_table(const FunctionTable& table) {
  for (const Function& function : table.functions)
    add_overload(functions_[function.name], function);
  for (const Function& function : table.operators)
    add_overload(operators_[function.name], function);
  for (const Function* function : table.internal_functions) index_function(*function);
  for (const CastDefinition& cast : table.casts) {
    casts_[{cast.source_type, cast.target_type}] = {
        cast.context,
        {"cast", {cast.source_type}, cast.target_type, cast.evaluate, cast.volatility}};
  }
}

std::span<const Function> FunctionRegistry::find_functions(std::string_view name) const {
  const auto entry = functions_.find(name);
  return entry == functions_.end() ? std::span<const Function>() : entry->second;
}

ResolvedCall FunctionRegistry::resolve_function(std::string_view name,
                                                std::span<const TypeId> argument_types) const {
  std::vector<ResolvedCall> calls = select_overloads(*this, find_functions(name), argument_types);
  if (calls.size() == 1) return std::move(calls.front());
  std::string type_names;
  for (const TypeId type : argument_types) {
    type_names.append(type_names.empty() ? "" : ", ").append(format_type_name(type));
  }
  if (calls.empty() && is_unimplemented_call(*this, name, argument_types)) {
    throw_unsupported(fmt::format("function {}({})", name, type_names));
  }
  throw_resolution_error(!calls.empty(),
                         fmt::format("function {}({}) {}", name, type_names,
                                     calls.empty() ? "does not exist" : "is not unique"));
}

ResolvedCall FunctionRegistry::resolve_operator(std::string_view name, TypeId left_type,
                                                TypeId right_type) const {
  return resolve_operator_call(name, std::array{left_type, right_type});
}

ResolvedCall FunctionRegistry::resolve_prefix_operator(std::string_view name,
                                                       TypeId operand_type) const {
  return resolve_operator_call(name, std::array{operand_type});
}

ResolvedCall FunctionRegistry::resolve_operator_call(std::string_view name,
                                                     std::span<const TypeId> operand_types) const {
  const bool is_binary = operand_types.size() == 2;
  std::vector<ResolvedCall> calls;
  if (const auto entry = operators_.find(name); entry != operators_.end()) {
    if (is_binary && std::ranges::count(operand_types, kUnknown) == 1) {
      // An unknown operand first takes the type of the other one.
      const TypeId type = operand_types[operand_types[0] == kUnknown ? 1 : 0];
      for (const Function& function : entry->second) {
        if (std::ranges::count(function.parameter_types, type) == 2) {
          return {&function, function.parameter_types, function.result_type};
        }
      }
    }
    calls = select_overloads(*this, entry->second, operand_types);
  }
  // The polymorphic array comparisons also match json[].
  if (calls.size() == 1 && calls.front().function->comparison_kind != ComparisonKind::kNone &&
      !is_comparable_type(calls.front().argument_types.front())) {
    calls.clear();
  }
  if (calls.size() == 1) return std::move(calls.front());
  throw_resolution_error(
      !calls.empty(),
      fmt::format("operator {}: {}{} {}", calls.empty() ? "does not exist" : "is not unique",
                  is_binary ? format_type_name(operand_types.front()) + " " : "", name,
                  format_type_name(operand_types.back())));
}

const FunctionRegistry::CastEntry* FunctionRegistry::find_cast_entry(TypeId source_type,
                                                                     TypeId target_type) const {
  // The casts between text and a reg* type serve all string types.
  if (is_oid_alias_type(target_type) && (source_type == kUnknown || is_string_type(source_type))) {
    source_type = kText;
  } else if (is_oid_alias_type(source_type) && is_string_type(target_type)) {
    target_type = kText;
  }
  const auto entry = casts_.find({source_type, target_type});
  return entry == casts_.end() ? nullptr : &entry->second;
}

std::optional<Cast> FunctionRegistry::find_cast(TypeId source_type, TypeId target_type,
                                                CastContext context) const {
  if (source_type == target_type) return Cast{};
  if (const CastEntry* entry = find_cast_entry(source_type, target_type)) {
    if (context < entry->context && source_type != kUnknown) return std::nullopt;
    return Cast{entry->function.evaluate == nullptr ? nullptr : &entry->function};
  }
  if (source_type == kUnknown) return make_text_input_cast(target_type);
  if (is_row_type(source_type) && target_type == kRecord) return Cast{};
  if (source_type == kRecord && is_row_type(target_type))
    return get_generic_casts().to_row_type.make_cast(/*is_stable=*/true);
  if (is_array_type(source_type) && is_array_type(target_type)) {
    const TypeId source_element = get_element_type(source_type);
    const TypeId target_element = get_element_type(target_type);
    const auto cast = find_cast(source_element, target_element, context);
    if (!cast || is_vector_type(target_type)) return std::nullopt;
    if (cast->function == nullptr && !is_vector_type(source_type)) return Cast{};
    return get_generic_casts().of_array_elements.make_cast(
        cast->function != nullptr && cast->function->volatility != Volatility::kImmutable);
  }
  if (context >= CastContext::kAssignment && is_string_type(target_type)) {
    return get_generic_casts().via_text.make_cast(is_text_format_session_dependent(source_type) ||
                                                  is_user_type(source_type) ||
                                                  has_object_names(source_type));
  }
  if (context == CastContext::kExplicit && is_string_type(source_type)) {
    return make_text_input_cast(target_type);
  }
  return std::nullopt;
}

const Function& FunctionRegistry::get_type_modifier_function() {
  static const Function kFunction = make_internal_function(
      "apply_type_modifier", {"apply_type_modifier",
                              {kAnyElement, kInt4, kBool},
                              kAnyElement,
                              Implementation([](const Value& value, std::int64_t modifier,
                                                bool is_explicit_cast, const CallContext& context) {
                                return apply_type_modifier(context.result_type,
                                                           static_cast<TypeModifier>(modifier),
                                                           value, is_explicit_cast);
                              }).evaluate});
  return kFunction;
}

std::optional<TypeId> FunctionRegistry::find_common_type(std::span<const TypeId> types) const {
  const CommonTypeCandidate candidate = select_common_type(*this, types);
  if (candidate.mismatched_type || candidate.uncastable_type) return std::nullopt;
  return candidate.type;
}

TypeId FunctionRegistry::resolve_common_type(std::span<const TypeId> types,
                                             std::string_view construct) const {
  const CommonTypeCandidate candidate = select_common_type(*this, types);
  if (candidate.mismatched_type) {
    throw_formatted_error(sqlstate::kDatatypeMismatch, "{} types {} and {} cannot be matched",
                          construct, format_type_name(candidate.type),
                          format_type_name(*candidate.mismatched_type));
  }
  if (candidate.uncastable_type) {
    throw_formatted_error(sqlstate::kCannotCoerce, "{} could not convert type {} to {}", construct,
                          format_type_name(*candidate.uncastable_type),
                          format_type_name(candidate.type));
  }
  return candidate.type;
}

Value FunctionRegistry::parse_object_name(TypeId type, std::string_view text,
                                          ExecutionContext& execution) const {
  const Value name = Value::from_string(text);
  constexpr TypeId kNameType = kText;
  return find_cast(kNameType, type, CastContext::kExplicit)
      ->function->evaluate({&name, 1}, {{&kNameType, 1}, type, &execution});
}

void FunctionRegistry::append_output_text(std::string& output, TypeId type, const Value& value,
                                          ExecutionContext& execution) const {
  if (!may_contain_object_id(type))
    return append_text_value(output, type, value, execution.format_settings);
  const auto [named_type, named_value] = name_object_ids(type, value, execution);
  append_text_value(output, named_type, named_value, execution.format_settings);
}

std::pair<TypeId, Value> FunctionRegistry::name_object_ids(TypeId type, const Value& value,
                                                           ExecutionContext& execution) const {
  if (value.is_null() || !may_contain_object_id(type)) return {type, value};
  if (is_oid_alias_type(type)) {
    const CastEntry* entry = find_cast_entry(type, kText);
    if (entry == nullptr) return {type, value};
    return {kText, entry->function.evaluate({&value, 1}, {{&type, 1}, kText, &execution})};
  }
  const std::size_t count = value.get_elements().size();
  std::vector<TypeId> types(count);
  std::vector<Value> elements(count);
  for (std::size_t index = 0; index < count; ++index) {
    std::tie(types[index], elements[index]) = name_object_ids(
        is_record_type(type) ? value.get_field_types()[index] : get_element_type(type),
        value.get_elements()[index], execution);
  }
  if (is_record_type(type))
    return {type,
            Value::from_record(std::move(elements), std::move(types), value.get_field_names())};
  return {std::ranges::count(types, kText) > 0 ? kTextArray : type,
          Value::from_array(std::move(elements), value.is_zero_based())};
}

}  // namespace holdfast::sql

#include "sql/functions/overload_resolution.h"

#include <algorithm>

#include "sql/types/range.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

TypeId get_parameter_type(const Function& function, std::size_t index) {
  return function.parameter_types[std::min(index, function.parameter_types.size() - 1)];
}

// A polymorphic function with a text or JSON result prints its arguments. Only a cast can find the
// name of a reg* value, so the function receives it as text.
TypeId get_printable_type(const Function& function, TypeId type) {
  const TypeId result_type = function.result_type;
  if (result_type != kText && result_type != kJson && result_type != kJsonb) return type;
  if (is_oid_alias_type(get_element_type(type))) return kTextArray;
  return is_oid_alias_type(type) ? kText : type;
}

// The concrete types that a call's arguments give to polymorphic parameters.
struct TypeBindings {
  TypeId element_type = kUnknown;
  TypeId array_type = kUnknown;
  TypeId compatible_type = kUnknown;
  const RangeType* range_type = nullptr;

  [[nodiscard]] TypeId substitute_type(TypeId type) const {
    if (type == kAnyCompatible) return compatible_type;
    if (type == kAnyCompatibleArray) return get_array_type(compatible_type);
    const bool is_range = type == kAnyRange || type == kAnyMultirange;
    if (!is_range && type != kAnyElement && type != kAnyNonArray && type != kAnyEnum &&
        type != kAnyArray) {
      return type;
    }
    if (element_type == kUnknown || (is_range && range_type == nullptr)) {
      throw_sql_error(sqlstate::kDatatypeMismatch,
                      "could not determine polymorphic type because input has type unknown");
    }
    if (is_range) return type == kAnyRange ? range_type->range_type : range_type->multirange_type;
    if (type != kAnyArray) return element_type;
    return array_type == kUnknown ? get_array_type(element_type) : array_type;
  }
};

class OverloadSelector {
 public:
  OverloadSelector(const FunctionRegistry& registry, std::span<const TypeId> argument_types)
      : registry_(registry), argument_types_(argument_types) {}

  std::vector<ResolvedCall> select_calls(std::span<const Function> overloads) {
    for (const Function& function : overloads) {
      if (std::ranges::equal(function.parameter_types, argument_types_)) {
        return {instantiate_call(function)};
      }
    }
    for (const Function& function : overloads) {
      if (bind_types(function, argument_types_)) candidates_.push_back(&function);
    }
    keep_most_matches([](TypeId parameter, TypeId argument) { return parameter == argument; });
    keep_most_matches([](TypeId parameter, TypeId argument) {
      const TypeInfo& info = get_type_info(parameter);
      return parameter == argument ||
             (info.is_preferred && info.category == get_type_info(argument).category);
    });
    if (candidates_.size() > 1) filter_by_unknown_categories();
    if (candidates_.size() > 1) filter_by_known_type();
    if (candidates_.size() != 1) return std::vector<ResolvedCall>(candidates_.size());
    return {instantiate_call(*candidates_.front())};
  }

 private:
  // Returns nothing unless `function` accepts `types` with implicit casts.
  [[nodiscard]] std::optional<TypeBindings> bind_types(const Function& function,
                                                       std::span<const TypeId> types) const {
    const std::size_t parameter_count = function.parameter_types.size();
    if (function.is_variadic ? types.size() < parameter_count : types.size() != parameter_count) {
      return std::nullopt;
    }
    TypeBindings bindings;
    const auto bind_type = [](TypeId& binding, TypeId type) {
      return std::exchange(binding, binding == kUnknown ? type : binding) == kUnknown ||
             binding == type;
    };
    std::vector<TypeId> compatible_types;
    for (std::size_t index = 0; index < types.size(); ++index) {
      const TypeId parameter = get_parameter_type(function, index);
      const TypeId type = types[index];
      if (type == kUnknown || parameter == kAny) continue;
      bool is_accepted = true;
      if (parameter == kAnyElement || parameter == kAnyNonArray) {
        is_accepted = (parameter == kAnyElement || !is_array_type(type)) &&
                      bind_type(bindings.element_type, type);
      } else if (parameter == kAnyEnum) {
        is_accepted = is_enum_type(type) && bind_type(bindings.element_type, type);
      } else if (parameter == kAnyArray) {
        is_accepted = is_array_type(type) && bind_type(bindings.array_type, type) &&
                      bind_type(bindings.element_type, get_element_type(type));
      } else if (parameter == kAnyRange || parameter == kAnyMultirange) {
        const RangeType* range = bindings.range_type = find_range_type(type);
        is_accepted = range != nullptr && (parameter == kAnyRange) == (type == range->range_type) &&
                      bind_type(bindings.element_type, range->subtype);
      } else if (parameter == kAnyCompatible) {
        compatible_types.push_back(type);
      } else if (parameter == kAnyCompatibleArray) {
        is_accepted = is_array_type(type);
        compatible_types.push_back(get_element_type(type));
      } else {
        is_accepted = registry_.find_cast(type, parameter, CastContext::kImplicit).has_value();
      }
      if (!is_accepted) return std::nullopt;
    }
    const auto compatible_type = registry_.find_common_type(compatible_types);
    if (!compatible_type) return std::nullopt;
    bindings.compatible_type = *compatible_type;
    return bindings;
  }

  [[nodiscard]] ResolvedCall instantiate_call(const Function& function) const {
    const TypeBindings bindings = bind_types(function, argument_types_).value();
    ResolvedCall call{.function = &function};
    for (std::size_t index = 0; index < argument_types_.size(); ++index) {
      TypeId type = get_parameter_type(function, index);
      if (type == kAny) type = argument_types_[index] == kUnknown ? kText : argument_types_[index];
      type = bindings.substitute_type(type);
      const bool is_polymorphic = type != get_parameter_type(function, index);
      call.argument_types.push_back(is_polymorphic ? get_printable_type(function, type) : type);
    }
    call.result_type = bindings.substitute_type(function.result_type);
    return call;
  }

  // Keeps the candidates with the most known arguments that satisfy `is_match`.
  void keep_most_matches(bool (*is_match)(TypeId parameter, TypeId argument)) {
    const auto count_matches = [&](const Function* function) {
      int match_count = 0;
      for (std::size_t index = 0; index < argument_types_.size(); ++index) {
        const TypeId type = argument_types_[index];
        if (type != kUnknown && is_match(get_parameter_type(*function, index), type)) ++match_count;
      }
      return match_count;
    };
    if (candidates_.size() < 2) return;
    const int max_count = count_matches(std::ranges::max(candidates_, {}, count_matches));
    std::erase_if(candidates_,
                  [&](const Function* function) { return count_matches(function) < max_count; });
  }

  // For each unknown argument, prefers the string category or else the only category, and within
  // it the preferred type.
  void filter_by_unknown_categories() {
    std::vector<const Function*> remaining = candidates_;
    for (std::size_t index = 0; index < argument_types_.size(); ++index) {
      if (argument_types_[index] != kUnknown) continue;
      const auto get_info = [&](const Function* function) -> const TypeInfo& {
        return get_type_info(get_parameter_type(*function, index));
      };
      const auto count_category = [&](TypeCategory category) {
        return std::ranges::count_if(candidates_, [&](const Function* function) {
          return get_info(function).category == category;
        });
      };
      TypeCategory category = TypeCategory::kString;
      if (count_category(category) == 0) {
        category = get_info(candidates_.front()).category;
        if (count_category(category) < std::ssize(candidates_)) return;
      }
      const bool has_preferred = std::ranges::any_of(candidates_, [&](const Function* function) {
        return get_info(function).category == category && get_info(function).is_preferred;
      });
      std::erase_if(remaining, [&](const Function* function) {
        return get_info(function).category != category ||
               (has_preferred && !get_info(function).is_preferred);
      });
    }
    if (!remaining.empty()) candidates_ = std::move(remaining);
  }

  // If all known arguments have one type, assumes that the unknown ones have it too.
  void filter_by_known_type() {
    TypeId known_type = kUnknown;
    for (const TypeId type : argument_types_) {
      if (type == kUnknown) continue;
      if (known_type != kUnknown && type != known_type) return;
      known_type = type;
    }
    const std::vector<TypeId> types(argument_types_.size(), known_type);
    std::vector<const Function*> remaining = candidates_;
    std::erase_if(remaining,
                  [&](const Function* function) { return !bind_types(*function, types); });
    if (remaining.size() == 1) candidates_ = std::move(remaining);
  }

  const FunctionRegistry& registry_;
  std::span<const TypeId> argument_types_;
  std::vector<const Function*> candidates_;
};

}  // namespace

std::vector<ResolvedCall> select_overloads(const FunctionRegistry& registry,
                                           std::span<const Function> overloads,
                                           std::span<const TypeId> argument_types) {
  return OverloadSelector(registry, argument_types).select_calls(overloads);
}

}  // namespace holdfast::sql

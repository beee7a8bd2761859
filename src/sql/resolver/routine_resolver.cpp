#include "sql/resolver/routine_resolver.h"

#include <fmt/format.h>

#include "sql/catalog/extensions.h"
#include "sql/catalog/routines.h"
#include "sql/functions/overload_resolution.h"
#include "sql/parser/error_location.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/polymorphic_domains.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/variable_source.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// A routine that accepts the number and the names of a call's arguments.
struct Candidate {
  RoutinePtr routine;
  // Both are parallel to the arguments.
  std::vector<std::uint32_t> parameter_indexes;
  std::vector<TypeId> parameter_types;
  bool packs_arguments = false;  // The last ones are the elements of a VARIADIC parameter.
};

TypeId get_variadic_element_type(TypeId type) {
  if (type == TypeId::kAnyArray) return TypeId::kAnyElement;
  if (type == TypeId::kAnyCompatibleArray) return TypeId::kAnyCompatible;
  return is_array_type(type) ? get_element_type(type) : type;
}

std::optional<Candidate> match_arguments(const RoutinePtr& routine, const ast::FunctionCall& node,
                                         std::size_t argument_count) {
  const std::size_t positional_count = argument_count - node.argument_names.size();
  Candidate candidate{routine, std::vector<std::uint32_t>(argument_count),
                      std::vector<TypeId>(argument_count)};
  std::size_t matched_count = 0;
  for (std::uint32_t index = 0; index < routine->parameters.size(); ++index) {
    const RoutineParameter& parameter = routine->parameters[index];
    if (!is_input_mode(parameter.mode) && routine->kind != RoutineKind::kProcedure) continue;
    const auto match_argument = [&](std::size_t argument_index, TypeId type) {
      candidate.parameter_indexes[argument_index] = index;
      candidate.parameter_types[argument_index] = type;
      ++matched_count;
    };
    const auto name = std::ranges::find(node.argument_names, parameter.name);
    if (matched_count < positional_count) {
      candidate.packs_arguments = parameter.mode == ParameterMode::kVariadic && !node.is_variadic;
      if (!candidate.packs_arguments) match_argument(matched_count, parameter.type_id);
      while (candidate.packs_arguments && matched_count < positional_count)
        match_argument(matched_count, get_variadic_element_type(parameter.type_id));
    } else if (name != node.argument_names.end()) {
      match_argument(positional_count + (name - node.argument_names.begin()), parameter.type_id);
    } else if (parameter.default_expression.is_empty()) {
      return std::nullopt;
    }
  }
  return matched_count == argument_count ? std::optional(std::move(candidate)) : std::nullopt;
}

[[noreturn]] void throw_call_error(SqlState state, std::string_view problem,
                                   const ast::FunctionCall& node, const ResolvedList& arguments,
                                   ast::Location location) {
  std::string types;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (index > 0) types += ", ";
    if (const std::size_t rest = arguments.size() - index; rest <= node.argument_names.size())
      types += node.argument_names[node.argument_names.size() - rest] + " => ";
    types += format_type_name(arguments[index]->type.id);
  }
  throw_error_at(
      location, state,
      fmt::format("{} {}{}{}({}) {}", node.is_procedure ? "procedure" : "function", node.schema,
                  node.schema.empty() ? "" : ".", node.name, types, problem));
}

// Sets the parameter types of the result to those of the call.
std::optional<Candidate> select_candidate(const ResolverState& state,
                                          const std::vector<RoutinePtr>& routines,
                                          const ast::FunctionCall& node,
                                          const ResolvedList& arguments, ast::Location location) {
  std::vector<Candidate> candidates;
  for (const RoutinePtr& routine : routines) {
    if (auto candidate = match_arguments(routine, node, arguments.size()))
      candidates.push_back(std::move(*candidate));
  }
  std::vector<Function> overloads;
  for (const Candidate& candidate : candidates) {
    if (std::ranges::count(overloads, candidate.parameter_types, &Function::parameter_types) == 0)
      overloads.push_back({node.name, candidate.parameter_types, TypeId::kVoid});
  }
  const std::vector<ResolvedCall> calls =
      select_overloads(state.context.functions, overloads, get_types(arguments));
  if (calls.empty()) return std::nullopt;
  if (calls.size() == 1) {
    // Among equal ones, the first schema of the search path wins, and then one without VARIADIC.
    std::erase_if(candidates, [&](const Candidate& other) {
      return other.parameter_types != calls[0].function->parameter_types;
    });
    std::erase_if(candidates, [schema = candidates[0].routine->schema](const Candidate& other) {
      return other.routine->schema != schema;
    });
    if (!std::ranges::all_of(candidates, &Candidate::packs_arguments))
      std::erase_if(candidates, std::mem_fn(&Candidate::packs_arguments));
  }
  if (candidates.size() > 1)
    throw_call_error(sqlstate::kAmbiguousFunction, "is not unique", node, arguments, location);
  candidates[0].parameter_types = calls[0].argument_types;
  return std::move(candidates[0]);
}

void report_call_targets(const Candidate& candidate, const ast::FunctionCall& node,
                         VariableSource& variables) {
  ast::ExpressionList targets;
  for (std::uint32_t index = 0; index < candidate.routine->parameters.size(); ++index) {
    if (!is_output_mode(candidate.routine->parameters[index].mode)) continue;
    const auto match = std::ranges::find(candidate.parameter_indexes, index);
    targets.push_back(match == candidate.parameter_indexes.end()
                          ? nullptr
                          : node.arguments[match - candidate.parameter_indexes.begin()]);
  }
  variables.set_call_targets(targets);
}

ResolvedPtr make_variadic_call(ResolverState& state, std::string_view name, ResolvedList arguments,
                               ast::Location location) {
  ResolvedPtr array = arguments.back();
  if (array->type.id == TypeId::kUnknown && name.find("_extract_path") != std::string_view::npos)
    array = coerce_implicitly(state, array, TypeId::kTextArray);
  if (!is_array_type(array->type.id))
    throw_error_at(location, sqlstate::kDatatypeMismatch, "VARIADIC argument must be an array");
  arguments.back() =
      make_resolved(resolved::Constant{}, make_value_type({get_element_type(array->type.id)}));
  ResolvedCall call = select_function(state, name, arguments, location);
  if (!call.function->is_variadic || call.function->evaluate == nullptr)
    throw_unsupported("a VARIADIC argument of this built-in function");
  arguments.back() = array;
  call.argument_types.back() = get_array_type(call.argument_types.back());
  return make_call(state, call, resolved::CallSyntax::kVariadic, std::move(arguments), location);
}

// See resolved::RoutineCall::input_domain_ids.
std::vector<ObjectId> deduce_input_domains(const Candidate& candidate,
                                           const ResolvedList& arguments) {
  std::vector<TypeId> declared_types;
  for (const std::uint32_t index : candidate.parameter_indexes) {
    const RoutineParameter& parameter = candidate.routine->parameters[index];
    const bool is_packed = candidate.packs_arguments && parameter.mode == ParameterMode::kVariadic;
    declared_types.push_back(is_packed ? get_variadic_element_type(parameter.type_id)
                                       : parameter.type_id);
  }
  std::vector<ObjectId> domain_ids;
  for (const TypeId type : candidate.routine->list_input_types())
    domain_ids.push_back(deduce_domain(type, declared_types, arguments));
  if (std::ranges::count(domain_ids, kNoObject) == std::ssize(domain_ids)) domain_ids.clear();
  return domain_ids;
}

ResolvedPtr make_routine_call(ResolverState& state, Candidate candidate, ResolvedList arguments,
                              ast::Location location) {
  const RoutineDefinition& routine = *candidate.routine;
  std::vector<std::uint32_t>& indexes = candidate.parameter_indexes;
  const std::vector<ObjectId> domain_ids = deduce_input_domains(candidate, arguments);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const RoutineParameter& parameter = routine.parameters[indexes[index]];
    ObjectId domain_id = kNoObject;
    if (parameter.mode != ParameterMode::kVariadic) {
      domain_id = get_parameter_domain(parameter, routine, domain_ids);
    } else if (candidate.packs_arguments) {
      domain_id = instantiate_element_domain(parameter.type_id, routine, domain_ids);
    }
    ResolvedPtr& argument = arguments[index];
    argument = coerce_to_parameter(state, argument, candidate.parameter_types[index], domain_id);
    // list_routine_inputs() adds the cast to a declared domain.
    if (domain_id != parameter.domain_id && domain_id != kNoObject &&
        domain_id != argument->type.domain_id)
      argument = make_domain_cast(argument, domain_id, argument->location);
  }
  if (candidate.packs_arguments) {
    const auto first = arguments.end() - std::ranges::count(indexes, indexes.back());
    *first = make_resolved(resolved::ArrayConstructor{},
                           {get_array_type(candidate.parameter_types.back())},
                           {first, arguments.end()}, location);
    arguments.erase(first + 1, arguments.end());
    indexes.resize(arguments.size());
  }
  const resolved::RoutineCall node{routine.id, routine.returns_set, std::move(indexes),
                                   routine.kind == RoutineKind::kOperator
                                       ? resolved::CallSyntax::kOperator
                                       : resolved::CallSyntax::kFunction,
                                   domain_ids};
  const std::vector<TypeId> input_types = get_types(list_routine_inputs(routine, node, arguments));
  const ValueType type =
      routine.result_type == TypeId::kRecord && routine.has_output_parameter()
          ? make_record_type({.fields = list_output_fields(routine, input_types, domain_ids)})
          : make_value_type({.type_id = instantiate_type(routine.result_type, routine, input_types),
                             .domain_id = get_result_domain(routine, domain_ids),
                             .element_domain_id = instantiate_element_domain(routine.result_type,
                                                                             routine, domain_ids)});
  return make_resolved(node, type, std::move(arguments), location);
}

bool is_domain_operator(const RoutinePtr& routine) {
  return routine->kind == RoutineKind::kOperator &&
         std::ranges::any_of(routine->parameters, [](const RoutineParameter& parameter) {
           return parameter.domain_id != kNoObject;
         });
}

}  // namespace

bool is_declared_aggregate(const ResolvedExpression& call, CatalogReader& catalog) {
  const auto* node = call.find_node<resolved::RoutineCall>();
  return node != nullptr && get_called_routine(*node, catalog)->kind == RoutineKind::kAggregate;
}

RoutinePtr find_declared_operator(const ResolverState& state, const ast::RelationName& name,
                                  std::span<const TypeId> types) {
  if (state.is_released_text()) return nullptr;
  std::vector<RoutinePtr> operators = find_routines(name.schema, name.name, state.context.catalog);
  std::erase_if(operators,
                [](const RoutinePtr& routine) { return routine->kind != RoutineKind::kOperator; });
  if (operators.empty()) return nullptr;
  const FunctionRegistry& registry = state.context.functions;
  std::optional<ResolvedCall> builtin;
  try {
    builtin = types.size() == 1 ? registry.resolve_prefix_operator(name.name, types[0])
                                : registry.resolve_operator(name.name, types[0], types[1]);
  } catch (const SqlException& exception) {
    // Class 42: no single built-in operator accepts `types`.
    if (!exception.get_error().sqlstate.code.starts_with("42")) throw;
  }
  if (builtin && name.schema.empty()) {
    // Without an exact match, an operator on a domain loses to a built-in one.
    std::erase_if(operators, is_domain_operator);
    const std::vector<std::string> schemas = state.context.catalog.list_searched_schemas();
    // Of two operators with the same operand types, that of the earlier schema hides the other.
    std::erase_if(operators, [&](const RoutinePtr& routine) {
      return routine->list_input_types() == builtin->function->parameter_types &&
             std::ranges::find(schemas, kCatalogSchema) <
                 std::ranges::find(schemas, routine->schema);
    });
  }
  std::vector<Function> overloads;
  overloads.reserve(operators.size() + 1);
  for (const RoutinePtr& routine : operators)
    overloads.push_back({name.name, routine->list_input_types(), TypeId::kVoid});
  if (builtin && name.schema.empty()) overloads.push_back(*builtin->function);
  // An untyped operand first gets the type of the other one.
  std::vector<TypeId> exact_types(types.begin(), types.end());
  std::ranges::replace(exact_types, TypeId::kUnknown,
                       types.front() == TypeId::kUnknown ? types.back() : types.front());
  if (std::ranges::count(overloads, exact_types, &Function::parameter_types) > 0)
    types = exact_types;
  const std::vector<ResolvedCall> calls = select_overloads(registry, overloads, types);
  const auto index = calls.size() == 1
                         ? static_cast<std::size_t>(calls[0].function - overloads.data())
                         : operators.size();
  return index < operators.size() ? operators[index] : nullptr;
}

RoutinePtr find_domain_operator(const ResolverState& state, const ast::RelationName& name,
                                const ResolvedList& operands) {
  const auto has_domain = [](const ResolvedPtr& operand) {
    return operand->type.domain_id != kNoObject;
  };
  if (state.is_released_text() || std::ranges::none_of(operands, has_domain)) return nullptr;
  std::vector<TypeId> types;
  for (const ResolvedPtr& operand : operands)
    types.push_back(get_declared_type(operand->type.id, operand->type.domain_id));
  // An untyped operand gets the type of the other one.
  std::ranges::replace(types, TypeId::kUnknown,
                       TypeId{types.front() == TypeId::kUnknown ? types.back() : types.front()});
  for (const RoutinePtr& routine : find_routines(name.schema, name.name, state.context.catalog)) {
    if (is_domain_operator(routine) &&
        std::ranges::equal(routine->parameters, types, {}, &RoutineParameter::get_declared_type))
      return routine;
  }
  return nullptr;
}

void reject_domain_operator(const ResolverState& state, std::string_view name,
                            const ResolvedList& operands, ast::Location location) {
  if (!find_domain_operator(state, {.name = std::string(name)}, operands)) return;
  throw_error_at(
      location, sqlstate::kFeatureNotSupported,
      fmt::format("the user-defined operator {} is not supported in this construct", name));
}

ResolvedPtr try_call_declared_operator(ResolverState& state, const ast::OperatorCall& node,
                                       const ResolvedList& operands, ast::Location location) {
  state.context.catalog.check_schema_usage(node.schema);
  RoutinePtr routine = find_domain_operator(state, {node.schema, node.name}, operands);
  if (!routine)
    routine = find_declared_operator(state, {node.schema, node.name}, get_types(operands));
  if (!routine) return nullptr;
  return make_routine_call(
      state, select_candidate(state, {routine}, {.name = node.name}, operands, location).value(),
      operands, location);
}

ResolvedPtr try_compare_by_domain_operator(ResolverState& state, std::string_view name,
                                           const ResolvedList& operands, ast::Location location) {
  const RoutinePtr routine = find_domain_operator(state, {.name = std::string(name)}, operands);
  if (!routine) return nullptr;
  if (routine->result_type != TypeId::kBool || routine->returns_set)
    reject_domain_operator(state, name, operands, location);
  return try_call_declared_operator(state, {.name = std::string(name)}, operands, location);
}

ResolvedPtr try_resolve_routine_call(NameScope& scope, const ast::FunctionCall& node,
                                     ast::Location location) {
  ResolverState& state = scope.state;
  if (state.is_released_text()) return nullptr;
  CatalogReader& catalog = state.context.catalog;
  catalog.check_schema_usage(node.schema);
  const std::vector<RoutinePtr> routines = find_routines(node.schema, node.name, catalog);
  const auto is_builtin = [](const RoutinePtr& routine) {
    return routine->language == RoutineLanguage::kInternal;
  };
  const std::span<const Function> overloads = state.context.functions.find_functions(node.name);
  const bool is_hidden = routines.empty() && !overloads.empty() && requires_extension(overloads[0]);
  if (node.may_be_builtin && !is_hidden && std::ranges::all_of(routines, is_builtin))
    return nullptr;
  catalog.check_schema_exists(node.schema);

  ResolvedList arguments = resolve_expressions(scope, node.arguments);
  // JDBC passes a parameter of type void for each result of a function.
  if (node.argument_names.empty() && !node.is_procedure) {
    std::erase_if(arguments, [](const ResolvedPtr& argument) {
      return argument->has_node<resolved::Parameter>() && argument->type.id == TypeId::kVoid;
    });
  }
  std::optional<Candidate> candidate = select_candidate(state, routines, node, arguments, location);
  if (!candidate || is_builtin(candidate->routine)) {
    if (std::ranges::none_of(routines, is_builtin) || node.is_procedure)
      throw_call_error(candidate ? sqlstate::kWrongObjectType : sqlstate::kUndefinedFunction,
                       "does not exist", node, arguments, location);
    if (node.argument_names.empty() && !node.is_variadic) return nullptr;
    if (!node.argument_names.empty())
      throw_unsupported("a named argument of this built-in function");
    return make_variadic_call(state, node.name, std::move(arguments), location);
  }
  if ((candidate->routine->kind == RoutineKind::kProcedure) != node.is_procedure) {
    throw_call_error(sqlstate::kWrongObjectType,
                     node.is_procedure ? "is a function" : "is a procedure", node, arguments,
                     location);
  }
  if (candidate->routine->result_type == TypeId::kTrigger ||
      candidate->routine->result_type == TypeId::kEventTrigger)
    throw_error_at(location, sqlstate::kFeatureNotSupported,
                   "trigger functions can only be called as triggers");
  if (VariableSource* variables = state.context.execution.variables;
      variables != nullptr && node.is_procedure)
    report_call_targets(*candidate, node, *variables);
  return make_routine_call(state, std::move(*candidate), std::move(arguments), location);
}

}  // namespace holdfast::sql

#pragma once

#include <algorithm>
#include "sql/catalog/definitions.h"
#include "sql/functions/function.h"
#include "sql/routine_kinds.h"

namespace holdfast::sql {

struct RoutineParameter {
  std::string name;  // May be empty.
  TypeId type_id{};
  ParameterMode mode = ParameterMode::kIn;
  StoredExpression default_expression;  // May be empty.
  ObjectId domain_id = kNoObject;       // If set, `type_id` is the base type of this domain.

  [[nodiscard]] TypeId get_declared_type() const {
    return sql::get_declared_type(type_id, domain_id);
  }
};

// A function or a procedure. routines.h also presents the built-in functions in this form.
struct RoutineDefinition {
  ObjectId id{};  // Also its FunctionId.
  std::string schema;
  std::string name;
  RoutineKind kind = RoutineKind::kFunction;
  RoutineLanguage language = RoutineLanguage::kInternal;
  std::vector<RoutineParameter> parameters;
  // With several output parameters, or any of a procedure, it is `record`.
  TypeId result_type{};
  ObjectId result_domain_id = kNoObject;
  bool returns_set = false;
  Volatility volatility = Volatility::kVolatile;
  bool is_strict = false;
  bool is_security_definer = false;
  std::vector<std::pair<std::string, std::string>> settings;  // The SET clauses: name and value.
  std::string body;
  // These four have no effect, and are kept for dumps. An empty number stands for the default.
  bool is_leakproof = false;
  ParallelSafety parallel_safety = ParallelSafety::kUnsafe;
  std::string cost;
  std::string row_estimate;
  // Without it, only a role with a grant in RoleDefinition::privileges may call the routine.
  bool is_executable_by_public = true;
  std::string comment;
  // BEGIN ATOMIC or RETURN, which replace `body`. Parameter N is input parameter N.
  std::vector<StoredQuery> stored_body;
  BodyForm body_form = BodyForm::kString;
  // The function of an operator or a cast, or the transition function of an aggregate. A cast
  // without one converts through text.
  ObjectId function_id = kNoObject;
  CastContext cast_context = CastContext::kExplicit;
  // These three are for an aggregate.
  ObjectId final_function_id = kNoObject;
  TypeId state_type{};
  std::optional<std::string> initial_state;

  [[nodiscard]] TypeId get_declared_result_type() const {
    return get_declared_type(result_type, result_domain_id);
  }
  [[nodiscard]] bool has_output_parameter() const {
    return std::ranges::any_of(parameters, is_output_mode, &RoutineParameter::mode);
  }

  // Returns the types that identify the routine among those of its name.
  [[nodiscard]] std::vector<TypeId> list_input_types() const {
    std::vector<TypeId> types;
    for (const RoutineParameter& parameter : parameters) {
      if (is_input_mode(parameter.mode)) types.push_back(parameter.type_id);
    }
    return types;
  }
};
using RoutinePtr = std::shared_ptr<const RoutineDefinition>;

}  // namespace holdfast::sql

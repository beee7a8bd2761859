#pragma once

#include <memory>
#include <set>
#include <vector>

#include "sql/binder/bound_query.h"
#include "sql/parser/error_location.h"
#include "sql/resolver/binding_context.h"
#include "sql/resolver/statement_size.h"

namespace holdfast::sql {

// A literal that the caller wants bound as a parameter.
struct LiteralParameter {
  ast::Location location = ast::kNoLocation;
  bool is_constant = false;               // It must stay constant.
  std::shared_ptr<LiteralUsage> usage;    // Null until it is bound as a parameter.
  TypeId type_id = TypeId::kUnspecified;  // kUnspecified until it is bound as a parameter.
};

// What all scopes of one statement share.
struct BinderState {
  const BindingContext& context;
  std::vector<TypeId> parameter_types;
  std::vector<LiteralParameter> literals;  // By ascending location.
  BoundStatement statement;
  StatementSize size{context.execution};
  std::size_t volatile_call_count = 0;
  bool has_regclass_constant = false;  // The statement does not lock the relation that it names.
  // A literal that is not a parameter depends on a setting, the clock or the rules of a time zone.
  bool has_session_dependent_literal = false;
  std::set<ObjectId> primary_key_table_ids;     // See TreeDependencies.
  bool is_in_view = false;                      // The relations need no privilege.
  std::vector<ObjectId> open_view_ids;          // The views whose queries are being lowered.
  std::vector<ObjectId> open_policy_table_ids;  // The tables whose policies are.
  bool expands_views = true;                    // False if the query is only being validated.
  bool reads_rows = true;  // False if the query is only being defined or described.
  // For an index or a partition key: a float's cast to text ignores extra_float_digits, and
  // AT TIME ZONE ignores the abbreviations of the session's zone.
  bool ignores_session_settings = false;
  bool reads_session_abbreviations = false;  // An exception to that: see IndexDefinition.
  // For a conflict target: a literal that depends on the session's settings becomes a constant.
  bool folds_session_literals = false;
  // For the predicate of a conflict target: a parameter becomes one of `parameter_values`.
  bool folds_parameters = false;
  std::optional<std::span<const Value>> parameter_values;
  std::vector<std::uint32_t> folded_parameter_indexes;
  BoundCte* open_cte = nullptr;  // The innermost WITH query that is being lowered.

  void check_interrupts() const { context.execution.access.check_interrupts(); }
};

// Notes that the query that is being lowered can run the WITH query `cte_index`. Only a WITH query
// that the statement can run needs privileges.
void require_cte_privileges(BinderState& state, std::uint32_t cte_index);

}  // namespace holdfast::sql

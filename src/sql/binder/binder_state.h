#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/binder/bound_query.h"
#include "sql/binder/table_expressions.h"

namespace holdfast::sql {

// A literal that the caller wants bound as a parameter.
struct LiteralParameter {
  ast::Location location = ast::kNoLocation;
  bool is_constant = false;               // An earlier pass found that it must stay constant.
  std::shared_ptr<LiteralUsage> usage;    // Null until it is bound as a parameter.
  TypeId type_id = TypeId::kUnspecified;  // kUnspecified until it is resolved.
};

// The name of the first column of each bound subquery. For lookup only.
using SubqueryNames = std::map<const ast::Query*, std::string>;

class TextUpgrader;

// What all scopes of one statement share.
struct BinderState {
  const BindingContext& context;
  std::vector<TypeId> parameter_types;     // kUnknown until inferred.
  std::vector<LiteralParameter> literals;  // By ascending location.
  BoundStatement statement;
  std::size_t volatile_call_count = 0;
  std::size_t relation_count = 0;
  std::size_t expanded_column_count = 0;
  SubqueryNames subquery_names;
  bool has_regclass_constant = false;  // The statement does not lock the relation that it names.
  // Set once an expression can yield records with different field types (record_fields.h).
  std::optional<SqlError> record_key_error;
  bool is_in_view = false;  // Names are resolved without the search path, and need no privilege.
  std::vector<ObjectId> open_view_ids;  // The views whose queries are being bound.
  bool is_describing_view = false;      // The query will not run, so a cycle of views is no error.
  // For an index or a generated column: a float's cast to text ignores extra_float_digits.
  bool has_exact_float_text = false;
  // For a conflict target: a literal that depends on the session's settings becomes a constant.
  bool folds_session_literals = false;
  BoundCte* open_cte = nullptr;  // The innermost WITH query that is being bound.
  CastRecorder* cast_recorder = nullptr;
  TextUpgrader* text_upgrader = nullptr;  // Set while the text that a release stored is upgraded.
};

// Nested views can multiply the size of a statement, so the total is limited.
inline constexpr std::size_t kMaxRelationCount = 10'000;

// Counts one FROM item. Throws 54001 past kMaxRelationCount.
void count_relation(BinderState& state);
// Counts the columns of a `*` or a whole row. Throws 53200 past statement_memory_limit.
void count_expanded_columns(BinderState& state, std::size_t count);

// Notes that the query that is being bound can run the WITH query `cte_index`. Only a WITH query
// that the statement can run needs privileges.
void require_cte_privileges(BinderState& state, std::uint32_t cte_index);

[[noreturn]] void throw_error_at(ast::Location location, SqlState sqlstate, std::string message,
                                 std::string hint = {});

// Calls `function`, and gives `location` to an error that has no position.
template <typename Function>
auto call_with_location(ast::Location location, const Function& function) {
  try {
    return function();
  } catch (SqlException& exception) {
    if (exception.get_error().position == 0) exception.get_error().position = location + 1;
    throw;
  }
}

}  // namespace holdfast::sql

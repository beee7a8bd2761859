#include "sql/binder/function_rescans.h"

#include <algorithm>
#include <utility>

#include "sql/binder/expression_builder.h"

namespace holdfast::sql {
namespace {

BoundQueryPtr make_volatile_query(RelationPtr from, const ExpressionPtr& value) {
  return std::make_shared<BoundQuery>(BoundQuery{.from = std::move(from),
                                                 .outputs = {value},
                                                 .columns = {{.type_id = value->type_id}},
                                                 .is_volatile = true});
}

// Without `parameters`, the subquery runs only once.
ExpressionPtr make_scalar_subquery(BoundStatement& statement, BoundQueryPtr query,
                                   const Expression& value,
                                   const std::vector<SlotAssignment>& parameters = {}) {
  const auto index = static_cast<std::uint32_t>(statement.subqueries.size());
  statement.subqueries.push_back(
      {{.kind = SubqueryKind::kScalar, .is_correlated = !parameters.empty()},
       std::move(query),
       parameters});
  ExpressionList arguments;
  for (const SlotAssignment& parameter : parameters) arguments.push_back(parameter.value);
  return make_expression({.kind = ExpressionKind::kSubquery,
                          .type_id = value.type_id,
                          .index = index,
                          .arguments = std::move(arguments),
                          .subquery_class = index,
                          .volatility = Volatility::kVolatile});
}

// Returns `value`, an expression of `owner`, through a CTE that each run of `owner` computes once.
ExpressionPtr read_through_cte(Scope& scope, Scope& owner, const ExpressionPtr& value) {
  BoundStatement& statement = scope.state.statement;
  const auto cte = std::make_shared<BoundCte>(
      BoundCte{.index = static_cast<std::uint32_t>(statement.ctes.size()),
               .query = make_volatile_query(make_single_row_relation(), value),
               .dependency_slot = statement.allocate_slot(),
               .is_correlated = true,
               .reference_count = 1});
  statement.ctes.push_back(cte);
  owner.query->correlated_ctes.push_back(cte);

  const SlotAssignment dependency{
      statement.allocate_slot(),
      import_outer_value(scope, owner, make_slot(cte->dependency_slot, TypeId::kBool))};
  const Slot slot = statement.allocate_slot();
  const RelationPtr reader =
      make_relation(CteRelation{.scan = {.cte_index = cte->index, .slots = {slot}},
                                .dependency = make_slot(dependency.slot, TypeId::kBool)});
  return make_scalar_subquery(statement, make_volatile_query(reader, make_slot_like(slot, *value)),
                              *value, {dependency});
}

// Returns the query of the outermost expression subquery around `scope` whose parameters are all
// that `values` read, or nullptr. Rewrites `values` for that query.
Scope* find_outermost_importer(Scope& scope, ExpressionList& values) {
  Scope* importer = nullptr;
  ExpressionList outer_values = values;
  for (Scope* level = &scope; level->parent != nullptr; level = level->parent) {
    if (level->parent->subquery == nullptr) continue;
    SlotSubstitution parameters;
    for (const SlotAssignment& parameter : level->parent->subquery->parameters) {
      parameters[parameter.slot] = parameter.value;
    }
    SlotSet slots;
    for (const ExpressionPtr& value : outer_values) collect_slots(*value, slots);
    if (level->query == nullptr ||
        !std::ranges::all_of(slots, [&](Slot slot) { return parameters.contains(slot); })) {
      break;
    }
    importer = level;
    values = outer_values;
    for (ExpressionPtr& value : outer_values) value = substitute_slots(value, parameters);
  }
  return importer;
}

}  // namespace

ExpressionList keep_volatile_arguments(Scope& scope, ExpressionList arguments) {
  if (std::ranges::none_of(arguments, &Expression::is_volatile)) return arguments;
  SlotSet read_slots;
  for (const ExpressionPtr& argument : arguments) collect_slots(*argument, read_slots);
  ExpressionList values = arguments;
  Scope* owner = read_slots.empty() ? nullptr : find_outermost_importer(scope, values);
  if (!read_slots.empty() && owner == nullptr) return arguments;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const ExpressionPtr& value = values[index];
    if (!arguments[index]->is_volatile()) continue;
    arguments[index] =
        owner != nullptr
            ? read_through_cte(scope, *owner, value)
            : make_scalar_subquery(scope.state.statement,
                                   make_volatile_query(make_single_row_relation(), value), *value);
  }
  return arguments;
}

}  // namespace holdfast::sql

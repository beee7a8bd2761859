#include "sql/binder/query_lowering.h"

#include <utility>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/binder/locking_lowering.h"
#include "sql/binder/select_lowering.h"
#include "sql/binder/write_lowering.h"
#include "sql/resolved/used_columns.h"

namespace holdfast::sql {
namespace {

void lower_cte(Scope& scope, const resolved::CommonTableExpression& source) {
  BinderState& state = scope.state;
  BoundStatement& statement = state.statement;
  state.size.count_relation(statement.slots.size());
  const auto cte = std::make_shared<BoundCte>(
      BoundCte{.index = static_cast<std::uint32_t>(statement.ctes.size()),
               .name = source.name,
               .dependency_slot = statement.allocate_slot()});
  statement.ctes.push_back(cte);
  scope.ctes.push_back({cte});
  {
    const ScopedAssignment privilege_guard(statement.required_privileges, {});
    const ScopedAssignment cte_guard(state.open_cte, cte.get());
    cte->query = lower_query(scope, *source.query);
    cte->required_privileges = std::move(statement.required_privileges);
  }
  if (cte->query->has_write()) return require_cte_privileges(state, cte->index);
  const bool is_recursive = scope.ctes.back().has_recursive_reference;
  if (is_recursive) std::get<SetRelation>(cte->query->from->node).recursive_cte = cte.get();
  cte->is_correlated = !get_outer_slots(*cte->query).empty();
  cte->is_inlinable = !cte->is_correlated && !cte->query->is_volatile &&
                      !cte->query->has_locking_clause && !is_recursive &&
                      source.materialization != resolved::Materialization::kAlways;
  if (cte->is_correlated) scope.query->correlated_ctes.push_back(cte);
}

}  // namespace

BoundQueryPtr lower_query(BinderState& state, const ResolvedQuery& source) {
  if (!state.is_in_view) collect_used_columns(source, state.statement.used_columns);
  Scope root_scope{.state = state};
  return lower_query(root_scope, source);
}

BoundQueryPtr lower_query(Scope& parent, const ResolvedQuery& source) {
  check_stack_depth();
  BinderState& state = parent.state;
  const std::size_t initial_volatile_call_count = state.volatile_call_count;
  auto query = std::make_shared<BoundQuery>();
  query->from = make_single_row_relation();
  query->has_view_rows = state.is_in_view;
  query->has_with_clause = !source.ctes.empty();
  Scope scope = parent.make_child();
  scope.source = &source;
  scope.query = query.get();
  scope.relations.resize(source.relations.size());
  for (const resolved::CommonTableExpression& cte : source.ctes) lower_cte(scope, cte);
  std::visit(Overloaded{
                 [&](std::monostate) { lower_select(scope); },
                 [&](const auto& write) { lower_write(scope, write); },
             },
             source.write);
  lower_locking_clauses(scope);
  query->is_volatile = state.volatile_call_count != initial_volatile_call_count;
  return query;
}

std::vector<ResultColumn> describe_outputs(const ResolvedQuery& query) {
  std::vector<ResultColumn> columns;
  columns.reserve(query.outputs.size());
  for (const resolved::OutputColumn& output : query.outputs) {
    columns.push_back({output.name, output.value->type.id, output.value->type.modifier});
    columns.back().collation = output.value->type.collation.collation;
  }
  return columns;
}

}  // namespace holdfast::sql

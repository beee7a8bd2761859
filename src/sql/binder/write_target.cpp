#include "sql/binder/write_target.h"

#include <ranges>

#include "common/scoped_assignment.h"
#include "sql/binder/call_builder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/expression_analysis.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/binder/from_lowering.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/view_options.h"
#include "sql/functions/routine_calls.h"
#include "sql/resolved/row_types.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolved/used_columns.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

TriggerEvent get_write_event(const resolved::Write& write) {
  if (std::holds_alternative<resolved::Insert>(write)) return TriggerEvent::kInsert;
  return std::holds_alternative<resolved::Update>(write) ? TriggerEvent::kUpdate
                                                         : TriggerEvent::kDelete;
}

ExpressionList make_check_arguments(ExpressionPtr condition, SqlState sqlstate,
                                    std::string_view message) {
  return {std::move(condition), make_constant(Value::from_string(sqlstate.code), TypeId::kText),
          make_constant(Value::from_string(message), TypeId::kText)};
}

ExpressionPtr build_row_check(BinderState& state, ExpressionPtr condition, SqlState sqlstate,
                              std::string_view message) {
  return build_call(state, get_row_check_function(), TypeId::kBool,
                    make_check_arguments(std::move(condition), sqlstate, message));
}

// Each view repeats the columns of the next for each use, so their size can grow exponentially.
// A column that is too large fails when it is evaluated, because most writes use few of them.
ExpressionPtr limit_view_column(ExpressionPtr value) {
  constexpr std::size_t kMaxNodeCount = 65536;
  if (value->node_count <= kMaxNodeCount) return value;
  const ExpressionPtr null = make_constant({}, value->type_id, value->type_modifier);
  const std::string message =
      fmt::format("a column of a written view can expand to at most {} nodes", kMaxNodeCount);
  // build_call() would evaluate it at once, and not suppress this error.
  Expression call{.kind = ExpressionKind::kCall,
                  .type_id = TypeId::kBool,
                  .arguments = make_check_arguments(make_boolean(false),
                                                    sqlstate::kStatementTooComplex, message),
                  .function = &get_row_check_function()};
  call.argument_types = call.function->parameter_types;
  return make_expression({.kind = ExpressionKind::kCase,
                          .type_id = value->type_id,
                          .type_modifier = value->type_modifier,
                          .arguments = {make_expression(std::move(call)), null, null}});
}

bool reads_target(const ResolvedQuery& statement) {
  bool is_read = false;
  const TreeVisitor visitors{[&](const ResolvedExpression& node, EnclosingQueries queries) {
    const resolved::RelationReference* relation = find_referenced_relation(node);
    is_read |= relation != nullptr && relation->index == 0 && relation->levels_up == queries.size();
  }};
  if (statement.where) visit_nodes(*statement.where, visitors);
  for (const resolved::OutputColumn& output : statement.outputs)
    visit_nodes(*output.value, visitors);
  if (const auto* update = std::get_if<resolved::Update>(&statement.write)) {
    for (const resolved::Assignment& assignment : update->assignments) {
      if (assignment.row) visit_nodes(*assignment.row, visitors);
      for (const resolved::ColumnValue& column : assignment.values)
        visit_nodes(*column.value, visitors);
    }
  }
  const auto* insert = std::get_if<resolved::Insert>(&statement.write);
  return is_read || (insert != nullptr && insert->on_conflict &&
                     (insert->on_conflict->is_update || !insert->on_conflict->index_keys.empty()));
}

// Returns whether `expression` can neither fail nor have an effect because of a row's values.
bool is_leakproof(const ExpressionPtr& expression) {
  using enum ExpressionKind;
  if (!expression->has_slot && !expression->is_volatile()) return true;
  const Function* function = expression->function;
  return (function != nullptr ? function->has_shared_key_encoding
                              : expression->kind != kSubquery) &&
         std::ranges::all_of(expression->arguments, is_leakproof);
}

// Returns the column of the inner relation that the column `number` of `view` shows.
ColumnNumber map_view_column(const TableDefinition& view, const ResolvedQuery& query,
                             ColumnNumber number) {
  const auto* column = query.outputs[number - 1].value->find_node<resolved::Column>();
  if (column != nullptr && column->number >= 0) return column->number;
  throw_formatted_error(sqlstate::kFeatureNotSupported,
                        R"(cannot write the computed column "{}" of view "{}")",
                        view.get_column(number).name, view.name);
}

}  // namespace

bool is_simple_selection(const ResolvedQuery& query) {
  bool changes_row_count = false;
  visit_nodes(query, {[&](const ResolvedExpression& node, EnclosingQueries queries) {
                changes_row_count |=
                    queries.size() == 1 &&
                    (node.has_node<resolved::AggregateCall, resolved::WindowCall>() ||
                     is_set_returning_call(node));
              }});
  return !changes_row_count && query.relations.size() == 1 &&
         query.find_body<resolved::Table>() != nullptr && query.ctes.empty() &&
         query.group_by.empty() && !query.having && !query.is_distinct && !query.limit &&
         !query.offset;
}

bool is_updatable(const TableDefinition& relation, ColumnNumber column_number,
                  CatalogReader& catalog) {
  std::set<ObjectId> view_ids;
  TablePtr source;
  for (const TableDefinition* table = &relation; table != nullptr; table = source.get()) {
    if (table->kind != RelationKind::kView)
      return table->kind == RelationKind::kTable && !table->is_materialized_view();
    if (table->view_query.refusal || table->is_read_only_view || !view_ids.insert(table->id).second)
      break;
    const ResolvedQueryPtr query = decode_query(table->view_query);
    if (!is_simple_selection(*query)) break;
    if (column_number != 0) {
      const auto* column = query->outputs[column_number - 1].value->find_node<resolved::Column>();
      if (column == nullptr || column->number < 0) break;
      column_number = column->number;
    }
    source = catalog.find_table(query->find_body<resolved::Table>()->id);
  }
  return false;
}

WriteTarget::WriteTarget(Scope& scope)
    : scope_(scope), event_(get_write_event(scope.source->write)) {
  const auto replaces_write = [&](const TriggerDefinition& trigger) {
    if (trigger.timing != TriggerTiming::kInsteadOf) return false;
    if (is_merge()) throw_unsupported("MERGE into a view with an INSTEAD OF trigger");
    return trigger.has_event(event_);
  };
  for (const ResolvedQuery* query = scope.source;;) {
    table_ = get_relation_definition(query->find_body<resolved::Table>()->id,
                                     scope.state.context.catalog);
    if ((table_->kind == RelationKind::kTable &&
         (views_.empty() || !table_->is_materialized_view())) ||
        std::ranges::any_of(table_->triggers, replaces_write))
      break;
    if (table_->view_query.refusal) throw_refusal(*table_->view_query.refusal);
    if (table_->is_read_only_view) {
      throw SqlException(
          {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
           .message =
               fmt::format("cannot {} the rows of \"{}\"", get_event_name(event_), table_->name),
           .detail = "Its privileges were granted by a release in which views were read-only.",
           .hint = "Revoke those that should permit no write, and run CREATE OR REPLACE VIEW."});
    }
    const bool is_new_view = table_->kind == RelationKind::kView &&
                             std::ranges::count(views_, table_, &View::definition) == 0;
    if (is_new_view)
      query = views_.emplace_back(View{table_, decode_query(table_->view_query)}).query.get();
    if (is_new_view && is_simple_selection(*query)) continue;
    throw SqlException(
        {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
         .message =
             fmt::format("cannot {} the rows of \"{}\"", get_event_name(event_), table_->name),
         .detail = "Only a plain selection from one table is automatically updatable.",
         .hint = "Give the view an INSTEAD OF trigger."});
  }
  scope.write_target = this;
  restricted_role_ids_ = find_restricted_roles(
      *table_, !views_.empty() && !is_security_invoker(*views_.back().definition),
      scope.state.context);
}

void WriteTarget::require_access(PrivilegeSet privileges) const {
  BoundStatement& statement = scope_.state.statement;
  for (const View& view : views_)
    require_table_lock(statement, view.definition->id, LockMode::kRowExclusive);
  for (const TablePtr& member : table_->is_partitioned()
                                    ? list_hierarchy(table_, scope_.state.context.catalog)
                                    : std::vector{table_}) {
    require_table_lock(statement, member->id, LockMode::kRowExclusive);
  }

  statement.required_privileges[get_named_relation().id] |= privileges;
  for (std::size_t level = 0; level < views_.size(); ++level) {
    if (!is_security_invoker(get_relation(level))) continue;
    const ObjectId inner_id = get_relation(level + 1).id;
    statement.required_privileges[inner_id] |= privileges;
    statement.used_columns[{inner_id, 0}] |= privileges & kColumnPrivileges;
    collect_used_columns(*views_[level].query, statement.used_columns);
  }
  scope_.column_defaults.resize(table_->columns.size());
}

ColumnNumber WriteTarget::map_column(ColumnNumber number) const {
  for (const View& view : views_) number = map_view_column(*view.definition, *view.query, number);
  return number;
}

ColumnNumber WriteTarget::map_assigned_column(const resolved::ColumnValue& column,
                                              ast::Insert::Overriding overriding) const {
  const ColumnDefinition& written = table_->get_column(map_column(column.number));
  if (!views_.empty() && !column.value->has_node<resolved::ColumnDefault>() &&
      (written.is_generated() ||
       (get_identity_kind(*table_, written, scope_.state.context.catalog) ==
            IdentityKind::kAlways &&
        overriding == ast::Insert::Overriding::kNone))) {
    throw_formatted_error(sqlstate::kGeneratedAlways, "column \"{}\" can only be assigned DEFAULT",
                          written.name);
  }
  return written.number;
}

const ColumnDefinition& WriteTarget::find_default_source(ColumnNumber number) const {
  const ColumnDefinition& written = table_->get_column(number);
  const ColumnDefinition* source = &written;
  std::set<ColumnNumber> numbers = {number};
  for (const View& view : std::views::reverse(views_)) {
    const std::set<ColumnNumber> inner_numbers = std::exchange(numbers, {});
    for (const ColumnDefinition& column : view.definition->columns) {
      const auto* inner =
          view.query->outputs[column.number - 1].value->find_node<resolved::Column>();
      if (inner == nullptr || !inner_numbers.contains(inner->number)) continue;
      numbers.insert(column.number);
      // As in PostgreSQL, the default of the view column's domain precedes that of the table.
      const StoredExpression value =
          written.is_generated() ? column.default_expression
                                 : find_effective_default(column, scope_.state.context.catalog);
      if (!value.is_empty()) source = &column;
    }
  }
  if (source != &written && (written.is_generated() ||
                             get_identity_kind(*table_, written, scope_.state.context.catalog) ==
                                 IdentityKind::kAlways)) {
    throw_formatted_error(sqlstate::kGeneratedAlways,
                          "generated column \"{}\" cannot take the default of a view",
                          written.name);
  }
  return *source;
}

void WriteTarget::reject_computed_defaults() const {
  for (const View& view : views_) {
    for (const ColumnDefinition& column : view.definition->columns) {
      if (!column.default_expression.is_empty())
        map_view_column(*view.definition, *view.query, column.number);
    }
  }
}

ExpressionList WriteTarget::lower_views(
    Slot first_slot, absl::FunctionRef<void(std::size_t, Scope&)> visit_view) const {
  ExpressionList values = make_row_values(*table_, first_slot);
  for (std::size_t level = views_.size(); level-- > 0;) {
    const View& view = views_[level];
    const ScopedAssignment enter_view(scope_.state.is_in_view,
                                      !is_security_invoker(*view.definition));
    Scope row_scope = make_row_scope(scope_, *view.query, std::exchange(values, {}));
    visit_view(level, row_scope);
    for (const resolved::OutputColumn& output : view.query->outputs)
      values.push_back(limit_view_column(lower_expression(row_scope, output.value)));
  }
  return values;
}

void WriteTarget::bind_row(std::size_t relation_index, Slot first_slot) const {
  scope_.relations[relation_index].first_slot = first_slot;
  if (!views_.empty())
    scope_.relations[relation_index].merged_values =
        lower_views(first_slot, [](std::size_t, Scope&) {});
}

Slot WriteTarget::lower_old_rows() const {
  ResolvedQuery source = *scope_.source;
  const ResolvedQuery& innermost_query = views_.empty() ? *scope_.source : *views_.back().query;
  source.relations[0].source = *innermost_query.find_body<resolved::Table>();
  const ScopedAssignment<const ResolvedQuery*> replace_source(scope_.source, &source);
  lower_from_items(scope_);
  const Slot first_slot = scope_.relations[0].first_slot;
  bind_row(0, first_slot);
  scope_.query->conditions = lower_conditions(first_slot);
  return first_slot;
}

ExpressionList WriteTarget::lower_conditions(Slot first_slot) const {
  PolicyCommand command =
      event_ == TriggerEvent::kUpdate ? PolicyCommand::kUpdate : PolicyCommand::kDelete;
  if (is_merge()) command = PolicyCommand::kSelect;

  // Each use needs its own subqueries, because the planner may turn one into a join.
  const auto lower_visibility = [&] {
    ExpressionList tests;
    if (restricted_role_ids_)
      append_conjuncts(lower_all_policies(first_slot, command, PolicyClause::kUsing), tests);
    if (views_.empty()) return tests;
    lower_views(first_slot, [&](std::size_t level, Scope& row_scope) {
      lower_conjuncts(row_scope, views_[level].query->where, tests);
    });
    return tests;
  };
  ExpressionList conditions = lower_visibility();
  const bool hides_rows = !conditions.empty();
  ExpressionList own_conditions;
  lower_conjuncts(scope_, scope_.source->where, own_conditions);
  for (const ExpressionPtr& condition : own_conditions) {
    conditions.push_back(
        !hides_rows || is_leakproof(condition)
            ? condition
            : make_expression(ExpressionKind::kCase, TypeId::kBool,
                              {make_and(lower_visibility()), condition, make_boolean(false)}));
  }
  return conditions;
}

ExpressionPtr WriteTarget::lower_all_policies(Slot first_slot, PolicyCommand command,
                                              PolicyClause clause) const {
  const SecuredRow row{*table_, *restricted_role_ids_, make_row_values(*table_, first_slot)};
  ExpressionList conditions = {lower_policies(scope_, row, command, clause)};
  if (is_merge() ? command == PolicyCommand::kUpdate : reads_target(*scope_.source))
    conditions.push_back(lower_policies(scope_, row, PolicyCommand::kSelect, PolicyClause::kUsing));
  return make_and(conditions);
}

ExpressionPtr WriteTarget::lower_row_check(Slot first_slot, PolicyCommand command,
                                           PolicyClause clause) const {
  if (!restricted_role_ids_) return nullptr;
  return build_row_check(
      scope_.state, lower_all_policies(first_slot, command, clause),
      sqlstate::kInsufficientPrivilege,
      fmt::format("new row violates row-level security policy for table \"{}\"", table_->name));
}

ExpressionPtr WriteTarget::lower_check_options(Slot first_slot) const {
  const auto get_option = [](const View& view) { return get_check_option(*view.definition); };
  if (std::ranges::count(views_, CheckOption::kNone, get_option) == std::ssize(views_))
    return nullptr;
  const auto first_cascaded = std::ranges::find(views_, CheckOption::kCascaded, get_option);
  ExpressionList checks;
  lower_views(first_slot, [&](std::size_t level, Scope& row_scope) {
    const View& view = views_[level];
    if (!view.query->where || (get_option(view) == CheckOption::kNone &&
                               std::cmp_less(level, first_cascaded - views_.begin())))
      return;
    checks.push_back(build_row_check(
        scope_.state, lower_expression(row_scope, view.query->where),
        sqlstate::kWithCheckOptionViolation,
        fmt::format("new row violates check option for view \"{}\"", view.definition->name)));
  });
  return make_condition(checks);
}

}  // namespace holdfast::sql

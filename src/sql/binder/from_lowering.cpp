#include "sql/binder/from_lowering.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/binder/function_lowering.h"
#include "sql/binder/function_rescans.h"
#include "sql/binder/hidden_rows.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/binder/query_lowering.h"
#include "sql/binder/row_security.h"
#include "sql/binder/stored_expressions.h"
#include "sql/catalog/view_options.h"
#include "sql/resolved/row_types.h"
#include "sql/resolved/tree_encoding.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

BoundQueryPtr lower_view_query(BinderState& state, const TableDefinition& view) {
  if (view.view_query.refusal) throw_refusal(*view.view_query.refusal);
  if (std::ranges::count(state.open_view_ids, view.id) > 0) {
    throw_sql_error(
        sqlstate::kInvalidObjectDefinition,
        fmt::format("infinite recursion detected in rules for relation \"{}\"", view.name));
  }
  const ScopedAssignment guard(state.is_in_view, !is_security_invoker(view));
  state.open_view_ids.push_back(view.id);
  BoundQueryPtr query = lower_query(state, *decode_query(view.view_query));
  state.open_view_ids.pop_back();
  for (const ColumnDefinition& column : view.columns) {
    const auto index = static_cast<std::size_t>(column.number - 1);
    // The release that created the view may have given the expression another type.
    if (ExpressionPtr& output = query->outputs.at(index); output->type_id != column.type_id) {
      output = build_cast(state, output, {column.type_id});
    }
    query->columns[index] = {column.name, column.type_id, column.type_modifier,
                             static_cast<std::uint32_t>(view.id), column.number};
  }
  return query;
}

void mark_nullable(Scope& scope, std::uint32_t relation_index) {
  check_stack_depth();
  if (std::exchange(scope.relations[relation_index].is_nullable, true)) return;
  if (const auto* join =
          std::get_if<resolved::Join>(&scope.source->relations[relation_index].source)) {
    mark_nullable(scope, join->left_index);
    mark_nullable(scope, join->right_index);
  }
}

// Each call operator returns the relation, and sets the location of its columns in `result`.
class SourceLowering {
 public:
  SourceLowering(Scope& scope, const resolved::Relation& relation, ScopeRelation& result)
      : scope_(scope), state_(scope.state), relation_(relation), result_(result) {}

  RelationPtr operator()(const resolved::Table& source) {
    BoundStatement& statement = state_.statement;
    const TablePtr table = get_relation_definition(source.id, state_.context.catalog);
    if (table->kind != RelationKind::kVirtualTable) {
      require_table_lock(statement, table->id, LockMode::kAccessShare);
    }
    // write_target.h has the privileges and the policies of the target of a write.
    const bool is_target = scope_.source->has_write() && &result_ == scope_.relations.data();
    if (table->id >= kFirstUserTree && !state_.is_in_view && !is_target) {
      statement.required_privileges[table->id] |= kSelectPrivilege;
    }
    const std::string& name = relation_.alias.empty() ? table->name : relation_.alias;
    if (table->is_unpopulated && state_.reads_rows) {
      throw_error_at(ast::kNoLocation, sqlstate::kObjectNotInPrerequisiteState,
                     fmt::format("materialized view \"{}\" has not been populated", table->name),
                     "Use the REFRESH MATERIALIZED VIEW command.");
    }
    if (table->kind == RelationKind::kView && state_.expands_views) {
      QueryRelation node{.query = lower_view_query(state_, *table), .view_id = table->id};
      if (!state_.is_in_view && !is_security_invoker(*table)) classify_hidden_rows(*node.query);
      node.slots = allocate_columns(name, node.query->columns);
      return make_relation(std::move(node));
    }
    result_.first_slot = allocate_row_slots(statement, *table, name);
    statement.allocate_slot();  // For the row's key.
    const std::optional<std::vector<RoleId>> role_ids =
        state_.expands_views && !is_target
            ? find_restricted_roles(*table, state_.is_in_view, state_.context)
            : std::nullopt;
    TableRelation node{
        .table = table,
        .alias = name,
        .first_slot = result_.first_slot,
        .indexes = bind_indexes(state_, *table, result_.first_slot),
        .hidden_rows = state_.is_in_view || role_ids ? HiddenRows::kUnknown : HiddenRows::kNone};
    if (!source.is_only) add_hierarchy_members(state_, node);
    const RelationPtr rows = make_relation(std::move(node));
    return role_ids
               ? apply_policies(
                     rows, {*table, *role_ids, make_row_values(*table, result_.first_slot)}, name)
               : rows;
  }

  // The result is planned like a view, so that nothing that can fail reaches a hidden row.
  RelationPtr apply_policies(const RelationPtr& rows, const SecuredRow& row,
                             const std::string& name) {
    QueryRelation node{.query = std::make_shared<BoundQuery>(), .view_id = row.table.id};
    BoundQuery& query = *node.query;
    query.from = rows;
    query.has_view_rows = true;
    query.outputs = row.values;
    for (const ColumnDefinition& column : row.table.columns)
      query.columns.push_back({column.name, column.type_id, column.type_modifier,
                               to_integer(row.table.id), column.number});
    const ExpressionPtr condition =
        lower_policies(scope_, row, PolicyCommand::kSelect, PolicyClause::kUsing);
    append_conjuncts(condition, query.conditions);
    query.is_volatile = condition->is_volatile();
    node.slots = allocate_columns(name, query.columns);
    return make_relation(std::move(node));
  }

  RelationPtr operator()(const resolved::DerivedTable& source) {
    QueryRelation node{.query = lower_query(scope_, *source.query)};
    node.slots = allocate_columns(relation_.alias, node.query->columns);
    return make_relation(std::move(node));
  }

  RelationPtr operator()(const resolved::CteReference& source) {
    Scope& owner = scope_.get_ancestor(source.levels_up);
    ScopeCte& entry = owner.ctes[source.index];
    BoundCte& cte = *entry.cte;
    CteRelation node{.scan = {.cte_index = cte.index, .is_work_table = cte.query == nullptr}};
    if (node.scan.is_work_table) {
      entry.has_recursive_reference = true;
    } else {
      ++cte.reference_count;
      require_cte_privileges(state_, cte.index);
    }
    if (node.scan.is_work_table || cte.is_correlated) {
      node.dependency =
          import_outer_value(scope_, owner, make_slot(cte.dependency_slot, TypeId::kBool));
    }
    const resolved::CommonTableExpression& definition = owner.source->ctes[source.index];
    std::vector<ResultColumn> columns =
        node.scan.is_work_table ? describe_outputs(*definition.query) : cte.query->columns;
    for (std::size_t index = 0; index < definition.column_aliases.size(); ++index) {
      columns[index].name = definition.column_aliases[index];
    }
    node.scan.slots =
        allocate_columns(relation_.alias.empty() ? cte.name : relation_.alias, columns);
    return make_relation(std::move(node));
  }

  RelationPtr operator()(const resolved::FunctionTable& source) {
    if (source.calls.size() > 1 || is_set_returning_call(*source.calls[0]) ||
        (!source.expansions.empty() && !source.expansions[0].fields.empty())) {
      return lower_set_returning_calls(source);
    }
    ValuesNode node{
        .rows = {keep_volatile_arguments(scope_, lower_expressions(scope_, source.calls))}};
    if (source.has_ordinality) {
      node.rows[0].push_back(make_constant(Value::from_integer(1), TypeId::kInt8));
    }
    node.slots = allocate_function_columns();
    return make_relation(std::move(node));
  }

  RelationPtr operator()(const resolved::Join& source) {
    using Kind = ast::Join::Kind;
    RelationPtr left = lower_relation(scope_, source.left_index);
    RelationPtr right = lower_relation(scope_, source.right_index);
    ExpressionList conditions;
    for (const resolved::MergedColumn& column : source.merged_columns) {
      conditions.push_back(lower_expression(scope_, column.equality));
      result_.merged_values.push_back(lower_expression(scope_, column.value));
    }
    lower_conjuncts(scope_, source.condition, conditions);
    if (source.kind == Kind::kInner) {
      return make_relation(InnerJoin{{left, right}, std::move(conditions)});
    }
    if (source.kind != Kind::kLeft) mark_nullable(scope_, source.left_index);
    if (source.kind != Kind::kRight) mark_nullable(scope_, source.right_index);
    if (source.kind == Kind::kRight) std::swap(left, right);
    return make_relation(OuterJoin{source.kind == Kind::kFull ? JoinKind::kFull : JoinKind::kLeft,
                                   left, right, std::move(conditions)});
  }

  RelationPtr operator()(const resolved::Values& source) {
    ValuesNode node;
    node.rows.reserve(source.rows.size());
    for (const resolved::ValuesRow& row : source.rows) {
      node.rows.push_back(lower_expressions(scope_, row.values));
    }
    std::vector<ResultColumn> columns;
    while (columns.size() < node.rows[0].size()) {
      columns.push_back({.name = fmt::format("column{}", columns.size() + 1)});
    }
    node.slots = allocate_columns({}, columns);
    return make_relation(std::move(node));
  }

  RelationPtr operator()(const resolved::SetOperation& source) {
    SetRelation node{.kind = source.kind,
                     .is_all = source.is_all,
                     .left = lower_query(scope_, *source.left),
                     .right = lower_query(scope_, *source.right)};
    const std::vector<ResultColumn> columns = describe_outputs(*scope_.source);
    const std::vector<Slot> slots = allocate_columns({}, columns);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      const TypeId type = columns[index].type_id;
      node.slots.push_back({slots[index], type});
      for (ExpressionPtr* output : {&node.left->outputs[index], &node.right->outputs[index]}) {
        if ((*output)->type_id != type) *output = build_cast(state_, *output, {type});
      }
    }
    return make_relation(std::move(node));
  }

 private:
  std::vector<Slot> allocate_columns(std::string_view relation_name,
                                     const std::vector<ResultColumn>& columns) {
    result_.first_slot = static_cast<Slot>(state_.statement.slots.size());
    std::vector<Slot> slots;
    slots.reserve(columns.size());
    for (const ResultColumn& column : columns) {
      slots.push_back(state_.statement.allocate_slot(
          {relation_name.empty() ? column.name : fmt::format("{}.{}", relation_name, column.name),
           column.table_oid, column.column_number}));
    }
    return slots;
  }

  std::vector<Slot> allocate_function_columns() {
    std::vector<ResultColumn> columns;
    columns.reserve(relation_.column_aliases.size());
    for (const std::string& name : relation_.column_aliases) columns.push_back({.name = name});
    return allocate_columns({}, columns);
  }

  // The result has the right number of slots. `columns` are the fields that become columns.
  GeneratorCall lower_generator(const ResolvedPtr& call, std::span<const RecordField> columns) {
    CatalogReader& catalog = state_.context.catalog;
    const auto lower_inputs = [&](const ResolvedList& inputs) {
      return keep_volatile_arguments(scope_, lower_expressions(scope_, inputs));
    };
    GeneratorCall result{
        is_set_returning_call(*call)
            ? build_resolved_call(state_, *call, lower_inputs(list_call_inputs(*call, catalog)))
            : make_single_row_generator(lower_inputs({call})[0])};
    // A routine runs once, however often its rows are read.
    if (call->has_node<resolved::RoutineCall>() && is_set_returning_call(*call))
      result.call =
          replace_arguments(*result.call, keep_volatile_arguments(scope_, result.call->arguments));
    const std::size_t output_count = result.call->function->output_columns.size();
    result.result_slots.resize(std::max({output_count, columns.size(), std::size_t{1}}));
    if (output_count > 1 || columns.empty()) return result;
    const std::vector<RecordField> fields = list_row_fields(*call->type.row_type, catalog);
    for (const RecordField& column : columns) {
      // Nothing reads a dropped column, so any other can fill its slot.
      const bool is_dropped =
          !fields.empty() && std::ranges::count(fields, column.number, &RecordField::number) == 0;
      result.fields.push_back(
          {is_dropped ? 0 : static_cast<std::uint32_t>(get_field_index(fields, column.number)),
           is_dropped ? fields[0].type_id : column.type_id});
    }
    result.record_size = static_cast<std::uint32_t>(fields.size());
    return result;
  }

  RelationPtr lower_set_returning_calls(const resolved::FunctionTable& source) {
    GenerateNode node;
    for (const ResolvedPtr& call : source.calls) {
      node.calls.push_back(lower_generator(
          call, source.expansions.empty() ? std::span<const RecordField>()
                                          : source.expansions[node.calls.size()].fields));
      const std::size_t index = node.calls.size() - 1;
      if (!call->has_node<resolved::RoutineCall>() ||
          !(source.has_column_definitions ||
            std::ranges::count(source.defined_call_indexes, index) > 0))
        continue;
      for (GeneratorCall::Field& field : node.calls.back().fields) {
        const RecordField& column = call->type.row_type->fields[field.index];
        field.type_modifier = column.type_modifier;
        field.domain_id = column.domain_id;
      }
    }
    Slot slot = allocate_function_columns().front();
    for (GeneratorCall& call : node.calls) {
      for (Slot& result_slot : call.result_slots) result_slot = slot++;
    }
    if (source.has_ordinality) node.ordinality_slot = slot;
    return make_relation(std::move(node));
  }

  Scope& scope_;
  BinderState& state_;
  const resolved::Relation& relation_;
  ScopeRelation& result_;
};

}  // namespace

RelationPtr lower_relation(Scope& scope, std::uint32_t relation_index) {
  check_stack_depth();
  const resolved::Relation& relation = scope.source->relations[relation_index];
  if (!std::holds_alternative<resolved::Values>(relation.source) &&
      !std::holds_alternative<resolved::SetOperation>(relation.source)) {
    scope.state.size.count_relation(scope.state.statement.slots.size());
  }
  ScopeRelation& result = scope.relations[relation_index];
  return result.relation = std::visit(SourceLowering(scope, relation, result), relation.source);
}

void lower_from_items(Scope& scope) {
  if (scope.source->from.empty()) return;
  InnerJoin join;
  for (const std::uint32_t index : scope.source->from) {
    join.inputs.push_back(lower_relation(scope, index));
  }
  scope.query->from = make_relation(std::move(join));
}

void require_table_lock(BoundStatement& statement, ObjectId table_id, LockMode mode) {
  const auto entry = std::ranges::find(statement.table_locks, table_id, &TableLock::table_id);
  if (entry == statement.table_locks.end()) {
    statement.table_locks.push_back({table_id, mode});
  } else if (!is_at_least(entry->mode, mode)) {
    entry->mode = mode;
  }
}

}  // namespace holdfast::sql

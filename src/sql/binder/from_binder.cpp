#include "sql/binder/from_binder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/function_binder.h"
#include "sql/binder/function_rescans.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/record_fields.h"
#include "sql/binder/stored_expressions.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/parser/parser.h"

namespace holdfast::sql {
namespace {

// Returns the entries that `item` adds to the scope. The last one stands for the whole item.
ScopeRelations bind_from_item(Scope& scope, const ast::FromItem& item);

void append_relations(ScopeRelations& relations, const ScopeRelations& additions) {
  for (const ScopeRelation& addition : additions) {
    const auto has_same_name = [&](const ScopeRelation& other) {
      return other.name == addition.name &&
             (other.schema.empty() || addition.schema.empty() || other.schema == addition.schema);
    };
    if (!addition.name.empty() && std::ranges::any_of(relations, has_same_name)) {
      throw_sql_error(sqlstate::kDuplicateAlias,
                      fmt::format("table name \"{}\" specified more than once", addition.name));
    }
    relations.push_back(addition);
  }
}

void apply_alias(ScopeRelation& relation, const ast::Alias& alias) {
  if (alias.name.empty()) return;
  if (alias.column_names.size() > relation.columns.size()) {
    throw_sql_error(sqlstate::kInvalidColumnReference,
                    fmt::format("table \"{}\" has {} columns available but {} columns specified",
                                alias.name, relation.columns.size(), alias.column_names.size()));
  }
  relation.name = alias.name;
  relation.schema = {};
  for (std::size_t index = 0; index < alias.column_names.size(); ++index) {
    relation.columns[index].name = alias.column_names[index];
  }
}

// Gives `columns` the collations and the record fields of the outputs of `query`.
void inherit_output_properties(std::vector<ScopeColumn>& columns, const BoundQuery& query) {
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const Expression& output = *query.outputs[index];
    columns[index].value =
        copy_record_fields(apply_collation(columns[index].value, output.collation), output);
  }
}

ScopeRelation make_query_relation(Scope& scope, BoundQueryPtr query, std::string_view name) {
  QueryRelation node{.query = std::move(query)};
  std::vector<ScopeColumn> columns =
      allocate_columns(scope.state.statement, name, node.query->columns, node.slots);
  inherit_output_properties(columns, *node.query);
  return {.name = std::string(name),
          .columns = std::move(columns),
          .relation = make_relation(std::move(node))};
}

ScopeRelation bind_view(Scope& scope, const TablePtr& view_pointer, std::string_view name) {
  const TableDefinition& view = *view_pointer;
  BinderState& state = scope.state;
  if (std::ranges::count(state.open_view_ids, view.id) > 0) {
    if (state.is_describing_view) return bind_table(scope, view_pointer, name);
    throw_sql_error(
        sqlstate::kInvalidObjectDefinition,
        fmt::format("infinite recursion detected in rules for relation \"{}\"", view.name));
  }
  const ScopedAssignment guard(state.is_in_view, true);
  Scope view_scope{.state = state, .view = &view};
  state.open_view_ids.push_back(view.id);
  BoundQueryPtr query = bind_query(view_scope, *parse_query(view.view_query));
  state.open_view_ids.pop_back();
  for (std::size_t index = 0; index < view.columns.size(); ++index) {
    ResultColumn& column = query->columns.at(index);
    // An upgrade may have changed the type of the expression.
    if (const TypeId type = view.columns[index].type_id; type != column.type_id) {
      if (ExpressionPtr output =
              try_coerce(state, query->outputs[index], {type}, CastContext::kAssignment)) {
        query->outputs[index] = std::move(output);
        column.type_id = type;
        column.type_modifier = kNoTypeModifier;
      }
    }
    column.name = view.columns[index].name;
    column.table_oid = static_cast<std::uint32_t>(view.id);
    column.column_number = view.columns[index].number;
  }
  ScopeRelation relation = make_query_relation(scope, std::move(query), name);
  relation.schema = view.get_schema_name();
  std::get<QueryRelation>(relation.relation->node).view_id = view.id;
  return relation;
}

void check_recursive_reference(const Scope& scope, const Scope& owner, const ScopeCte& entry,
                               ast::Location location) {
  std::string_view problem;
  if (entry.work_table_reference_count > 0) problem = "more than once";
  for (const Scope* level = &scope; level != &owner; level = level->parent) {
    if (level->subquery != nullptr) problem = "within a subquery";
  }
  if (entry.state == ScopeCte::State::kInInitialTerm) problem = "within its non-recursive term";
  if (problem.empty()) return;
  throw_error_at(location, sqlstate::kInvalidRecursion,
                 fmt::format("recursive reference to query \"{}\" must not appear {}",
                             entry.cte->name, problem));
}

ScopeRelation bind_cte_reference(Scope& scope, const Scope& owner, ScopeCte& entry,
                                 std::string_view name, ast::Location location) {
  BoundCte& cte = *entry.cte;
  if (entry.state == ScopeCte::State::kPending) {
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        fmt::format("a forward reference to WITH query \"{}\" is not supported", cte.name));
  }
  CteRelation node{
      .scan = {.cte_index = cte.index, .is_work_table = entry.state != ScopeCte::State::kBound}};
  if (node.scan.is_work_table) {
    check_recursive_reference(scope, owner, entry, location);
    ++entry.work_table_reference_count;
  } else if (cte.query->has_write() && cte.query->outputs.empty()) {
    throw_error_at(location, sqlstate::kFeatureNotSupported,
                   fmt::format("WITH query \"{}\" does not have a RETURNING clause", cte.name));
  } else {
    ++cte.reference_count;
    require_cte_privileges(scope.state, cte.index);
  }
  if (node.scan.is_work_table || cte.is_correlated) {
    node.dependency =
        import_outer_value(scope, owner, make_slot(cte.dependency_slot, TypeId::kBool));
  }
  std::vector<ScopeColumn> columns =
      allocate_columns(scope.state.statement, name, entry.columns, node.scan.slots);
  if (!node.scan.is_work_table) inherit_output_properties(columns, *cte.query);
  return {.name = std::string(name),
          .columns = std::move(columns),
          .relation = make_relation(std::move(node))};
}

// A view does not see the columns and the names that its tables have gained since it was created.
void hide_newer_columns(const TableDefinition& view, const TableDefinition& table,
                        ScopeRelation& relation) {
  const auto dependency =
      std::ranges::find(view.view_dependencies, table.id, &ViewDependency::table_id);
  if (dependency == view.view_dependencies.end()) return;
  const auto first_newer = std::ranges::find_if(relation.columns, [&](const ScopeColumn& column) {
    return table.find_column(column.name)->number > dependency->column_count;
  });
  relation.newer_columns.assign(first_newer, relation.columns.end());
  relation.columns.erase(first_newer, relation.columns.end());
  for (ScopeColumn& column : relation.columns) {
    column.name = view.get_original_name(table.id, *table.find_column(column.name));
  }
}

void hide_generated_columns(const TableDefinition& table,
                            const std::vector<std::string>& copied_names, ScopeRelation& relation) {
  for (const std::string& name : copied_names) std::ignore = table.get_copyable_column(name);
  std::erase_if(relation.columns, [&](const ScopeColumn& column) {
    return table.find_generated_column(table.get_column(column.name).number) != nullptr;
  });
}

// Returns null unless `name` is a sequence.
TablePtr find_sequence_table(Scope& scope, const ast::RelationName& name) {
  const BindingContext& context = scope.state.context;
  const auto relation = context.catalog.find_relation(name.schema, name.name);
  if (!relation || relation->kind != RelationKind::kSequence) return nullptr;
  if (scope.view == nullptr) {
    context.catalog.check_schema_usage(name.schema);
    scope.state.statement.required_privileges[relation->id] |= kSelectPrivilege;
  }
  if (context.record != nullptr) context.record->regclass_ids.insert(relation->id);
  return make_sequence_table(*relation);
}

ScopeRelation bind_node(Scope& scope, const ast::TableReference& node, const ast::Alias& alias) {
  const std::string& name = alias.name.empty() ? node.name.name : alias.name;
  for (Scope* owner = &scope; owner != nullptr && node.name.schema.empty(); owner = owner->parent) {
    for (ScopeCte& entry : owner->ctes) {
      if (entry.cte->name != node.name.name) continue;
      return bind_cte_reference(scope, *owner, entry, name, node.name.location);
    }
  }
  const ast::RelationName relation_name = scope.view ? qualify_stored_name(node.name) : node.name;
  TablePtr table = find_sequence_table(scope, relation_name);
  if (!table) table = resolve_table(scope, relation_name, LockMode::kAccessShare, kSelectPrivilege);
  if (BindingRecord* record = scope.state.context.record) {
    record->from_items[node.name.location] = {table->id, alias};
  }
  ScopeRelation relation = table->kind == RelationKind::kView
                               ? bind_view(scope, table, name)
                               : bind_table(scope, table, alias.name);
  if (node.copied_column_names) hide_generated_columns(*table, *node.copied_column_names, relation);
  if (scope.view != nullptr) hide_newer_columns(*scope.view, *table, relation);
  if (name != table->name) scope.from_names.push_back(table->name);
  return relation;
}

ScopeRelation bind_node(Scope& scope, const ast::DerivedTable& node, const ast::Alias& alias) {
  const ScopedAssignment guard(scope.relations,
                               node.is_lateral ? scope.relations : ScopeRelations{});
  return make_query_relation(scope, bind_query(scope, *node.query), alias.name);
}

ScopeRelation bind_node(Scope& scope, const ast::FunctionTable& node, const ast::Alias& alias) {
  BoundStatement& statement = scope.state.statement;
  const ScopedAssignment guard(scope.clause, {"functions in FROM"});
  const std::string function_name = derive_column_name(*node.call);
  ScopeRelation result{.name = alias.name.empty() ? function_name : alias.name};
  const auto add_column = [&](const std::string& name, TypeId type_id) {
    const Slot slot = statement.allocate_slot({.name = name});
    result.columns.push_back({name, make_slot(slot, type_id)});
    return slot;
  };

  const auto* call = std::get_if<ast::FunctionCall>(&node.call->node);
  const std::span<const Function> overloads = scope.get_functions().find_functions(function_name);
  if (call == nullptr || overloads.empty() || !overloads.front().is_set_returning()) {
    const ExpressionPtr value =
        resolve_unknown_type(scope.state, bind_expression(scope, *node.call));
    ValuesNode values{.rows = {keep_volatile_arguments(scope, {value})},
                      .slots = {add_column(result.name, value->type_id)}};
    if (node.has_ordinality) {
      values.rows[0].push_back(make_constant(Value::from_integer(1), TypeId::kInt8));
      values.slots.push_back(add_column("ordinality", TypeId::kInt8));
    }
    result.is_scalar = !node.has_ordinality;
    result.relation = make_relation(std::move(values));
    return result;
  }

  GenerateNode generate;
  const auto add_call = [&](ExpressionList arguments, std::string_view column_name) {
    generate.calls.push_back(
        make_generator_call(statement,
                            make_function_call(scope.state, call->name,
                                               keep_volatile_arguments(scope, std::move(arguments)),
                                               node.call->location),
                            column_name, result.columns));
  };
  const ExpressionList arguments = bind_expressions(scope, call->arguments);
  if (call->name == "unnest" && arguments.size() > 1) {
    for (const ExpressionPtr& array : arguments) add_call({array}, "unnest");
  } else {
    add_call(arguments, result.name);
  }
  if (node.has_ordinality) generate.ordinality_slot = add_column("ordinality", TypeId::kInt8);
  result.is_scalar = result.columns.size() == 1;
  result.relation = make_relation(std::move(generate));
  return result;
}

// Removes the column `name` from `columns` and returns it.
ExpressionPtr extract_using_column(std::vector<ScopeColumn>& columns, const std::string& name,
                                   std::string_view side) {
  const auto match_count = std::ranges::count(columns, name, &ScopeColumn::name);
  if (match_count == 0) {
    throw_sql_error(
        sqlstate::kUndefinedColumn,
        fmt::format("column \"{}\" specified in USING clause does not exist in {} table", name,
                    side));
  }
  if (match_count > 1) {
    throw_sql_error(
        sqlstate::kAmbiguousColumn,
        fmt::format("common column name \"{}\" appears more than once in {} table", name, side));
  }
  const auto entry = std::ranges::find(columns, name, &ScopeColumn::name);
  ExpressionPtr value = entry->value;
  columns.erase(entry);
  return value;
}

// Returns the join's columns, and appends the conditions of USING or NATURAL.
std::vector<ScopeColumn> merge_join_columns(const Scope& scope, const ast::Join& join,
                                            std::vector<ScopeColumn> left,
                                            std::vector<ScopeColumn> right,
                                            ExpressionList& conditions) {
  BinderState& state = scope.state;
  constexpr std::size_t kMaxJoinColumnCount = 32767;
  std::vector<std::string> names = join.using_columns;
  for (const ScopeColumn& column : left) {
    state.context.execution.access.check_interrupts();
    if (join.is_natural && std::ranges::count(right, column.name, &ScopeColumn::name) > 0) {
      names.push_back(column.name);
    }
  }
  std::vector<ScopeColumn> columns;
  for (const std::string& name : names) {
    state.context.execution.access.check_interrupts();
    if (std::ranges::count(columns, name, &ScopeColumn::name) > 0) {
      throw_sql_error(
          sqlstate::kDuplicateColumn,
          fmt::format("column name \"{}\" appears more than once in USING clause", name));
    }
    ExpressionList values = {extract_using_column(left, name, "left"),
                             extract_using_column(right, name, "right")};
    for (const ExpressionPtr& column : values) record_column_use(scope, *column);
    const ExpressionList original_values = values;
    const ResolvedType type = coerce_to_common_type(state, values, "JOIN/USING", ast::kNoLocation);
    conditions.push_back(
        make_operator_call(state, "=", original_values[0], original_values[1], ast::kNoLocation));
    // An inner join prefers the input that needs no conversion.
    const auto has_common_type = [&](const ExpressionPtr& column) {
      return column->type_id == type.type_id && column->type_modifier == type.type_modifier;
    };
    const bool uses_right_value =
        join.kind == ast::Join::Kind::kRight ||
        (join.kind == ast::Join::Kind::kInner && !has_common_type(original_values[0]) &&
         has_common_type(original_values[1]));
    const ExpressionPtr value =
        join.kind == ast::Join::Kind::kFull
            ? make_expression(ExpressionKind::kCoalesce, type.type_id, values)
            : values[uses_right_value ? 1 : 0];
    columns.push_back({name, relabel_expression(value, type.type_id, type.type_modifier)});
  }
  columns.insert(columns.end(), left.begin(), left.end());
  columns.insert(columns.end(), right.begin(), right.end());
  if (columns.size() > kMaxJoinColumnCount) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("joins can have at most {} columns", kMaxJoinColumnCount));
  }
  return columns;
}

RelationPtr make_join(ast::Join::Kind kind, const RelationPtr& left, const RelationPtr& right,
                      ExpressionList conditions) {
  if (kind == ast::Join::Kind::kInner) {
    return make_relation(InnerJoin{{left, right}, std::move(conditions)});
  }
  const bool is_swapped = kind == ast::Join::Kind::kRight;
  return make_relation(OuterJoin{kind == ast::Join::Kind::kFull ? JoinKind::kFull : JoinKind::kLeft,
                                 is_swapped ? right : left, is_swapped ? left : right,
                                 std::move(conditions)});
}

ScopeRelations bind_join(Scope& scope, const ast::Join& join, const ast::Alias& alias) {
  ScopeRelations relations = bind_from_item(scope, *join.left);
  const ScopeRelation left = relations.back();
  const std::size_t left_count = relations.size();
  {
    ScopeRelations lateral_relations = scope.relations;
    for (const ScopeRelation& relation : relations) {
      lateral_relations.push_back(relation);
      lateral_relations.back().is_referenceable =
          join.kind == ast::Join::Kind::kInner || join.kind == ast::Join::Kind::kLeft;
    }
    const ScopedAssignment guard(scope.relations, std::move(lateral_relations));
    append_relations(relations, bind_from_item(scope, *join.right));
  }
  const ScopeRelation& right = relations.back();

  ExpressionList conditions;
  ScopeRelation result{
      .columns = merge_join_columns(scope, join, left.columns, right.columns, conditions)};
  {
    const ScopedAssignment guard(scope.relations, relations);
    bind_conjuncts(scope, join.condition, {"JOIN conditions"}, conditions);
  }
  result.relation = make_join(join.kind, left.relation, right.relation, std::move(conditions));

  for (std::size_t index = 0; index < relations.size(); ++index) {
    const auto nulling_kind = index < left_count ? ast::Join::Kind::kRight : ast::Join::Kind::kLeft;
    if ((join.kind == nulling_kind || join.kind == ast::Join::Kind::kFull) &&
        relations[index].row_marker == nullptr) {
      relations[index].row_marker = std::make_shared<ExpressionPtr>();
    }
  }

  if (BindingRecord* record = scope.state.context.record)
    record->has_join_alias |= !alias.name.empty();
  // An alias hides the inputs. Otherwise only those with a name remain useful.
  std::erase_if(relations, [&](const ScopeRelation& relation) {
    return !alias.name.empty() || relation.name.empty();
  });
  for (ScopeRelation& relation : relations) relation.has_visible_columns = false;
  relations.push_back(std::move(result));
  return relations;
}

ScopeRelations bind_from_item(Scope& scope, const ast::FromItem& item) {
  check_stack_depth();
  count_relation(scope.state);
  ScopeRelations relations = std::visit(
      [&]<typename Node>(const Node& node) -> ScopeRelations {
        if constexpr (std::is_same_v<Node, ast::Join>) {
          return bind_join(scope, node, item.alias);
        } else {
          return {bind_node(scope, node, item.alias)};
        }
      },
      item.node);
  apply_alias(relations.back(), item.alias);
  // Column aliases are positional, so a view's text would change its meaning without the columns.
  for (std::size_t index = 0; index < item.alias.column_names.size(); ++index) {
    record_column_use(scope, *relations.back().columns[index].value);
  }
  scope.from_names.push_back(relations.back().name);
  return relations;
}

}  // namespace

std::vector<RelationPtr> bind_from_items(Scope& scope, const std::vector<ast::FromItemPtr>& items) {
  std::vector<RelationPtr> inputs;
  for (const ast::FromItemPtr& item : items) {
    const ScopeRelations relations = bind_from_item(scope, *item);
    append_relations(scope.relations, relations);
    inputs.push_back(relations.back().relation);
  }
  return inputs;
}

ScopeRelation bind_table(Scope& scope, const TablePtr& table, std::string_view alias) {
  BoundStatement& statement = scope.state.statement;
  const Slot first_slot = allocate_row_slots(statement, *table, alias);
  statement.allocate_slot();  // For the row's key.
  ScopeRelation relation = make_table_scope(*table, alias, first_slot);
  relation.relation =
      make_relation(TableRelation{.table = table,
                                  .alias = relation.name,
                                  .first_slot = first_slot,
                                  .indexes = bind_indexes(scope.state, *table, first_slot)});
  return relation;
}

TablePtr resolve_table(Scope& scope, const ast::RelationName& name, LockMode mode,
                       PrivilegeSet privileges) {
  if (scope.view == nullptr) scope.state.context.catalog.check_schema_usage(name.schema);
  TablePtr table = scope.state.context.catalog.get_table(name);
  if (table->kind == RelationKind::kVirtualTable) return table;
  BoundStatement& statement = scope.state.statement;
  require_table_lock(statement, table->id, mode);
  if (scope.view == nullptr) statement.required_privileges[table->id] |= privileges;
  if (scope.view == nullptr &&
      std::ranges::count(statement.named_relations, table->id, &ViewDependency::table_id) == 0) {
    statement.named_relations.push_back(
        {table->id, static_cast<ColumnNumber>(table->columns.size())});
  }
  return table;
}

void require_table_lock(BoundStatement& statement, ObjectId table_id, LockMode mode) {
  const auto entry = std::ranges::find(statement.table_locks, table_id, &TableLock::table_id);
  if (entry == statement.table_locks.end()) {
    statement.table_locks.push_back({table_id, mode});
  } else if (!is_at_least(entry->mode, mode)) {
    entry->mode = mode;
  }
}

std::vector<ScopeColumn> allocate_columns(BoundStatement& statement, std::string_view relation_name,
                                          const std::vector<ResultColumn>& columns,
                                          std::vector<Slot>& slots) {
  std::vector<ScopeColumn> result;
  for (const ResultColumn& column : columns) {
    slots.push_back(statement.allocate_slot(
        {relation_name.empty() ? column.name : fmt::format("{}.{}", relation_name, column.name),
         column.table_oid, column.column_number}));
    result.push_back({column.name, make_slot(slots.back(), column.type_id, column.type_modifier)});
  }
  return result;
}

}  // namespace holdfast::sql

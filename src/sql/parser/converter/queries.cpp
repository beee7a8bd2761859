// Converts SELECT, VALUES, INSERT, UPDATE, DELETE and MERGE.

#include <algorithm>
#include <set>
#include <utility>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

ast::Alias convert_alias(const Alias* alias) {
  if (alias == nullptr) return {};
  return {alias->aliasname, get_strings(alias->colnames)};
}

ast::Insert::Overriding convert_overriding(OverridingKind kind) {
  using enum ast::Insert::Overriding;
  if (kind == OVERRIDING_SYSTEM_VALUE) return kSystemValue;
  return kind == OVERRIDING_USER_VALUE ? kUserValue : kNone;
}

LockMode convert_lock_strength(LockClauseStrength strength) {
  switch (strength) {
    case LCS_FORKEYSHARE:
      return LockMode::kForKeyShare;
    case LCS_FORSHARE:
      return LockMode::kForShare;
    case LCS_FORNOKEYUPDATE:
      return LockMode::kForNoKeyUpdate;
    default:
      return LockMode::kForUpdate;
  }
}

ast::LockingClause::WaitAction convert_wait_policy(LockWaitPolicy policy) {
  using WaitAction = ast::LockingClause::WaitAction;
  if (policy == LockWaitSkip) return WaitAction::kSkipLocked;
  return policy == LockWaitError ? WaitAction::kNoWait : WaitAction::kWait;
}

}  // namespace

ast::QueryPtr Converter::convert_query(const Node& node) {
  const DepthGuard guard(*this);
  std::vector<const WindowDef*> outer_windows = std::exchange(named_windows_, {});
  auto query = std::make_shared<ast::Query>();
  has_write_or_lock_ |= node.type != T_SelectStmt;
  switch (node.type) {
    case T_SelectStmt:
      convert_select(wrapped_script_.unwrap_select(cast_node<SelectStmt>(&node)), *query);
      break;
    case T_InsertStmt: {
      const auto& statement = cast_node<InsertStmt>(&node);
      convert_with_clause(statement.withClause, *query);
      query->body = convert_insert(statement);
      break;
    }
    case T_UpdateStmt: {
      const auto& statement = cast_node<UpdateStmt>(&node);
      convert_with_clause(statement.withClause, *query);
      query->body =
          ast::Update{.table = convert_relation_name(*statement.relation),
                      .alias = convert_alias(statement.relation->alias).name,
                      .assignments = convert_assignments(statement.targetList, statement.relation),
                      .from = convert_from_items(statement.fromClause),
                      .where = convert_expression(statement.whereClause),
                      .returning = convert_select_items(statement.returningList)};
      break;
    }
    case T_DeleteStmt: {
      const auto& statement = cast_node<DeleteStmt>(&node);
      convert_with_clause(statement.withClause, *query);
      query->body = ast::Delete{.table = convert_relation_name(*statement.relation),
                                .alias = convert_alias(statement.relation->alias).name,
                                .from = convert_from_items(statement.usingClause),
                                .where = convert_expression(statement.whereClause),
                                .returning = convert_select_items(statement.returningList)};
      break;
    }
    case T_MergeStmt:
      convert_with_clause(cast_node<MergeStmt>(&node).withClause, *query);
      query->body = convert_merge(cast_node<MergeStmt>(&node));
      break;
    default:
      throw_unsupported("a nested statement other than SELECT, VALUES, INSERT, UPDATE or DELETE");
  }
  named_windows_ = std::move(outer_windows);
  return query;
}

void Converter::convert_with_clause(const WithClause* clause, ast::Query& query) {
  if (clause == nullptr) return;
  query.is_recursive = clause->recursive;
  for (const CommonTableExpr* cte : get_elements<CommonTableExpr>(clause->ctes)) {
    reject_feature_if(cte->search_clause != nullptr || cte->cycle_clause != nullptr,
                      "SEARCH or CYCLE in a WITH query");
    query.ctes.push_back(
        {.name = cte->ctename,
         .column_names = get_strings(cte->aliascolnames),
         .is_materialized = cte->ctematerialized == CTEMaterializeDefault
                                ? std::nullopt
                                : std::optional(cte->ctematerialized == CTEMaterializeAlways),
         .query = convert_query(*cte->ctequery),
         .location = convert_location(cte->location)});
  }
}

void Converter::convert_select(const SelectStmt& statement, ast::Query& query) {
  if (statement.intoClause != nullptr && statement.intoClause != select_into_target_) {
    throw_error_at(statement.intoClause->rel->location, sqlstate::kSyntaxError,
                   "SELECT ... INTO is not allowed here");
  }
  reject_feature_if(statement.limitOption == kLimitOptionWithTies, "FETCH FIRST WITH TIES");
  convert_with_clause(statement.withClause, query);
  const std::vector<const WindowDef*> windows = get_elements<WindowDef>(statement.windowClause);
  // Resolving a chain of references takes cubic time.
  constexpr std::size_t kMaxDefinitionCount = 256;
  if (windows.size() > kMaxDefinitionCount) {
    throw_sql_error(
        sqlstate::kStatementTooComplex,
        "a WINDOW clause can have at most " + std::to_string(kMaxDefinitionCount) + " definitions");
  }
  // A definition must be valid even if no call uses it.
  std::vector<ast::Window> definitions;
  definitions.reserve(windows.size());
  for (const WindowDef* window : windows)
    definitions.push_back(convert_named_window(window->name, window->location, windows));
  named_windows_ = windows;

  if (statement.op != SETOP_NONE) {
    using Kind = ast::SetOperation::Kind;
    query.body = ast::SetOperation{.kind = statement.op == SETOP_UNION       ? Kind::kUnion
                                           : statement.op == SETOP_INTERSECT ? Kind::kIntersect
                                                                             : Kind::kExcept,
                                   .is_all = statement.all,
                                   .left = convert_query(cast_node<Node>(statement.larg)),
                                   .right = convert_query(cast_node<Node>(statement.rarg))};
  } else if (statement.valuesLists != nullptr) {
    auto& values = query.body.emplace<ast::Values>();
    for (const List* row : get_elements<List>(statement.valuesLists)) {
      values.rows.push_back(convert_expressions(row));
    }
  } else {
    auto& select = query.body.emplace<ast::Select>(convert_select_body(statement));
    select.named_windows = std::move(definitions);
  }

  query.order_by = convert_sort_items(statement.sortClause);
  query.limit = convert_expression(statement.limitCount);
  query.offset = convert_expression(statement.limitOffset);
  for (const LockingClause* clause : get_elements<LockingClause>(statement.lockingClause)) {
    has_write_or_lock_ = true;
    query.locking_clauses.push_back({convert_lock_strength(clause->strength),
                                     convert_wait_policy(clause->waitPolicy),
                                     convert_relation_names(clause->lockedRels)});
  }
}

ast::Select Converter::convert_select_body(const SelectStmt& statement) {
  ast::Select select{.is_distinct = statement.distinctClause != nullptr,
                     .distinct_on = convert_expressions(statement.distinctClause),
                     .items = convert_select_items(statement.targetList),
                     .from = convert_from_items(statement.fromClause),
                     .where = convert_expression(statement.whereClause),
                     .having = convert_expression(statement.havingClause)};
  // A plain DISTINCT is a list of one null pointer.
  std::erase(select.distinct_on, nullptr);
  select.grouping_sets = convert_group_items(statement.groupClause, select.group_by);
  select.has_distinct_sets = statement.groupDistinct;
  if (statement.groupClause == nullptr ||
      (select.grouping_sets.size() == 1 && !select.group_by.empty()))
    select.grouping_sets.clear();
  return select;
}

ast::Insert Converter::convert_insert(const InsertStmt& statement) {
  ast::Insert insert{.table = convert_relation_name(*statement.relation),
                     .alias = convert_alias(statement.relation->alias).name,
                     .overriding = convert_overriding(statement.override),
                     .returning = convert_select_items(statement.returningList)};
  for (ast::Assignment& target : convert_assignments(statement.cols)) {
    insert.columns.push_back(std::move(target.columns.front()));
  }
  if (statement.selectStmt != nullptr) insert.source = convert_query(*statement.selectStmt);
  if (statement.onConflictClause != nullptr) {
    insert.on_conflict = convert_on_conflict(*statement.onConflictClause, *statement.relation);
  }
  return insert;
}

ast::Merge Converter::convert_merge(const MergeStmt& statement) {
  ast::Merge merge{.table = convert_relation_name(*statement.relation),
                   .alias = convert_alias(statement.relation->alias).name,
                   .from = {convert_from_item(*statement.sourceRelation)},
                   .where = convert_expression(statement.joinCondition)};
  std::set<bool> exhausted_cases;
  for (const MergeWhenClause* source : get_elements<MergeWhenClause>(statement.mergeWhenClauses)) {
    if (exhausted_cases.contains(source->matched))
      throw_sql_error(sqlstate::kSyntaxError,
                      "unreachable WHEN clause specified after unconditional WHEN clause");
    if (source->condition == nullptr) exhausted_cases.insert(source->matched);
    ast::MergeClause clause{source->matched, convert_expression(source->condition)};
    if (source->commandType == CMD_UPDATE) {
      clause.action =
          ast::Update{.assignments = convert_assignments(source->targetList, statement.relation)};
    } else if (source->commandType == CMD_DELETE) {
      clause.action = ast::Delete{};
    } else if (source->commandType == CMD_INSERT) {
      auto& insert = clause.action.emplace<ast::Insert>();
      insert.overriding = convert_overriding(source->override);
      for (ast::Assignment& target : convert_assignments(source->targetList))
        insert.columns.push_back(std::move(target.columns.front()));
      if (source->values != nullptr) {
        insert.source = std::make_shared<ast::Query>(
            ast::Query{.body = ast::Values{{convert_expressions(source->values)}}});
      }
    }
    merge.clauses.push_back(std::move(clause));
  }
  return merge;
}

ast::OnConflict Converter::convert_on_conflict(const OnConflictClause& clause,
                                               const RangeVar& table) {
  ast::OnConflict converted{.is_update = clause.action == ONCONFLICT_UPDATE,
                            .assignments = convert_assignments(clause.targetList, &table),
                            .where = convert_expression(clause.whereClause),
                            .location = convert_location(clause.location)};
  if (clause.infer != nullptr) {
    for (const IndexElem* key : get_elements<IndexElem>(clause.infer->indexElems)) {
      converted.index_keys.push_back(convert_index_key(*key).expression);
    }
    converted.index_predicate = convert_expression(clause.infer->whereClause);
    converted.constraint_name = copy_string(clause.infer->conname);
  } else if (converted.is_update) {
    throw_error_at(clause.location, sqlstate::kSyntaxError,
                   "ON CONFLICT DO UPDATE requires inference specification or constraint name");
  }
  return converted;
}

// `SET a[i] = x, a[j] = y` becomes `SET a = assign_subscript(assign_subscript(a, x, i), y, j)`.
void Converter::add_subscript_assignment(std::vector<ast::Assignment>& assignments,
                                         const ResTarget& target, const RangeVar& table) {
  reject_feature_if(target.val->type == T_MultiAssignRef || target.val->type == T_SetToDefault,
                    "this assignment to an array element");
  ast::FunctionCall call{.name = "assign_subscript",
                         .arguments = {nullptr, convert_expression(target.val)}};
  for (const Node* step : get_elements(target.indirection)) {
    reject_feature_if(step->type != T_A_Indices || cast_node<A_Indices>(step).is_slice,
                      "assignment to a slice or to a field of a column");
    call.arguments.push_back(convert_expression(cast_node<A_Indices>(step).uidx));
  }
  auto assignment = std::ranges::find_if(assignments, [&](const ast::Assignment& other) {
    const auto* other_call = std::get_if<ast::FunctionCall>(&other.value->node);
    return other.columns[0].name == target.name && other_call != nullptr &&
           other_call->name == call.name;
  });
  if (assignment == assignments.end()) {
    const ast::ColumnReference column{
        {table.alias != nullptr ? table.alias->aliasname : table.relname,
         std::string(target.name)}};
    assignment = assignments.insert(assignment, {{{target.name, convert_location(target.location)}},
                                                 ast::make_expression(column)});
  }
  call.arguments[0] = assignment->value;
  assignment->value = ast::make_expression(std::move(call));
}

std::vector<ast::Assignment> Converter::convert_assignments(const List* list,
                                                            const RangeVar* table) {
  constexpr int kMaxSubscriptedCount = 100;  // It bounds the depth of the tree.
  std::vector<ast::Assignment> assignments;
  int subscripted_count = 0;
  for (const ResTarget* target : get_elements<ResTarget>(list)) {
    if (target->indirection != nullptr) {
      reject_feature_if(table == nullptr || ++subscripted_count > kMaxSubscriptedCount,
                        "this assignment to a part of a column");
      add_subscript_assignment(assignments, *target, *table);
      continue;
    }
    if (target->val == nullptr || target->val->type != T_MultiAssignRef) {
      assignments.push_back({.value = convert_expression(target->val)});
    } else if (const auto& field = cast_node<MultiAssignRef>(target->val); field.colno == 1) {
      assignments.push_back({.value = convert_assigned_row(field.source), .is_row = true});
    }
    assignments.back().columns.push_back({target->name, convert_location(target->location)});
  }
  return assignments;
}

ast::ExpressionPtr Converter::convert_assigned_row(const Node* source) {
  if (source->type == T_RowExpr) return convert_expression(source);
  reject_feature_if(
      source->type != T_SubLink || cast_node<SubLink>(source).subLinkType != EXPR_SUBLINK,
      "a multiple-column assignment from anything but a row or a subquery");
  const auto& link = cast_node<SubLink>(source);
  return ast::make_expression(
      ast::Subquery{.kind = ast::Subquery::Kind::kRow, .query = convert_query(*link.subselect)},
      convert_location(link.location));
}

std::vector<ast::SelectItem> Converter::convert_select_items(const List* list) {
  std::vector<ast::SelectItem> items;
  for (const ResTarget* target : get_elements<ResTarget>(list)) {
    items.push_back({convert_expression(target->val), copy_string(target->name)});
  }
  return items;
}

std::vector<ast::FromItemPtr> Converter::convert_from_items(const List* list) {
  std::vector<ast::FromItemPtr> items;
  for (const Node* node : get_elements(list)) items.push_back(convert_from_item(*node));
  return items;
}

ast::FromItemPtr Converter::convert_from_item(const Node& node) {
  const DepthGuard guard(*this);
  auto item = std::make_shared<ast::FromItem>();
  switch (node.type) {
    case T_RangeVar: {
      const auto& relation = cast_node<RangeVar>(&node);
      *item = {ast::TableReference{convert_relation_name(relation)}, convert_alias(relation.alias)};
      break;
    }
    case T_RangeSubselect: {
      const auto& range = cast_node<RangeSubselect>(&node);
      *item = {ast::DerivedTable{convert_query(*range.subquery), range.lateral},
               convert_alias(range.alias)};
      break;
    }
    case T_RangeFunction: {
      const auto& range = cast_node<RangeFunction>(&node);
      std::vector<ast::FunctionTable> calls;
      for (const List* function : get_elements<List>(range.functions)) {
        const std::vector<const Node*> parts = get_elements(function);
        if (range.coldeflist != nullptr && (parts[1] != nullptr || !calls.empty()))
          throw_sql_error(sqlstate::kSyntaxError,
                          "put the column definition list of each function inside ROWS FROM");
        calls.push_back({convert_expression(parts[0]), range.ordinality});
        for (const ColumnDef* column : get_elements<ColumnDef>(
                 parts[1] != nullptr ? &cast_node<List>(parts[1]) : range.coldeflist)) {
          reject_feature_if(column->collClause != nullptr, "COLLATE in a column definition list");
          calls.back().column_definitions.emplace_back(column->colname,
                                                       convert_type_name(*column->typeName));
        }
      }
      ast::FunctionTable table = calls.front();
      table.later_calls.assign(calls.begin() + 1, calls.end());
      *item = {std::move(table), convert_alias(range.alias)};
      break;
    }
    case T_JoinExpr: {
      const auto& join = cast_node<JoinExpr>(&node);
      *item = {convert_join(join), convert_alias(join.alias)};
      break;
    }
    default:
      throw_unsupported(node.type == T_RangeTableSample ? "TABLESAMPLE" : "XMLTABLE");
  }
  return item;
}

ast::Join Converter::convert_join(const JoinExpr& join) {
  using Kind = ast::Join::Kind;
  return {.kind = join.jointype == JOIN_LEFT    ? Kind::kLeft
                  : join.jointype == JOIN_RIGHT ? Kind::kRight
                  : join.jointype == JOIN_FULL  ? Kind::kFull
                                                : Kind::kInner,
          .left = convert_from_item(*join.larg),
          .right = convert_from_item(*join.rarg),
          .condition = convert_expression(join.quals),
          .using_columns = get_strings(join.usingClause),
          .is_natural = join.isNatural,
          .using_alias = convert_alias(join.join_using_alias).name};
}

// Text is ordered by bytes, so the pattern operator classes equal the default ones.
ast::SortItem Converter::convert_index_key(const IndexElem& element) {
  if (element.collation != nullptr) convert_collation(element.collation);
  reject_feature_if(element.opclassopts != nullptr, "a parameter of an operator class");
  return make_sort_item(element.name != nullptr
                            ? ast::make_expression(ast::ColumnReference{{element.name}})
                            : convert_expression(element.expr),
                        element.ordering, element.nulls_ordering);
}

ast::RelationName Converter::convert_relation_name(const RangeVar& relation) const {
  reject_feature_if(relation.catalogname != nullptr, "a database name in a relation name");
  return {copy_string(relation.schemaname), relation.relname, convert_location(relation.location),
          !relation.inh};
}

std::vector<ast::RelationName> Converter::convert_relation_names(const List* list) const {
  std::vector<ast::RelationName> names;
  for (const RangeVar* relation : get_elements<RangeVar>(list)) {
    names.push_back(convert_relation_name(*relation));
  }
  return names;
}

}  // namespace holdfast::sql::converter

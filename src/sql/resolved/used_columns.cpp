#include "sql/resolved/used_columns.h"

#include "sql/resolved/tree_walk.h"

namespace holdfast::sql {
namespace {

struct WrittenColumnCollector {
  void operator()(std::monostate /*no_write*/) const {}
  void operator()(const resolved::Delete& /*deletion*/) const {}
  void operator()(const resolved::Update& update) const { add_assignments(update.assignments); }
  void operator()(const resolved::Insert& insert) const {
    for (const resolved::ColumnValue& column : insert.values)
      columns[{table_id, column.number}] |= kInsertPrivilege;
    if (!insert.on_conflict) return;
    add_assignments(insert.on_conflict->assignments);
    if (insert.on_conflict->constraint_index_id != kNoObject)
      columns[{table_id, 0}] |= kSelectPrivilege;
  }
  void operator()(const resolved::Merge& merge) const {
    for (const resolved::MergeClause& clause : merge.clauses) std::visit(*this, clause.action);
  }

  void add_assignments(const std::vector<resolved::Assignment>& assignments) const {
    for (const resolved::Assignment& assignment : assignments) {
      for (const resolved::ColumnValue& column : assignment.values)
        columns[{table_id, column.number}] |= kUpdatePrivilege;
    }
  }

  ObjectId table_id;
  PrivilegesByPart& columns;
};

TreeVisitor make_visitor(PrivilegesByPart& columns) {
  const auto add_read = [&columns](const ResolvedExpression& node, EnclosingQueries queries) {
    const resolved::RelationReference* relation = find_referenced_relation(node);
    if (relation == nullptr || relation->levels_up >= queries.size()) return;
    const ResolvedQuery& owner = *queries[queries.size() - 1 - relation->levels_up];
    const auto* table = std::get_if<resolved::Table>(&owner.relations[relation->index].source);
    if (table == nullptr) return;
    const auto* column = node.find_node<resolved::Column>();
    columns[{table->id, column != nullptr ? column->number : 0}] |= kSelectPrivilege;
  };
  const auto add_writes = [&columns](const ResolvedQuery& query) {
    if (query.has_write())
      std::visit(WrittenColumnCollector{query.find_body<resolved::Table>()->id, columns},
                 query.write);
  };
  return {add_read, add_writes};
}

}  // namespace

void collect_used_columns(const ResolvedQuery& query, PrivilegesByPart& columns) {
  visit_nodes(query, make_visitor(columns));
}

void collect_used_columns(const ResolvedExpression& expression, PrivilegesByPart& columns) {
  visit_nodes(expression, make_visitor(columns));
}

}  // namespace holdfast::sql

#include "sql/resolved/tree_walk.h"

#include <vector>

#include "common/fiber.h"
#include "common/overloaded.h"

namespace holdfast::sql {
namespace {

class TreeWalker {
 public:
  explicit TreeWalker(const TreeVisitor& visitor) : visitor_(visitor) {}

  void visit_part(const ResolvedExpression& expression) {
    check_stack_depth();
    if (visitor_.visit_expression) visitor_.visit_expression(expression, queries_);
    visit_part(expression.arguments);
    std::visit(Overloaded{
                   [&](const resolved::AggregateCall& node) {
                     visit_parts(node.order_by, node.filter, node.window);
                   },
                   [&](const resolved::WindowCall& node) { visit_part(node.window); },
                   [&](const resolved::Subquery& node) { visit_part(node.query); },
                   [&](const resolved::Subscript& node) { visit_part(node.dimensions); },
                   [](const auto&) {},
               },
               expression.node);
  }

  void visit_part(const ResolvedQuery& query) {
    check_stack_depth();
    if (visitor_.visit_query) visitor_.visit_query(query);
    queries_.push_back(&query);
    visit_parts(query.ctes, query.relations, query.where, query.group_by, query.having,
                query.windows, query.outputs, query.distinct_on, query.order_by, query.limit,
                query.offset);
    visit_part(query.write);
    queries_.pop_back();
  }

 private:
  void visit_part(const resolved::Relation& relation) {
    std::visit(
        Overloaded{
            [](const resolved::Table&) {},
            [](const resolved::CteReference&) {},
            [&](const resolved::DerivedTable& source) { visit_part(source.query); },
            [&](const resolved::FunctionTable& source) { visit_part(source.calls); },
            [&](const resolved::Join& source) {
              visit_parts(source.merged_columns, source.condition);
            },
            [&](const resolved::Values& source) { visit_part(source.rows); },
            [&](const resolved::SetOperation& source) { visit_parts(source.left, source.right); },
        },
        relation.source);
  }

  void visit_part(const resolved::Window& window) {
    visit_parts(window.partition_by, window.order_by, window.frame_start.offset,
                window.frame_end.offset);
  }
  void visit_part(const resolved::SubscriptDimension& dimension) {
    visit_parts(dimension.lower, dimension.upper);
  }
  void visit_part(const resolved::MergedColumn& column) {
    visit_parts(column.equality, column.value);
  }
  static void visit_part(std::monostate /*no_write*/) {}
  static void visit_part(const resolved::Delete& /*deletion*/) {}
  void visit_part(const resolved::Insert& insert) {
    visit_part(insert.values);
    if (const auto& clause = insert.on_conflict)
      visit_parts(clause->index_keys, clause->index_predicate, clause->assignments,
                  clause->condition);
  }
  void visit_part(const resolved::Update& update) { visit_part(update.assignments); }
  void visit_part(const resolved::Merge& merge) { visit_part(merge.clauses); }
  void visit_part(const resolved::MergeClause& clause) {
    visit_parts(clause.condition, clause.action);
  }
  void visit_part(const resolved::Assignment& item) { visit_parts(item.row, item.values); }
  void visit_part(const resolved::ColumnValue& column) { visit_part(column.value); }
  void visit_part(const resolved::SortKey& key) { visit_part(key.value); }
  void visit_part(const resolved::ValuesRow& row) { visit_part(row.values); }
  void visit_part(const resolved::OutputColumn& output) { visit_part(output.value); }
  void visit_part(const resolved::CommonTableExpression& cte) { visit_part(cte.query); }

  template <typename Part>
  void visit_part(const std::shared_ptr<const Part>& part) {
    if (part != nullptr) visit_part(*part);
  }
  template <typename Part>
  void visit_part(const std::vector<Part>& parts) {
    for (const Part& part : parts) visit_part(part);
  }
  template <typename... Parts>
  void visit_part(const std::variant<Parts...>& part) {
    std::visit([this](const auto& alternative) { this->visit_part(alternative); }, part);
  }
  template <typename... Parts>
  void visit_parts(const Parts&... parts) {
    (visit_part(parts), ...);
  }

  const TreeVisitor& visitor_;
  std::vector<const ResolvedQuery*> queries_;
};

}  // namespace

void visit_nodes(const ResolvedExpression& expression, const TreeVisitor& visitor) {
  TreeWalker(visitor).visit_part(expression);
}

void visit_nodes(const ResolvedQuery& query, const TreeVisitor& visitor) {
  TreeWalker(visitor).visit_part(query);
}

const resolved::RelationReference* find_referenced_relation(const ResolvedExpression& expression) {
  if (const auto* column = expression.find_node<resolved::Column>()) return &column->relation;
  if (const auto* row = expression.find_node<resolved::WholeRow>()) return &row->relation;
  return nullptr;
}

TreeProperties compute_properties(const ResolvedExpression& expression) {
  TreeProperties properties;
  const auto add_node = [&properties](const ResolvedExpression& node, EnclosingQueries queries) {
    ++properties.node_count;
    if (const resolved::RelationReference* relation = find_referenced_relation(node)) {
      properties.has_local_column |= relation->levels_up == queries.size();
      properties.has_outer_column |= relation->levels_up > queries.size();
    }
    if (const auto* call = node.find_node<resolved::Call>()) {
      properties.is_volatile |= get_function(call->function_id).volatility == Volatility::kVolatile;
    }
    properties.has_aggregate_or_window |=
        queries.empty() && node.has_node<resolved::AggregateCall, resolved::WindowCall>();
    properties.has_subquery |= node.has_node<resolved::Subquery>();
  };
  visit_nodes(expression, {.visit_expression = add_node});
  return properties;
}

}  // namespace holdfast::sql

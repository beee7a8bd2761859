#include "sql/distribution/claim_followers.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/fiber.h"
#include "sql/distribution/key_facts.h"

namespace holdfast::sql {
namespace {

// The column of the claimed table that each slot or output has. 0: none.
using SlotColumns = std::map<Slot, ColumnNumber>;
using OutputColumns = std::vector<ColumnNumber>;

// Collects the relations whose rows must meet `conditions`, and adds those of their joins.
void flatten_joins(Relation& relation, std::vector<Relation*>& inputs, ExpressionList& conditions) {
  check_stack_depth();
  if (auto* join = std::get_if<InnerJoin>(&relation.node)) {
    for (const ExpressionPtr& condition : join->conditions) append_conjuncts(condition, conditions);
    for (const RelationPtr& input : join->inputs) flatten_joins(*input, inputs, conditions);
  } else if (auto* outer_join = std::get_if<OuterJoin>(&relation.node);
             outer_join != nullptr && outer_join->kind == JoinKind::kLeft) {
    flatten_joins(*outer_join->left, inputs, conditions);
  } else {
    inputs.push_back(&relation);
  }
}

const Relation& find_sole_input(const Relation& relation) {
  const auto* join = std::get_if<InnerJoin>(&relation.node);
  return join != nullptr && join->inputs.size() == 1 ? find_sole_input(*join->inputs[0]) : relation;
}

SlotColumns map_table_columns(const TableRelation& table) {
  SlotColumns columns;
  for (Slot slot = table.first_slot; slot < table.get_key_slot(); ++slot)
    columns[slot] = static_cast<ColumnNumber>(slot - table.first_slot + 1);
  return columns;
}

// A relabeling to another family, as in `text::citext`, selects another equality than the key's.
ColumnNumber find_column(const SlotColumns& columns, const ExpressionPtr& expression) {
  const ExpressionPtr& value = strip_relabeling(expression);
  if (!have_same_family(value->type_id, expression->type_id)) return 0;
  const auto entry =
      value->kind == ExpressionKind::kSlot ? columns.find(value->index) : columns.end();
  return entry != columns.end() ? entry->second : ColumnNumber{0};
}

class FollowerFinder {
 public:
  FollowerFinder(const BoundStatement& statement, const BoundQuery& claiming_query,
                 const TableRelation& claimed_table)
      : statement_(statement), claiming_query_(claiming_query), claimed_table_(claimed_table) {}

  void visit_query(BoundQuery& query) {
    std::vector<Relation*> inputs;
    ExpressionList conditions;
    for (const ExpressionPtr& condition : query.conditions) append_conjuncts(condition, conditions);
    flatten_joins(*query.from, inputs, conditions);
    for (Relation* input : inputs) {
      auto* table = std::get_if<TableRelation>(&input->node);
      if (table == nullptr || table == &claimed_table_ ||
          table->table->id != claimed_table_.table->id ||
          table->members.size() != claimed_table_.members.size() ||
          (table->lock && !is_at_least(claimed_table_.lock->mode, table->lock->mode)))
        continue;
      const SlotColumns columns = map_table_columns(*table);
      const auto is_key_source = [&](const Relation* source) {
        return has_primary_key(match_join(columns, map_columns(*source), conditions));
      };
      const auto is_key_test = [&](const ExpressionPtr& condition) {
        return has_primary_key(match_subquery(columns, *condition));
      };
      if (std::ranges::any_of(inputs, is_key_source) ||
          std::ranges::any_of(conditions, is_key_test))
        followers.push_back(table);
    }
  }

  std::vector<TableRelation*> followers;

 private:
  [[nodiscard]] bool has_primary_key(const std::set<ColumnNumber>& columns) const {
    return std::ranges::all_of(
        claimed_table_.table->find_primary_key()->keys,
        [&](const IndexKey& key) { return columns.contains(key.column_number); });
  }

  // In both of these, the columns of one row of the result are those of one claimed row.
  [[nodiscard]] OutputColumns map_outputs(const BoundQuery& query) const {
    check_stack_depth();
    const SlotColumns columns = &query == &claiming_query_
                                    ? map_table_columns(claimed_table_)
                                    : map_columns(find_sole_input(*query.from));
    OutputColumns outputs;
    for (const ExpressionPtr& output : query.outputs)
      outputs.push_back(find_column(columns, output));
    return outputs;
  }

  [[nodiscard]] SlotColumns map_columns(const Relation& relation) const {
    OutputColumns outputs;
    std::span<const Slot> slots;
    if (const auto* derived = std::get_if<QueryRelation>(&relation.node)) {
      outputs = map_outputs(*derived->query);
      slots = derived->slots;
    } else if (const auto* reference = std::get_if<CteRelation>(&relation.node);
               reference != nullptr && !reference->scan.is_work_table) {
      outputs = map_outputs(*statement_.ctes[reference->scan.cte_index]->query);
      slots = reference->scan.slots;
    }
    SlotColumns columns;
    for (std::size_t index = 0; index < slots.size(); ++index)
      columns[slots[index]] = outputs[index];
    return columns;
  }

  // These two return the `columns` that equal the same column of a claimed row.
  static std::set<ColumnNumber> match_join(const SlotColumns& columns,
                                           const SlotColumns& claimed_columns,
                                           const ExpressionList& conditions) {
    std::set<ColumnNumber> matches;
    for (const ExpressionPtr& condition : conditions) {
      for (const KeyComparison& comparison : get_key_comparisons(*condition)) {
        const ColumnNumber column = find_column(columns, comparison.operand);
        if (comparison.kind == ComparisonKind::kEqual && !comparison.is_any &&
            column == find_column(claimed_columns, comparison.value))
          matches.insert(column);
      }
    }
    return matches;
  }

  [[nodiscard]] std::set<ColumnNumber> match_subquery(const SlotColumns& columns,
                                                      const Expression& condition) const {
    std::set<ColumnNumber> matches;
    const auto add_matches = [&](const ExpressionList& operands, const BoundSubquery& subquery) {
      const OutputColumns outputs = map_outputs(*subquery.query);
      for (std::size_t index = 0; index < outputs.size(); ++index) {
        if (find_column(columns, operands[index]) == outputs[index]) matches.insert(outputs[index]);
      }
    };
    if (condition.kind == ExpressionKind::kSubquery) {
      const BoundSubquery& subquery = statement_.subqueries[condition.index];
      if (subquery.plan.kind == SubqueryKind::kAny && subquery.plan.is_hashable)
        add_matches(condition.arguments, subquery);
    }
    for (const KeyComparison& comparison : get_key_comparisons(condition)) {
      const ExpressionPtr& value = strip_relabeling(comparison.value);
      if (comparison.kind != ComparisonKind::kEqual || value->kind != ExpressionKind::kSubquery)
        continue;
      const BoundSubquery& subquery = statement_.subqueries[value->index];
      if (subquery.plan.kind == (comparison.is_any ? SubqueryKind::kArray : SubqueryKind::kScalar))
        add_matches({comparison.operand}, subquery);
    }
    return matches;
  }

  const BoundStatement& statement_;
  const BoundQuery& claiming_query_;
  const TableRelation& claimed_table_;
};

}  // namespace

std::vector<TableRelation*> find_followers(BinderState& binder, const BoundQuery& claiming_query) {
  const auto* table = std::get_if<TableRelation>(&find_sole_input(*claiming_query.from).node);
  if (table == nullptr || table->table->find_primary_key() == nullptr) return {};
  FollowerFinder finder(binder.statement, claiming_query, *table);
  KeyFactWalker(
      binder.statement, binder.context.execution.access,
      {.visit_table = [](const TableRelation&, const KeyFacts&) {},
       .visit_query = [&](BoundQuery& query, const KeyFacts&) { finder.visit_query(query); }})
      .walk_statement();
  return std::move(finder.followers);
}

}  // namespace holdfast::sql

// Implements explain_plan() of planner.h, with PostgreSQL's node names and layout.

#include <fmt/format.h>

#include <array>
#include <utility>

#include "common/fiber.h"
#include "sql/parser/sql_text.h"
#include "sql/planner/expression_printer.h"
#include "sql/planner/planner.h"

namespace holdfast::sql {
namespace {

struct NodeText {
  std::string title;
  std::vector<std::string> details;
  std::vector<NodeText> children;
};

std::string format_table(const TableSlots& target) {
  if (target.alias == target.table->name) return target.alias;
  return fmt::format("{} {}", target.table->name, target.alias);
}

std::string format_lock(const RowLock& lock) {
  constexpr std::array kWaitActions = {"", " NOWAIT", " SKIP LOCKED"};
  return fmt::format("{}{}", get_row_lock_name(lock.mode),
                     kWaitActions.at(static_cast<std::size_t>(lock.wait_action)));
}

std::string_view format_join_kind(JoinKind kind) {
  constexpr std::array kNames = {"", "Left ", "Semi ", "Anti ", "Right ", "Full ", "Right Semi "};
  return kNames.at(static_cast<std::size_t>(kind));
}

void append_lines(const NodeText& node, const std::string& title_prefix, std::size_t indentation,
                  std::vector<std::string>& lines) {
  check_stack_depth();
  lines.push_back(title_prefix + node.title);
  const std::string margin(indentation, ' ');
  constexpr std::size_t kChildIndentation = 6;
  for (const std::string& detail : node.details) lines.push_back(margin + detail);
  for (const NodeText& child : node.children) {
    append_lines(child, margin + "->  ", indentation + kChildIndentation, lines);
  }
}

class PlanDescriber {
 public:
  PlanDescriber(const StatementPlan& plan, const ast::Explain& options,
                const DeparseContext& deparse_context)
      : plan_(plan),
        options_(options),
        deparse_context_(deparse_context),
        printer_(plan.slot_names) {}

  NodeText describe_plan(const PlanNode& node) {
    check_stack_depth();
    // Projections and filters appear as a part of their input, as in PostgreSQL.
    if (const auto* projection = std::get_if<ProjectNode>(&node.operation)) {
      define_slots(projection->assignments);
      return describe_plan(*projection->input);
    }
    if (const auto* append = std::get_if<AppendNode>(&node.operation);
        append != nullptr && append->has_fallback)
      return describe_plan(*append->inputs.front().plan);
    if (const auto* filter = std::get_if<FilterNode>(&node.operation)) {
      NodeText text = describe_plan(*filter->input);
      if (filter->is_operand_check) return text;
      add_condition(text, filter->is_one_time ? "One-Time Filter" : "Filter", filter->condition);
      return text;
    }
    NodeText text;
    std::visit([&](const auto& operation) { describe_node(operation, text); }, node.operation);
    if (options_.has_costs) {
      text.title +=
          fmt::format("  (cost={:.2f} rows={:.0f})", node.estimated_cost, node.estimated_rows);
    }
    return text;
  }

  [[nodiscard]] std::vector<std::string> format_all(const ExpressionList& expressions) const {
    std::vector<std::string> parts;
    for (const ExpressionPtr& value : expressions)
      parts.push_back(printer_.format_expression(*value));
    return parts;
  }

  static void add_list(NodeText& text, std::string_view label,
                       const std::vector<std::string>& parts, std::string_view separator = ", ") {
    if (!parts.empty())
      text.details.push_back(fmt::format("{}: {}", label, fmt::join(parts, separator)));
  }

 private:
  void define_slots(const std::vector<SlotAssignment>& assignments) {
    for (const SlotAssignment& assignment : assignments) {
      printer_.define_slot(assignment.slot, assignment.value);
    }
  }

  void add_condition(NodeText& text, std::string_view label, const ExpressionPtr& condition) const {
    if (condition != nullptr) add_list(text, label, format_all({condition}));
  }

  void start_node(NodeText& text, std::string title, const std::vector<PlanPtr>& inputs) {
    text.title = std::move(title);
    for (const PlanPtr& input : inputs) {
      if (input != nullptr) text.children.push_back(describe_plan(*input));
    }
  }

  [[nodiscard]] std::string format_key_column(const ScanNode& scan, std::size_t position) const {
    const TableDefinition& table = *scan.target.table;
    const IndexKey& key = get_scan_key(scan, position);
    return key.column_number == 0
               ? format_resolved_expression(key.expression, table, deparse_context_)
               : table.get_column(key.column_number).name;
  }

  [[nodiscard]] std::vector<std::string> format_key_conditions(const ScanNode& node) const {
    std::vector<std::string> conditions;
    for (const KeyEquality& equality : node.equalities) {
      const std::string column = format_key_column(node, conditions.size());
      if (equality.value == nullptr) {
        conditions.push_back(
            fmt::format("({} {})", column,
                        equality.kind == KeyEquality::Kind::kEach ? "= each value" : "IS NULL"));
        continue;
      }
      const std::string value = printer_.format_expression(*equality.value);
      if (equality.paired_equality_index) {
        conditions.push_back(fmt::format("({} = ANY ({}) paired with {})", column, value,
                                         format_key_column(node, *equality.paired_equality_index)));
        continue;
      }
      conditions.push_back(equality.kind == KeyEquality::Kind::kAnyOf
                               ? fmt::format("({} = ANY ({}))", column, value)
                               : fmt::format("({} = {})", column, value));
    }
    const auto add_bounds = [&](const std::vector<KeyBound>& bounds, char sign) {
      for (const KeyBound& bound : bounds) {
        std::size_t position = node.equalities.size();
        std::string columns = format_key_column(node, position);
        std::string values = printer_.format_expression(*bound.value);
        for (const ExpressionPtr& value : bound.later_values) {
          columns += ", " + format_key_column(node, ++position);
          values += ", " + printer_.format_expression(*value);
        }
        conditions.push_back(
            bound.later_values.empty()
                ? fmt::format("({} {}{} {})", columns, sign, bound.is_inclusive ? "=" : "", values)
                : fmt::format("(({}) {}= ({}))", columns, sign, values));
      }
    };
    add_bounds(node.lower_bounds, '>');
    add_bounds(node.upper_bounds, '<');
    return conditions;
  }

  void describe_node(const ScanNode& node, NodeText& text) const {
    const std::vector<std::string> conditions = format_key_conditions(node);
    const bool is_backward = node.direction == ScanDirection::kBackward;
    if (node.search.index != nullptr) {
      text.title = fmt::format("Index Search using {} on {}", node.search.index->name,
                               format_table(node.target));
    } else if (node.index == nullptr ||
               (node.index->is_primary && conditions.empty() && !is_backward)) {
      text.title = "Seq Scan on " + format_table(node.target);
    } else {
      text.title =
          fmt::format("Index {}Scan {}using {} on {}", node.is_index_only ? "Only " : "",
                      is_backward ? "Backward " : "", node.index->name, format_table(node.target));
    }
    add_list(text, "Index Cond", conditions, " AND ");
    add_condition(text, "Filter", node.filter);
    if (node.lock) add_list(text, "Lock", {format_lock(*node.lock)});
  }

  static void describe_node(const VirtualScanNode& node, NodeText& text) {
    text.title = "Catalog Scan on " + format_table(node.target);
    if (node.key_column_number != 0)
      add_list(text, "Key", {node.target.table->get_column(node.key_column_number).name});
  }
  static void describe_node(const ValuesNode& node, NodeText& text) {
    text.title = node.slots.empty() ? "Result" : "Values Scan";
  }
  static void describe_node(const FilterNode& /*node*/, NodeText& /*text*/) {}
  static void describe_node(const ProjectNode& /*node*/, NodeText& /*text*/) {}

  void describe_node(const GenerateNode& node, NodeText& text) {
    start_node(text, node.input == nullptr ? "Function Scan" : "ProjectSet", {node.input});
    for (const GeneratorCall& call : node.calls) add_condition(text, "Function Call", call.call);
  }

  void describe_node(const NestedLoopNode& node, NodeText& text) {
    start_node(text,
               node.kind == JoinKind::kInner
                   ? "Nested Loop"
                   : fmt::format("Nested Loop {}Join", format_join_kind(node.kind)),
               {node.outer, node.inner});
    add_condition(text, "Join Filter", node.condition);
  }

  void describe_node(const HashJoinNode& node, NodeText& text) {
    start_node(text,
               fmt::format("{} {}Join", node.inner_keys.empty() ? "Materialized" : "Hash",
                           format_join_kind(node.kind)),
               {node.outer, node.inner});
    std::vector<std::string> conditions;
    conditions.reserve(node.inner_keys.size());
    for (std::size_t index = 0; index < node.inner_keys.size(); ++index) {
      conditions.push_back(fmt::format(
          "({})", fmt::join(format_all({node.outer_keys[index], node.inner_keys[index]}), " = ")));
    }
    add_list(text, "Hash Cond", conditions, " AND ");
    add_condition(text, "Join Filter", node.condition);
  }

  void describe_node(const AggregateNode& node, NodeText& text) {
    const std::string method = node.is_input_grouped ? "Group" : "Hash";
    start_node(text, node.group_keys.empty() ? "Aggregate" : method + "Aggregate", {node.input});
    if (node.phase != AggregatePhase::kComplete)
      text.title.insert(0, node.phase == AggregatePhase::kPartial ? "Partial " : "Finalize ");
    if (node.phase != AggregatePhase::kFinal) define_slots(node.group_keys);
    ExpressionList keys;
    for (const SlotAssignment& key : node.group_keys) keys.push_back(key.value);
    add_list(text, "Group Key", format_all(keys));
  }

  void describe_node(const SortNode& node, NodeText& text) {
    if (node.keys.empty()) return start_node(text, "Materialize", {node.input});
    start_node(text,
               node.presorted_key_count > 0 ? "Incremental Sort"
               : node.limit == nullptr      ? "Sort"
                                            : "Top-N Sort",
               {node.input});
    std::vector<std::string> keys;
    for (const SortKey& key : node.keys) {
      keys.push_back(printer_.format_slot(key.slot) + (key.is_descending ? " DESC" : ""));
      if (key.is_nulls_first != key.is_descending) {
        keys.back() += key.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
      }
    }
    add_list(text, "Sort Key", keys);
  }

  void describe_node(const DistinctNode& node, NodeText& text) {
    start_node(text, node.is_input_grouped ? "Unique" : "Hash Unique", {node.input});
  }
  void describe_node(const LimitNode& node, NodeText& text) {
    start_node(text, "Limit", {node.input});
  }
  void describe_node(const WindowNode& node, NodeText& text) {
    start_node(text, "WindowAgg", {node.input});
  }
  void describe_node(const AppendNode& node, NodeText& text) {
    std::vector<PlanPtr> inputs;
    inputs.reserve(node.inputs.size());
    for (const RowSource& input : node.inputs) inputs.push_back(input.plan);
    start_node(text, node.merge_keys.empty() ? "Append" : "Merge Append", inputs);
  }
  void describe_node(const SetOperationNode& node, NodeText& text) {
    start_node(text,
               fmt::format("HashSetOp {}{}", node.is_intersect ? "Intersect" : "Except",
                           node.is_all ? " All" : ""),
               {node.left.plan, node.right.plan});
  }
  void describe_node(const RecursiveUnionNode& node, NodeText& text) {
    start_node(text, "Recursive Union", {node.initial.plan, node.recursive.plan});
  }
  void describe_node(const CteScanNode& node, NodeText& text) const {
    text.title = fmt::format("{} Scan on {}", node.is_work_table ? "WorkTable" : "CTE",
                             plan_.ctes[node.cte_index].name);
  }
  void describe_node(const GatherNode& node, NodeText& text) {
    start_node(text, "Gather", {node.input});
  }
  void describe_node(const ResetCtesNode& node, NodeText& text) {
    start_node(text, "Correlated WITH", {node.input});
  }
  void describe_node(const LockRowsNode& node, NodeText& text) {
    start_node(text, "LockRows", {node.input});
    for (const LockRowsNode::Target& target : node.targets) {
      add_list(text, "Lock", {target.slots.alias, format_lock(target.lock)}, " ");
    }
  }
  void describe_node(const InsertNode& node, NodeText& text) {
    start_node(text, "Insert on " + node.write_plan->table->name, {node.input});
    if (node.on_conflict) {
      add_list(text, "Conflict Resolution", {node.on_conflict->is_update ? "UPDATE" : "NOTHING"});
    }
  }
  void describe_node(const UpdateNode& node, NodeText& text) {
    start_node(text, "Update on " + node.write_plan->table->name, {node.input});
  }
  void describe_node(const MergeNode& node, NodeText& text) {
    start_node(text, "Merge on " + node.write_plan->table->name, {node.input});
  }
  void describe_node(const DeleteNode& node, NodeText& text) {
    start_node(text, "Delete on " + node.write_plan->table->name, {node.input});
  }

  const StatementPlan& plan_;
  const ast::Explain& options_;
  const DeparseContext& deparse_context_;
  ExpressionPrinter printer_;
};

}  // namespace

std::vector<std::string> explain_plan(const StatementPlan& plan, const ast::Explain& options,
                                      const DeparseContext& deparse_context) {
  PlanDescriber describer(plan, options, deparse_context);
  std::vector<std::string> lines;
  const auto append_source = [&](std::string title, const RowSource& source) {
    if (source.plan == nullptr) return;
    NodeText text = describer.describe_plan(*source.plan);
    if (options.is_verbose) {
      PlanDescriber::add_list(text, "Output", describer.format_all(source.outputs));
    }
    if (!title.empty()) text = {.title = std::move(title), .children = {std::move(text)}};
    append_lines(text, "", 2, lines);
  };
  append_source("", plan.root);
  for (const CtePlan& cte : plan.ctes) append_source("CTE " + cte.name, cte.source);
  for (std::size_t index = 0; index < plan.subqueries.size(); ++index) {
    const SubqueryPlan& subquery = plan.subqueries[index];
    const std::string_view mode = subquery.is_hashable     ? " (hashed)"
                                  : subquery.is_correlated ? ""
                                                           : " (once)";
    append_source(fmt::format("SubPlan {}{}", index + 1, mode), subquery.source);
  }
  return lines;
}

}  // namespace holdfast::sql

#include "sql/executor/batch_expression.h"

#include <numeric>

#include "common/fiber.h"
#include "sql/binder/expression_analysis.h"
#include "sql/planner/prefilters.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum ExpressionKind;

// Each node has a column, which the memory limit does not count.
constexpr std::size_t kMaxNodeCount = 128;

bool has_small_results(const ExpressionPtr& expression) {
  return expression->kind == kSlot || !expression->has_slot ||
         expression->type_id == TypeId::kNumeric || get_type_info(expression->type_id).length > 0;
}

// A decoded plan lacks Expression::node_count.
std::size_t count_nodes(const Expression& expression) {
  check_stack_depth();
  std::size_t count = 1;
  for (const ExpressionPtr& argument : expression.arguments) {
    if (!expression.has_slot || count > kMaxNodeCount) break;
    count += count_nodes(*argument);
  }
  return count;
}

bool has_batch_loop(const Expression& expression) {
  const ExpressionKind kind = expression.kind;
  return (kind == kAnd || kind == kOr || kind == kNot || kind == kIsNull || kind == kCase ||
          (kind == kCall && !is_error_guard(expression))) &&
         std::ranges::all_of(expression.arguments, has_small_results);
}

}  // namespace

RowIndexes get_first_rows(std::size_t row_count) {
  static constexpr auto kRows = [] {
    std::array<std::uint16_t, kBatchCapacity> rows{};
    std::iota(rows.begin(), rows.end(), 0);
    return rows;
  }();
  return {kRows.data(), row_count};
}

void load_batch_row(const BatchColumns& columns, std::size_t row, Value* slots) {
  for (const auto& [slot, column] : columns) slots[slot] = column[row];
}

bool can_evaluate_in_batches(const ExpressionPtr& expression) {
  return !expression->has_subquery && has_small_results(expression) &&
         count_nodes(*expression) <= kMaxNodeCount;
}

BatchExpression::BatchExpression(const Expression& expression, const BatchColumns& columns,
                                 Evaluator& evaluator)
    : expression_(expression), evaluator_(evaluator) {
  check_stack_depth();
  if (expression.kind == kSlot) {
    column_ = columns.at(expression.index);
    return;
  }
  results_.resize(expression.has_slot ? kBatchCapacity : 1);
  column_ = {results_.data(), expression.has_slot ? SIZE_MAX : 0};
  if (!expression.has_slot || !has_batch_loop(expression)) {
    for (const Slot slot : get_slots(expression)) read_columns_.emplace(slot, columns.at(slot));
    return;
  }
  arguments_.reserve(expression.arguments.size());
  for (const ExpressionPtr& argument : expression.arguments)
    arguments_.emplace_back(*argument, columns, evaluator);
}

ValueColumn BatchExpression::evaluate_rows(RowIndexes rows) {
  if (rows.empty() || expression_.kind == kSlot) return column_;
  check_stack_depth();
  evaluator_.get_runtime().check_interrupts();
  const ExpressionKind kind = expression_.kind;
  if (!expression_.has_slot) {
    evaluator_.assign_value(results_[0], expression_);
  } else if (arguments_.empty()) {
    for (const std::size_t row : rows) {
      load_batch_row(read_columns_, row, evaluator_.get_slots());
      evaluator_.assign_value(results_[row], expression_);
    }
  } else if (kind == kCall) {
    evaluate_call(rows);
  } else if (kind == kCase) {
    evaluate_case(rows);
  } else if (kind == kAnd || kind == kOr) {
    evaluate_connective(rows, kind == kOr);
  } else if (const ValueColumn operand = arguments_[0].evaluate_rows(rows); kind == kIsNull) {
    for (const std::size_t row : rows) results_[row] = Value::from_bool(operand[row].is_null());
  } else {
    for (const std::size_t row : rows)
      results_[row] = operand[row].is_null() ? Value() : Value::from_bool(!operand[row].get_bool());
  }
  return column_;
}

RowIndexes BatchExpression::filter_rows(RowIndexes rows) {
  if (expression_.kind == kAnd && arguments_.empty() && !rows.empty()) {
    const bool passes = std::ranges::all_of(
        expression_.arguments,
        [&](const ExpressionPtr& conjunct) { return evaluator_.test_condition(conjunct); });
    return passes ? rows : RowIndexes();
  }
  if (expression_.kind == kAnd) {
    for (BatchExpression& conjunct : arguments_) rows = conjunct.filter_rows(rows);
    return rows;
  }
  const ValueColumn results = evaluate_rows(rows);
  return selection_.select_rows(rows, [&](std::size_t row) { return results[row].is_true(); });
}

void BatchExpression::evaluate_call(RowIndexes rows) {
  const Function& function = *expression_.function;
  for (BatchExpression& argument : arguments_) argument.evaluate_rows(rows);
  // A comparison of jsonb may need a background job.
  if (function.evaluate_batch != nullptr && expression_.argument_types[0] != TypeId::kJsonb) {
    return run_function_code(function, [&] {
      function.evaluate_batch(arguments_[0].column_, arguments_[1].column_, rows, results_.data(),
                              evaluator_.make_call_context(expression_));
    });
  }
  std::vector<Value> values(arguments_.size());
  for (const std::size_t row : rows) {
    bool has_null = false;
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = arguments_[index].column_[row];
      has_null |= values[index].is_null();
    }
    results_[row] =
        has_null && function.is_strict ? Value() : evaluator_.compute_result(expression_, values);
  }
}

void BatchExpression::evaluate_connective(RowIndexes rows, bool decisive_value) {
  for (const std::size_t row : rows) results_[row] = Value::from_bool(!decisive_value);
  for (BatchExpression& argument : arguments_) {
    const ValueColumn operand = argument.evaluate_rows(rows);
    rows = selection_.select_rows(rows, [&](std::size_t row) {
      const bool is_decisive = !operand[row].is_null() && operand[row].get_bool() == decisive_value;
      if (is_decisive || operand[row].is_null()) results_[row] = operand[row];
      return !is_decisive;
    });
  }
}

void BatchExpression::evaluate_case(RowIndexes rows) {
  const auto assign_results = [&](BatchExpression& branch, RowIndexes branch_rows) {
    const ValueColumn values = branch.evaluate_rows(branch_rows);
    for (const std::size_t row : branch_rows) results_[row] = values[row];
  };
  for (std::size_t index = 0; index + 1 < arguments_.size(); index += 2) {
    RowIndexes matches = arguments_[index].filter_rows(rows);
    assign_results(arguments_[index + 1], matches);
    rows = selection_.select_rows(rows, [&](std::size_t row) {
      if (matches.empty() || matches.front() != row) return true;
      matches = matches.subspan(1);
      return false;
    });
  }
  assign_results(arguments_.back(), rows);
}

}  // namespace holdfast::sql

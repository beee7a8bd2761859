#include "sql/statistics/statement_statistics.h"

#include <algorithm>
#include <limits>

#include "sql/catalog/authorizer.h"
#include "sql/executor/row_locking.h"
#include "sql/planner/call_effects.h"
#include "sql/planner/planner.h"

namespace holdfast::sql {
namespace {

// These two bound the time to plan a statement with very many conditions.
constexpr std::size_t kMaxAssumptionCount = 64;
constexpr int kMaxSamplePassCount = 24;

TableSlots find_read_columns(const TableRelation& table, const ExpressionList& expressions) {
  SlotSet slots;
  for (const ExpressionPtr& expression : expressions) collect_slots(*expression, slots);
  TableSlots target{.table = table.table};
  for (const Slot slot : slots)
    target.columns.push_back({static_cast<ColumnNumber>(slot - table.first_slot + 1), slot});
  return target;
}

// Returns nothing unless all of `values` are plain columns.
std::vector<ColumnNumber> list_plain_columns(const TableRelation& table,
                                             const ExpressionList& values) {
  std::vector<ColumnNumber> columns;
  for (const ExpressionPtr& value : values) {
    if (value->kind != ExpressionKind::kSlot) return {};
    columns.push_back(static_cast<ColumnNumber>(value->index - table.first_slot + 1));
  }
  return columns;
}

ExpressionList list_key_values(const ScanNode& scan) {
  ExpressionList values;
  for (const KeyEquality& equality : scan.equalities) values.push_back(equality.value);
  for (const std::vector<KeyBound>* bounds : {&scan.lower_bounds, &scan.upper_bounds}) {
    for (const KeyBound& bound : *bounds) {
      values.push_back(bound.value);
      values.insert(values.end(), bound.later_values.begin(), bound.later_values.end());
    }
  }
  return values;
}

// A plan that depends on such rows would tell the role about their values.
bool has_secret_rows(const TableDefinition& table, HiddenRows hidden_rows,
                     ExecutionContext& context) {
  return hidden_rows != HiddenRows::kNone && !can_see_all_rows(context, table);
}

}  // namespace

struct PlanningStatistics::Evaluation {
  Evaluation(ExecutionContext& context, std::size_t slot_count, std::size_t parameter_count)
      : runtime(context), evaluator(runtime, slot_count, parameter_count) {}

  StatementRuntime runtime;
  Evaluator evaluator;
};

void PlanningStatistics::start_planning(Sampling sampling) {
  was_used_ = true;
  sampling_ = sampling;
  assumptions_.clear();
  sample_pass_count_ = 0;
}

std::unique_ptr<PlanningStatistics::Evaluation> PlanningStatistics::prepare_evaluation(
    const ExpressionList& expressions) {
  std::size_t slot_count = 0;
  std::vector<Value> values;
  bool has_all_values = true;
  const auto inspect_node = [&](const ExpressionPtr& node) -> ExpressionPtr {
    const std::size_t count = std::size_t{node->index} + 1;
    if (node->kind == ExpressionKind::kSlot || node->kind == ExpressionKind::kLet)
      slot_count = std::max(slot_count, count);
    if (node->kind != ExpressionKind::kParameter) return nullptr;
    values.resize(std::max(values.size(), count));
    if (node->literal_usage != nullptr) {
      values[node->index] = node->constant;
    } else if (node->index < parameters_.size()) {
      values[node->index] = parameters_[node->index];
    } else {
      has_all_values = false;
    }
    return nullptr;
  };
  for (const ExpressionPtr& expression : expressions) {
    if (expression == nullptr) continue;
    if (may_pass_row_to_routine(*expression)) return nullptr;
    rewrite_expression(expression, inspect_node);
  }
  if (!has_all_values) return nullptr;
  auto evaluation = std::make_unique<Evaluation>(context_, slot_count, values.size());
  std::ranges::move(values, evaluation->evaluator.get_parameters().begin());
  return evaluation;
}

std::optional<double> PlanningStatistics::record_assumption(PlanAssumption assumption,
                                                            const ExpressionList& expressions) {
  if (assumptions_.size() >= kMaxAssumptionCount) return std::nullopt;
  const std::unique_ptr<Evaluation> evaluation = prepare_evaluation(expressions);
  if (evaluation == nullptr) return std::nullopt;
  assumption.count = AssumptionProbe(assumption, evaluation->evaluator).measure_count(samples_);
  assumptions_.push_back({std::move(assumption)});
  return assumptions_.back().assumption.count;
}

std::optional<double> PlanningStatistics::count_range_entries(const ScanNode& scan) {
  if (has_secret_rows(*scan.target.table, scan.hidden_rows, context_)) return std::nullopt;
  return record_assumption({.kind = PlanAssumption::Kind::kRangeEntries, .scan = scan},
                           list_key_values(scan));
}

std::optional<double> PlanningStatistics::measure_size(const ExpressionPtr& value) {
  return record_assumption({.kind = PlanAssumption::Kind::kSize, .expression = value}, {value});
}

bool PlanningStatistics::start_sample_pass(const TableRelation& table) {
  return sampling_ == Sampling::kEnabled && ++sample_pass_count_ <= kMaxSamplePassCount &&
         !has_secret_rows(*table.table, table.hidden_rows, context_);
}

std::optional<SampleMatches> PlanningStatistics::count_sample_matches(
    const TableRelation& table, const ExpressionPtr& condition) try {
  if (!start_sample_pass(table)) return std::nullopt;
  const PlanAssumption assumption{.kind = PlanAssumption::Kind::kSampleMatches,
                                  .scan = {.target = find_read_columns(table, {condition})},
                                  .expression = condition};
  if (!record_assumption(assumption, {condition})) return std::nullopt;
  const std::unique_ptr<Evaluation> evaluation = prepare_evaluation({condition});
  const SampleMatches matches = AssumptionProbe(assumption, evaluation->evaluator)
                                    .count_matches(*samples_.get_sample(*table.table, context_),
                                                   std::numeric_limits<double>::infinity());
  constexpr double kSufficientCount = AssumptionProbe::kSufficientMatchCount;
  assumptions_.back().test_cost =
      matches.sample_size * kSufficientCount / std::max(matches.match_count, kSufficientCount);
  return matches.sample_size > 0 ? std::optional(matches) : std::nullopt;
} catch (const SqlException& exception) {
  if (!is_data_error(exception)) throw;
  return std::nullopt;
}

std::optional<ValueDistribution> PlanningStatistics::describe_values(
    const TableRelation& table, const ExpressionList& values) try {
  if (sampling_ == Sampling::kDisabled) return std::nullopt;
  const std::shared_ptr<TableSample> sample = samples_.get_sample(*table.table, context_);
  if (sample->get_rows().empty()) return std::nullopt;
  const std::vector<ColumnNumber> columns = list_plain_columns(table, values);
  if (const auto distribution = sample->find_distribution(columns)) return distribution;
  if (columns.empty() && !start_sample_pass(table)) return std::nullopt;
  const std::unique_ptr<Evaluation> evaluation = prepare_evaluation(values);
  if (evaluation == nullptr) return std::nullopt;

  const RowDecoder decoder =
      make_slot_decoder(*table.table, find_read_columns(table, values).columns);
  constexpr std::size_t kMaxComparedSize = 256;
  std::vector<std::string> keys;
  std::string key;
  for (const SampledEntry& row : sample->get_rows()) {
    context_.access.check_interrupts();
    decoder.decode_row(row.key, row.value, evaluation->evaluator.get_slots());
    key.clear();
    evaluation->evaluator.append_key_values(key, values);
    keys.push_back(key.substr(0, kMaxComparedSize));
  }
  const ValueDistribution distribution = sample->describe_keys(keys);
  if (!columns.empty()) sample->add_distribution(columns, distribution);
  return distribution;
} catch (const SqlException& exception) {
  if (!is_data_error(exception)) throw;
  return std::nullopt;
}

double PlanningStatistics::count_distinct_keys(const TableDefinition& table,
                                               const IndexDefinition& index,
                                               std::size_t key_count) {
  if (sampling_ == Sampling::kDisabled) return 1;
  return samples_.get_sample(table, context_)
      ->count_distinct_keys(index, key_count, context_.access);
}

std::unique_ptr<PlanAssumptions> PlanningStatistics::take_assumptions(const StatementPlan& plan) {
  constexpr double kMaxTestCostFraction = 0.2;
  const double max_test_cost = kMaxTestCostFraction * get_total_cost(plan);
  std::vector<PlanAssumption> assumptions;
  for (RecordedAssumption& recorded : std::exchange(assumptions_, {})) {
    if (recorded.test_cost <= max_test_cost) assumptions.push_back(std::move(recorded.assumption));
  }
  if (assumptions.empty()) return nullptr;
  return std::make_unique<PlanAssumptions>(std::move(assumptions), plan);
}

}  // namespace holdfast::sql

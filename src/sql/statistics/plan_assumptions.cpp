#include "sql/statistics/plan_assumptions.h"

#include <algorithm>
#include <deque>

#include "common/prefetch.h"
#include "sql/binder/expression_analysis.h"
#include "sql/binder/expression_builder.h"
#include "sql/executor/row_locking.h"
#include "sql/types/interval.h"

namespace holdfast::sql {
namespace {

// Within this factor, another plan is seldom better by as much.
constexpr double kMaxCountRatio = 3;

// Counts below this value are equivalent.
double get_min_count(PlanAssumption::Kind kind) {
  constexpr double kMinRowCount = 30;
  return kind == PlanAssumption::Kind::kSampleMatches ? 3 : kMinRowCount;
}

bool is_count_similar(const PlanAssumption& assumption, std::optional<double> count) {
  if (!count || !assumption.count) return count == assumption.count;
  const double min_count = get_min_count(assumption.kind);
  const double ratio = std::max(*count, min_count) / std::max(*assumption.count, min_count);
  return ratio <= kMaxCountRatio && ratio >= 1 / kMaxCountRatio;
}

// For integers and timestamps.
double count_series_rows(Arguments arguments) {
  double step = 1;
  if (arguments.size() > 2) {
    step = arguments[2].get_kind() == Value::Kind::kInterval
               ? static_cast<double>(get_interval_span(arguments[2].get_interval()))
               : static_cast<double>(arguments[2].get_integer());
  }
  const double distance = static_cast<double>(arguments[1].get_integer()) -
                          static_cast<double>(arguments[0].get_integer());
  return step == 0 ? 0 : std::max(0.0, 1 + distance / step);
}

// Replaces each call that reads no column by its result for the parameters of `evaluator`.
ExpressionPtr fold_constant_calls(const ExpressionPtr& expression, Evaluator& evaluator) {
  return rewrite_expression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    // A branch that no row takes may fail.
    if (node->kind == ExpressionKind::kCase || node->kind == ExpressionKind::kCoalesce) return node;
    if (node->has_slot || node->kind != ExpressionKind::kCall) return nullptr;
    return make_constant(evaluator.evaluate_expression(*node), node->type_id, node->type_modifier);
  });
}

}  // namespace

AssumptionProbe::AssumptionProbe(const PlanAssumption& assumption, Evaluator& evaluator)
    : assumption_(assumption), evaluator_(evaluator), ranges_(assumption.scan, evaluator) {
  if (assumption.kind == PlanAssumption::Kind::kSampleMatches)
    decoder_ = make_slot_decoder(*assumption.scan.target.table, assumption.scan.target.columns);
}

std::optional<double> AssumptionProbe::measure_count(SampleCache& samples) try {
  if (assumption_.kind == PlanAssumption::Kind::kRangeEntries) return count_range_entries();
  if (assumption_.kind == PlanAssumption::Kind::kSize) return measure_size();
  const std::shared_ptr<TableSample> sample =
      samples.get_sample(*assumption_.scan.target.table, evaluator_.get_runtime().get_context());
  if (sample->get_rows().empty()) return std::nullopt;
  const SampleMatches matches = count_matches(*sample, kSufficientMatchCount);
  return matches.match_count / matches.sample_size * static_cast<double>(sample->get_rows().size());
} catch (const SqlException& exception) {
  if (!is_data_error(exception)) throw;
  return std::nullopt;
}

SampleMatches AssumptionProbe::count_matches(const TableSample& sample, double max_match_count) {
  // A prime above every sample's size. It visits each row once, and distant rows first.
  constexpr std::size_t kStride = 7411;
  constexpr std::size_t kPrefetchDistance = 2;
  constexpr std::size_t kMaxPrefetchSize = 1024;
  const std::span<const SampledEntry> rows = sample.get_rows();
  const ExpressionPtr condition = fold_constant_calls(assumption_.expression, evaluator_);
  SampleMatches matches;
  for (std::size_t index = 0; index < rows.size() && matches.match_count < max_match_count;
       ++index) {
    evaluator_.get_runtime().check_interrupts();
    __builtin_prefetch(&rows[(index + 2 * kPrefetchDistance) * kStride % rows.size()].value);
    const std::string& next_value = rows[(index + kPrefetchDistance) * kStride % rows.size()].value;
    prefetch_memory(next_value.data(), std::min(next_value.size(), kMaxPrefetchSize));
    const SampledEntry& row = rows[index * kStride % rows.size()];
    decoder_.decode_row(row.key, row.value, evaluator_.get_slots());
    ++matches.sample_size;
    if (evaluator_.test_condition(condition)) ++matches.match_count;
  }
  return matches;
}

double AssumptionProbe::count_range_entries() {
  // Past the first ranges, each measured one stands for those up to the next.
  constexpr std::size_t kMeasuredRangeCount = 8;
  constexpr std::size_t kMaxRangeCount = 100'000;
  const DataAccess& access = evaluator_.get_runtime().get_access();
  ranges_.start_ranges(nullptr, /*is_resumed=*/false);
  double total_count = 0;
  double range_count = 0;
  std::size_t next_measured_index = 0;
  for (std::size_t index = 0; index < kMaxRangeCount && ranges_.advance_range(); ++index) {
    evaluator_.get_runtime().check_interrupts();
    if (index == next_measured_index) {
      range_count =
          estimate_range_count(access, get_scanned_tree(assumption_.scan), ranges_.make_range());
      next_measured_index += 1 + index / kMeasuredRangeCount;
    }
    total_count += range_count;
  }
  ranges_.clear_values();
  return total_count;
}

double AssumptionProbe::measure_size() {
  const Expression& expression = *assumption_.expression;
  if (expression.function == nullptr || !expression.function->is_set_returning()) {
    const Value value = evaluator_.evaluate_expression(expression);
    if (value.is_null()) return kNullSize;
    return value.get_kind() == Value::Kind::kList ? static_cast<double>(value.get_elements().size())
                                                  : static_cast<double>(value.get_integer());
  }
  std::vector<Value> arguments(expression.arguments.size());
  if (!evaluator_.evaluate_arguments(expression, arguments)) return 0;
  return arguments.size() == 1 ? static_cast<double>(arguments[0].get_elements().size())
                               : count_series_rows(arguments);
}

struct PlanAssumptions::Probes {
  Probes(const StatementPlan& plan, ExecutionContext& context)
      : runtime(context),
        evaluator(runtime, plan.slot_count,
                  plan.parameter_types.size() + plan.literal_types.size()) {}

  StatementRuntime runtime;
  Evaluator evaluator;
  std::deque<AssumptionProbe> probes;  // Parallel to the assumptions.
};

PlanAssumptions::PlanAssumptions(std::vector<PlanAssumption> assumptions, const StatementPlan& plan)
    : assumptions_(std::move(assumptions)), plan_(plan) {}

PlanAssumptions::~PlanAssumptions() = default;

bool PlanAssumptions::test_values(std::span<const Value> parameters,
                                  std::span<const Value> literals, SampleCache& samples,
                                  ExecutionContext& context) {
  // Another statement may use the plan while this one is suspended.
  std::unique_ptr<Probes> probes = std::move(idle_probes_);
  if (probes == nullptr) {
    probes = std::make_unique<Probes>(plan_, context);
    for (const PlanAssumption& assumption : assumptions_)
      probes->probes.emplace_back(assumption, probes->evaluator);
  }
  probes->runtime.replace_context(context);
  const std::span<Value> values = probes->evaluator.get_parameters();
  std::ranges::copy(parameters.first(std::min(parameters.size(), plan_.parameter_types.size())),
                    values.begin());
  std::ranges::copy(literals, values.last(literals.size()).begin());
  bool is_valid = true;
  for (std::size_t index = 0; is_valid && index < assumptions_.size(); ++index)
    is_valid = is_count_similar(assumptions_[index], probes->probes[index].measure_count(samples));
  probes->evaluator.clear_values();
  probes->runtime.release_all_memory();
  idle_probes_ = std::move(probes);
  return is_valid;
}

}  // namespace holdfast::sql

#include "sql/planner/row_estimates.h"

#include <algorithm>
#include <cmath>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/functions/routine_calls.h"
#include "sql/planner/prefilters.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr double kDefaultDistinctCount = 100;
constexpr double kDefaultArrayLength = 10;
constexpr double kDefaultSelectivity = 0.5;
constexpr double kRangeSelectivity = 0.25;
constexpr double kLikeSelectivity = 0.005;
constexpr double kNullSelectivity = 0.05;
constexpr std::size_t kMaxSampledNodeCount = 256;

const TableEstimate* find_table(const PlannerState& state, const SlotSet& slots) {
  if (slots.empty()) return nullptr;
  const auto next = state.tables.upper_bound(*slots.begin());
  if (next == state.tables.begin()) return nullptr;
  const TableEstimate& table = std::prev(next)->second;
  return *slots.rbegin() < table.relation.get_key_slot() &&
                 table.relation.table->kind != RelationKind::kVirtualTable
             ? &table
             : nullptr;
}

// Returns the table on whose sample `value` can be evaluated, or null.
const TableEstimate* find_sampled_table(const PlannerState& state, const Expression& value) {
  if (state.statistics == nullptr || value.node_count > kMaxSampledNodeCount) return nullptr;
  const TableEstimate* table = find_table(state, get_slots(value));
  return table != nullptr && can_evaluate_in_planner(value) ? table : nullptr;
}

bool is_slot(const ExpressionPtr& value, Slot slot) {
  return value->kind == ExpressionKind::kSlot && value->index == slot;
}

// The keys of an index contribute equally. One that is not unique is presumably still selective.
double guess_distinct_count(const TableEstimate& table, Slot slot) {
  constexpr double kNonUniqueExponent = 0.7;
  double count = std::min(kDefaultDistinctCount, std::sqrt(table.rows));
  for (const BoundIndex& index : table.relation.indexes) {
    if (index.is_outdated || !index.definition->is_ordered() ||
        std::ranges::none_of(index.keys, [&](const auto& key) { return is_slot(key, slot); }))
      continue;
    const double exponent = index.definition->is_unique ? 1 : kNonUniqueExponent;
    count =
        std::max(count, std::pow(table.rows, exponent / static_cast<double>(index.keys.size())));
  }
  return count;
}

// Returns an index of all rows that starts with `slot`, preferably a unique one of that key alone.
const BoundIndex* find_leading_index(const TableEstimate& table, Slot slot) {
  const BoundIndex* result = nullptr;
  for (const BoundIndex& index : table.relation.indexes) {
    if (index.is_outdated || !index.definition->is_ordered() || index.predicate != nullptr ||
        !is_slot(index.keys[0], slot))
      continue;
    if (index.definition->is_unique && index.keys.size() == 1) return &index;
    result = &index;
  }
  return result;
}

// Returns the row count of the table if `value` is a unique column.
std::optional<double> find_unique_count(const PlannerState& state, const ExpressionPtr& value) {
  const Expression& operand = *strip_relabeling(value);
  const TableEstimate* table =
      operand.kind == ExpressionKind::kSlot ? find_table(state, {operand.index}) : nullptr;
  const BoundIndex* index = table != nullptr ? find_leading_index(*table, operand.index) : nullptr;
  if (index == nullptr || !index->definition->is_unique || index->keys.size() > 1)
    return std::nullopt;
  return table->rows;
}

double count_column_values(const PlannerState& state, const TableEstimate& table,
                           const ExpressionPtr& column) {
  if (const std::optional<double> count = find_unique_count(state, column)) return *count;
  const std::optional<ValueDistribution> distribution = find_distribution(state, column);
  if (!distribution) return guess_distinct_count(table, column->index);
  // A sample of the table misses most rare values of a skewed column. One of its index does not.
  const BoundIndex* index = find_leading_index(table, column->index);
  if (index == nullptr) return distribution->distinct_count;
  return std::max(distribution->distinct_count, state.statistics->count_distinct_keys(
                                                    *table.relation.table, *index->definition, 1));
}

std::optional<double> find_distinct_count(const PlannerState& state, const ExpressionPtr& value) {
  check_stack_depth();
  const ExpressionPtr& operand = strip_relabeling(value);
  if (operand->type_id == TypeId::kBool) return 2;
  if (operand->kind != ExpressionKind::kSlot) {
    const std::optional<ValueDistribution> distribution = find_distribution(state, operand);
    return distribution ? std::optional(distribution->distinct_count) : std::nullopt;
  }
  if (const TableEstimate* table = find_table(state, {operand->index}))
    return count_column_values(state, *table, operand);
  const auto column = state.derived_columns.find(operand->index);
  if (column == state.derived_columns.end()) return std::nullopt;
  const auto& [source, rows] = column->second;
  if (source == nullptr || state.statistics == nullptr) return rows;
  return std::min(rows, find_distinct_count(state, source).value_or(rows));
}

double guess_comparison(const PlannerState& state, const Expression& comparison) {
  if (comparison.function->name == "~~") return kLikeSelectivity;
  const ComparisonKind kind = comparison.function->comparison_kind;
  if (kind != ComparisonKind::kEqual && kind != ComparisonKind::kNotEqual) return kRangeSelectivity;
  const ExpressionList& operands = comparison.arguments;
  // The other operand presumably references the unique one, so it needs no sample.
  std::optional<double> count;
  if (state.statistics != nullptr)
    count = std::max(find_unique_count(state, operands[0]), find_unique_count(state, operands[1]));
  if (!count)
    count =
        std::max(find_distinct_count(state, operands[0]), find_distinct_count(state, operands[1]));
  const double selectivity = 1 / std::max(count.value_or(kDefaultDistinctCount), 2.0);
  return kind == ComparisonKind::kEqual ? selectivity : 1 - selectivity;
}

double guess_condition(const PlannerState& state, const Expression& condition) {
  check_stack_depth();
  switch (condition.kind) {
    case ExpressionKind::kAnd:
      return guess_selectivity(state, condition.arguments);
    case ExpressionKind::kOr: {
      double rejected_fraction = 1;
      for (const ExpressionPtr& operand : condition.arguments)
        rejected_fraction *= 1 - guess_condition(state, *operand);
      return 1 - rejected_fraction;
    }
    case ExpressionKind::kNot:
      return 1 - guess_condition(state, *condition.arguments[0]);
    case ExpressionKind::kIsNull:
      return kNullSelectivity;
    case ExpressionKind::kCall:
      return is_error_guard(condition) ? guess_condition(state, *condition.arguments[0])
                                       : guess_comparison(state, condition);
    case ExpressionKind::kAny:
      return std::min(kRangeSelectivity, guess_comparison(state, condition) *
                                             estimate_array_length(state, condition.arguments[1]));
    default:
      return kDefaultSelectivity;
  }
}

// Returns the most selective measurement of some of `conditions`.
MeasuredConditions find_best_measurement(const PlannerState& state,
                                         const ExpressionList& conditions) {
  MeasuredConditions best;
  const auto is_listed = [&](const ExpressionPtr& condition) {
    return std::ranges::find(conditions, condition) != conditions.end();
  };
  for (const MeasuredConditions& measured : state.measured_conditions) {
    if (!std::ranges::all_of(measured.conditions, is_listed)) continue;
    if (measured.conditions.size() == conditions.size()) return measured;
    if (measured.selectivity <= best.selectivity) best = measured;
  }
  return best;
}

// A sample shows correlations between the conditions, but only an index can count rare values.
double measure_selectivity(PlannerState& state, const TableEstimate& table,
                           const ExpressionList& conditions) {
  constexpr double kMinSampledRangeRowCount = 100;
  constexpr double kReliableMatchCount = 8;
  const MeasuredConditions known = find_best_measurement(state, conditions);
  ExpressionList others = conditions;
  for (const ExpressionPtr& condition : known.conditions) std::erase(others, condition);
  std::optional<SampleMatches> matches;
  if (!others.empty() &&
      (known.conditions.empty() || known.selectivity * table.rows >= kMinSampledRangeRowCount))
    matches = state.statistics->count_sample_matches(table.relation, make_and(conditions));
  if (!matches) return known.selectivity * guess_selectivity(state, others);

  double selectivity = matches->match_count / matches->sample_size;
  if (matches->match_count < kReliableMatchCount) {
    const double guess = known.conditions.empty()
                             ? guess_selectivity(state, others)
                             : known.selectivity * measure_selectivity(state, table, others);
    selectivity = std::clamp(guess, selectivity / 2, selectivity + 1 / matches->sample_size);
  }
  selectivity = std::min(selectivity, known.selectivity);
  state.measured_conditions.push_back({conditions, selectivity});
  return selectivity;
}

bool is_time_type(TypeId type) {
  if (is_array_type(type)) type = get_element_type(type);
  return type == TypeId::kDate || type == TypeId::kTimestamp || type == TypeId::kTimestampTz;
}

}  // namespace

double get_assumed_row_count(std::uint64_t entry_count) {
  return std::max(static_cast<double>(entry_count), kMinMeasuredRowCount);
}

const TableEstimate& register_table(PlannerState& state, const TableRelation& table) {
  constexpr double kMinRowCount = 10;
  const auto [entry, is_new] = state.tables.try_emplace(table.first_slot);
  if (!is_new) return entry->second;
  if (table.table->kind == RelationKind::kVirtualTable)
    return entry->second = {table, kUnknownRowCount, kUnknownRowCount};
  const TreeId tree_id = table.table->tree_id;
  auto size = std::ranges::find(state.table_sizes, tree_id, &TableSize::tree_id);
  if (size == state.table_sizes.end()) {
    size = state.table_sizes.insert(
        size, {tree_id, state.access.get_reader().estimate_entry_count(tree_id)});
  }
  const double assumed_rows = get_assumed_row_count(size->entry_count);
  if (state.statistics == nullptr) return entry->second = {table, assumed_rows, assumed_rows};
  return entry->second = {table, std::max(static_cast<double>(size->entry_count), kMinRowCount),
                          assumed_rows, estimate_tree_size(state.access, tree_id)};
}

void register_joined_tables(PlannerState& state, const Relation& relation) {
  check_stack_depth();
  if (const auto* table = std::get_if<TableRelation>(&relation.node)) {
    register_table(state, *table);
  } else if (const auto* inner_join = std::get_if<InnerJoin>(&relation.node)) {
    for (const RelationPtr& input : inner_join->inputs) register_joined_tables(state, *input);
  } else if (const auto* outer_join = std::get_if<OuterJoin>(&relation.node)) {
    register_joined_tables(state, *outer_join->left);
    register_joined_tables(state, *outer_join->right);
  }
}

bool can_evaluate_in_planner(const Expression& expression) {
  check_stack_depth();
  if (expression.is_volatile() || expression.has_subquery) return false;
  if (const Function* function = expression.function) {
    const bool is_time_function = is_time_type(expression.type_id) ||
                                  std::ranges::any_of(expression.argument_types, is_time_type);
    if (!is_builtin_function(*function) || is_routine_caller(*function) ||
        (function->volatility != Volatility::kImmutable && !is_time_function))
      return false;
  }
  return std::ranges::all_of(expression.arguments, [](const ExpressionPtr& argument) {
    return can_evaluate_in_planner(*argument);
  });
}

std::optional<double> measure_size(const PlannerState& state, const ExpressionPtr& value) {
  if (state.statistics == nullptr || value->has_slot || !can_evaluate_in_planner(*value))
    return std::nullopt;
  const auto [entry, is_new] = state.measured_sizes.try_emplace(value);
  if (is_new) entry->second = state.statistics->measure_size(value);
  return entry->second;
}

std::optional<ValueDistribution> find_distribution(const PlannerState& state,
                                                   const ExpressionPtr& value) {
  const TableEstimate* table = find_sampled_table(state, *value);
  if (table == nullptr) return std::nullopt;
  const auto [entry, is_new] = state.distributions.try_emplace(value);
  if (is_new) entry->second = state.statistics->describe_values(table->relation, {value});
  return entry->second;
}

double guess_selectivity(const PlannerState& state, const ExpressionList& conditions) {
  double selectivity = 1;
  for (const ExpressionPtr& condition : conditions)
    selectivity *= guess_condition(state, *condition);
  return selectivity;
}

double estimate_selectivity(PlannerState& state, const ExpressionList& conditions) {
  double selectivity = 1;
  std::map<Slot, ExpressionList> conditions_by_table;
  for (const ExpressionPtr& condition : conditions) {
    if (const TableEstimate* table = find_sampled_table(state, *condition)) {
      conditions_by_table[table->relation.first_slot].push_back(condition);
    } else {
      selectivity *= guess_condition(state, *condition);
    }
  }
  for (const auto& [first_slot, table_conditions] : conditions_by_table)
    selectivity *= measure_selectivity(state, state.tables.at(first_slot), table_conditions);
  return selectivity;
}

std::optional<double> find_measured_selectivity(const PlannerState& state,
                                                const ExpressionList& conditions) {
  const MeasuredConditions measured = find_best_measurement(state, conditions);
  return measured.conditions.size() == conditions.size() ? std::optional(measured.selectivity)
                                                         : std::nullopt;
}

double estimate_group_count(const PlannerState& state, const ExpressionList& keys, double rows) {
  double largest_count = 1;
  double product = 1;
  std::map<Slot, double> products_by_table;
  for (const ExpressionPtr& key : keys) {
    const double count = find_distinct_count(state, key).value_or(kDefaultDistinctCount);
    largest_count = std::max(largest_count, count);
    if (const TableEstimate* table = find_sampled_table(state, *key)) {
      double& table_product =
          products_by_table.emplace(table->relation.first_slot, 1).first->second;
      table_product = std::min(table_product * count, table->rows);
    } else {
      product *= count;
    }
  }
  for (const auto& [first_slot, table_product] : products_by_table) product *= table_product;
  // Several keys are usually correlated.
  constexpr double kMinRowsPerGroup = 10;
  return std::min(rows, std::max(largest_count, std::min(product, rows / kMinRowsPerGroup)));
}

double estimate_array_length(const PlannerState& state, const ExpressionPtr& array) {
  if (array->kind == ExpressionKind::kArray) return static_cast<double>(array->arguments.size());
  if (array->kind == ExpressionKind::kConstant && !array->constant.is_null())
    return static_cast<double>(array->constant.get_elements().size());
  return std::max(0.0, measure_size(state, array).value_or(kDefaultArrayLength));
}

double estimate_generated_rows(const PlannerState& state, const std::vector<GeneratorCall>& calls) {
  double rows = 1;
  for (const GeneratorCall& generator : calls) {
    const Expression& call = *generator.call;
    const bool is_measurable =
        (call.function->name == "unnest" && is_array_type(call.argument_types[0])) ||
        (call.function->name == "generate_series" && call.type_id != TypeId::kNumeric);
    rows = std::max(rows, (is_measurable ? measure_size(state, generator.call) : std::nullopt)
                              .value_or(kUnknownRowCount));
  }
  return rows;
}

}  // namespace holdfast::sql

#include "sql/planner/scan_planner.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <utility>

#include "sql/binder/expression_builder.h"
#include "sql/binder/implication.h"
#include "sql/catalog/index_versions.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/constant_operands.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/hierarchy_planner.h"
#include "sql/planner/key_conditions.h"
#include "sql/planner/path_builder.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/row_estimates.h"
#include "sql/planner/search_conditions.h"
#include "sql/types/key_encoding.h"

namespace holdfast::sql {
namespace {

// Past this many combinations of list elements, later key columns are filtered instead.
constexpr double kMaxKeyCombinationCount = 10'000;
// The most OR branches of one table that are considered for scans of their own.
constexpr std::size_t kMaxBranchCount = 32;
// Planning is quadratic in the branches, but a full scan with FOR UPDATE may lock the whole table.
constexpr std::size_t kMaxLockingBranchCount = 256;

struct KeyColumn {
  ExpressionPtr expression;
  const IndexKey* definition = nullptr;
  bool is_fixed = false;  // It has one value throughout the scan.

  [[nodiscard]] bool has_exact_order() const {
    return is_stored_key_order_exact(definition->type_id);
  }
};

// What a scan uses of a condition such as `(a, b) IN ((1, 2), (3, 4))`.
struct TupleList {
  std::set<ExpressionPtr> used_arrays;
  std::optional<std::size_t> last_equality_index;
};

// The inputs that the scans of all indexes share.
struct ScanRequest {
  PlannerState& state;
  const TableRelation& table;
  const ExpressionList& conditions;          // Without error guards.
  const ExpressionList& guarded_conditions;  // Parallel to `conditions`.
  const OrderRequest& order;
  SlotSet table_slots;
  std::vector<KeyCondition> key_conditions;
  const TableEstimate& estimate = register_table(state, table);
  // False if one scan is the best for any data, so that statistics would only cost time.
  bool is_measured = false;
  double output_rows = 0;
};

bool is_key_match(const KeyColumn& column, const ExpressionPtr& operand, TypeId operand_type) {
  return are_expressions_equal(strip_relabeling(column.expression), strip_relabeling(operand)) &&
         have_same_family(column.definition->type_id, operand_type);
}

enum class FirstKey : std::uint8_t { kMatched, kSkipped };

// Builds the scan of one index, or with a null index, of a table without a primary key.
class ScanBuilder {
 public:
  ScanBuilder(const ScanRequest& request, const BoundIndex* index,
              FirstKey first_key = FirstKey::kMatched)
      : request_(request), index_(index), is_consumed_(request.conditions.size()) {
    if (index == nullptr) return;
    node_.index = index->definition;
    add_key_columns(*index);
    if (is_secondary() && has_primary_key()) add_key_columns(request.table.indexes.front());
    match_key_conditions(first_key);
    has_reverse_entries_ = has_reverse_entries(*index->definition);
    // The routines of the keys may give other results for a row than its entry has.
    if (has_reverse_entries_) is_consumed_.assign(is_consumed_.size(), false);
  }

  // Returns false if the scan could reach a reverse entry, or rely on the order of such results.
  [[nodiscard]] bool is_usable() const {
    return !has_reverse_entries_ || (!has_list_ && node_.equalities.size() >= index_->keys.size());
  }

  [[nodiscard]] bool is_unique_lookup() const { return node_.is_unique_lookup && !has_list_; }
  [[nodiscard]] bool is_restricted() const { return !used_conditions_.empty(); }
  [[nodiscard]] bool is_secondary() const {
    return index_ != nullptr && !index_->definition->is_primary;
  }
  [[nodiscard]] const BoundIndex* get_index() const { return index_; }

  // Counts the entries in the scan's ranges, if its key values are known.
  std::optional<double> measure_ranges() {
    PlannerState& state = request_.state;
    if (index_ == nullptr || (!is_restricted() && index_->predicate == nullptr) ||
        !are_key_values_known_ || node_.is_unique_lookup)
      return std::nullopt;
    ScanNode scan = node_;
    scan.target.table = request_.table.table;
    scan.hidden_rows = request_.table.hidden_rows;
    const auto [entry, is_new] =
        state.range_counts.try_emplace({node_.index, list_used_conditions()});
    if (is_new) {
      entry->second = state.statistics->count_range_entries(scan);
      if (entry->second && index_->predicate == nullptr) {
        state.measured_conditions.push_back(
            {list_used_conditions(),
             std::min(1.0, std::max(*entry->second, 1.0) / request_.estimate.rows)});
      }
    }
    return measured_rows_ = entry->second;
  }

  ScanPath build_path() {
    ExpressionList filter_conditions;
    for (std::size_t index = 0; index < is_consumed_.size(); ++index) {
      if (!is_consumed_[index]) filter_conditions.push_back(request_.guarded_conditions[index]);
    }
    node_.target = get_table_slots(request_.table);
    node_.filter = make_filter_condition(std::move(filter_conditions));
    node_.later_lock = request_.table.lock;
    node_.hidden_rows = request_.table.hidden_rows;

    const double scanned_rows = estimate_scanned_rows();
    node_.estimated_entry_count = static_cast<std::uint32_t>(
        std::min<double>(scanned_rows, std::numeric_limits<std::uint32_t>::max()));
    const double seek_cost = get_seek_cost(request_.estimate);
    Path path{.rows = std::min(request_.output_rows, scanned_rows),
              .startup_cost = seek_cost,
              .total_cost = std::max(seek_count_, 1.0) * seek_cost + scanned_rows * get_row_cost(),
              .has_at_most_one_row = is_unique_lookup()};
    const std::vector<SortExpression>& keys = request_.order.keys;
    path.is_ordered = path.has_at_most_one_row     ? are_keys_row_local(keys)
                      : request_.order.is_grouping ? match_grouping(keys)
                                                   : match_order(keys);
    if (!path.is_ordered && request_.order.accepts_prefix) path.ordered_prefix = match_prefix(keys);
    return {attach_plan(path, std::move(node_)), std::move(key_input_slots_)};
  }

  // For FirstKey::kSkipped. Each value of that key takes one seek to find it and one to use it.
  void count_skipped_values() {
    seek_count_ *=
        2 * estimate_group_count(request_.state, {index_->keys.front()}, request_.estimate.rows);
  }

  // The values of the built scan that come from a prefilter and can fail.
  [[nodiscard]] const ExpressionList& get_guarded_values() const { return guarded_values_; }
  // Returns whether the condition of such a value fails on every row if the value does.
  [[nodiscard]] bool are_guarded_values_strict() const { return are_guarded_values_strict_; }

 private:
  [[nodiscard]] ExpressionList list_used_conditions() const {
    ExpressionList conditions;
    for (const std::size_t index : used_conditions_)
      conditions.push_back(request_.conditions[index]);
    return conditions;
  }

  [[nodiscard]] double get_selectivity(const ExpressionList& conditions) const {
    return request_.is_measured ? estimate_selectivity(request_.state, conditions)
                                : guess_selectivity(request_.state, conditions);
  }

  [[nodiscard]] double estimate_scanned_rows() const {
    // An estimate of one row must not outrank the certainty of a unique lookup.
    constexpr double kMinRangeRowCount = 4;
    if (node_.is_unique_lookup) return seek_count_;
    const TableEstimate& table = request_.estimate;
    if (measured_rows_) return std::max(*measured_rows_, kMinRangeRowCount);
    double rows = (is_restricted() ? table.rows : table.assumed_rows) *
                  get_selectivity(list_used_conditions());
    if (index_ != nullptr && index_->predicate != nullptr) {
      rows *= get_selectivity({index_->predicate});
    } else if (request_.is_measured && node_.equalities.size() > 1 &&
               node_.equalities.size() <= index_->keys.size() && node_.lower_bounds.empty() &&
               node_.upper_bounds.empty()) {
      // The columns of one key are seldom independent.
      const double distinct_count = request_.state.statistics->count_distinct_keys(
          *request_.table.table, *node_.index, node_.equalities.size());
      if (distinct_count > 1) rows = std::max(rows, table.rows / distinct_count);
    }
    return std::max(rows, kMinRangeRowCount);
  }

  [[nodiscard]] bool may_be_index_only() const {
    return !request_.table.lock && std::ranges::all_of(request_.table_slots, [&](Slot slot) {
      return !request_.state.read_slots.contains(slot) ||
             std::ranges::any_of(columns_, [&](const KeyColumn& column) {
               return column.expression->kind == ExpressionKind::kSlot &&
                      column.expression->index == slot &&
                      is_key_decoding_exact(column.definition->type_id);
             });
    });
  }

  [[nodiscard]] double get_order_correlation() const {
    if (!request_.is_measured || node_.is_unique_lookup) return 1;
    // Rows with equal keys are visited in the table's order, which helps only if they are dense.
    const TableEstimate& table = request_.estimate;
    const bool has_equal_keys = node_.equalities.size() >= index_->keys.size();
    const double density =
        has_equal_keys ? 1 - table.size.leaf_count * seek_count_ / estimate_scanned_rows() : 0;
    const std::optional<ValueDistribution> distribution =
        find_distribution(request_.state, index_->keys.front());
    // A frequent value makes adjacent rows equal, without keeping the rare ones together.
    constexpr double kMinCorrelatedDistinctCount = 100;
    const bool is_informative =
        distribution && distribution->distinct_count >= kMinCorrelatedDistinctCount;
    return std::max(density, is_informative ? distribution->order_correlation : 0);
  }

  [[nodiscard]] double get_row_cost() const {
    constexpr double kIndexOnlyRowCost = 1.05;
    const double lock_cost = request_.table.lock ? kRowLockCost : 0;
    if (!is_secondary()) return get_sequential_row_cost(request_.estimate) + lock_cost;
    if (request_.is_measured && may_be_index_only()) return kIndexOnlyRowCost;
    return get_indexed_row_cost(request_.estimate, get_order_correlation()) + lock_cost;
  }

  [[nodiscard]] bool has_primary_key() const {
    return request_.table.table->find_primary_key() != nullptr;
  }

  void add_key_columns(const BoundIndex& index) {
    for (std::size_t position = 0; position < index.keys.size(); ++position) {
      columns_.push_back({index.keys[position], &index.definition->keys[position]});
    }
  }

  [[nodiscard]] std::vector<KeyCondition> find_conditions(const KeyColumn& column) const {
    std::vector<KeyCondition> matches;
    for (const KeyCondition& condition : request_.key_conditions) {
      if (is_key_match(column, condition.comparison.operand, condition.comparison.operand_type)) {
        matches.push_back(condition);
      }
    }
    for (std::size_t index = 0; index < request_.conditions.size(); ++index) {
      std::ranges::move(find_prefix_range(*request_.conditions[index], index, column.expression,
                                          request_.table_slots),
                        std::back_inserter(matches));
    }
    return matches;
  }

  void use_condition(const KeyCondition& condition) {
    const std::size_t index = condition.condition_index;
    used_conditions_.insert(index);
    if (condition.is_exact) is_consumed_[index] = true;
    if (condition.comparison.value != nullptr) use_value(condition.comparison.value, index);
  }

  void use_value(const ExpressionPtr& value, std::size_t condition_index) {
    collect_slots(*value, key_input_slots_);
    are_key_values_known_ &= !value->has_slot && can_evaluate_in_planner(*value);
    const ExpressionPtr& condition = request_.conditions[condition_index];
    if (condition == request_.guarded_conditions[condition_index] || !can_fail_on_row(*value))
      return;
    guarded_values_.push_back(value);
    are_guarded_values_strict_ &= condition->function != nullptr;
  }

  // A lower rank yields fewer key combinations.
  [[nodiscard]] int rank_equality(const KeyCondition& condition) const {
    if (!condition.comparison.is_any) return 0;
    if (condition.tuple_size < 2) return 3;
    return tuple_lists_.contains(condition.condition_index) ? 1 : 2;
  }

  // Records that the next equality uses `condition`, and returns the equality to pair it with.
  std::optional<std::size_t> add_tuple_field(const KeyCondition& condition) {
    if (condition.tuple_size < 2) return std::nullopt;
    TupleList& list = tuple_lists_[condition.condition_index];
    list.used_arrays.insert(condition.comparison.value);
    if (list.used_arrays.size() == condition.tuple_size)
      is_consumed_[condition.condition_index] = true;
    return std::exchange(list.last_equality_index, node_.equalities.size());
  }

  // Returns false if no equality restricts the column.
  bool add_equality(KeyColumn& column, const std::vector<KeyCondition>& conditions) {
    const KeyCondition* best = nullptr;
    for (const KeyCondition& condition : conditions) {
      if (condition.comparison.kind != ComparisonKind::kEqual) continue;
      if (best == nullptr || rank_equality(condition) < rank_equality(*best)) best = &condition;
    }
    if (best == nullptr) return false;
    const KeyComparison& comparison = best->comparison;
    KeyEquality equality{.value = comparison.value};
    if (comparison.is_any) {
      const bool is_paired = best->tuple_size > 0 && tuple_lists_.contains(best->condition_index);
      const double combination_count =
          seek_count_ * (is_paired ? 1 : estimate_array_length(request_.state, comparison.value));
      if (has_list_ && !is_paired && combination_count > kMaxKeyCombinationCount) return false;
      seek_count_ = combination_count;
      has_list_ = true;
      equality.kind = KeyEquality::Kind::kAnyOf;
      equality.paired_equality_index = add_tuple_field(*best);
    } else if (comparison.value == nullptr) {
      equality.kind = KeyEquality::Kind::kIsNull;
    }
    column.is_fixed = !comparison.is_any;
    node_.equalities.push_back(std::move(equality));
    use_condition(*best);
    return true;
  }

  // `later_columns` are the key columns after `column`.
  void add_bounds(const KeyColumn& column, std::span<const KeyColumn> later_columns,
                  const std::vector<KeyCondition>& conditions) {
    using enum ComparisonKind;
    if (!has_key_ranges(column.definition->type_id)) return;
    for (KeyCondition condition : conditions) {
      const ComparisonKind kind = condition.comparison.kind;
      if (kind == kEqual) continue;
      KeyBound bound{condition.comparison.value, kind == kGreaterOrEqual || kind == kLessOrEqual};
      if (!column.has_exact_order()) {
        bound.is_inclusive = true;
        condition.is_exact = false;
      }
      for (const KeyComparison& field : condition.later_comparisons) {
        const std::size_t index = bound.later_values.size();
        if (index == later_columns.size() || !column.has_exact_order() ||
            !later_columns[index].has_exact_order() ||
            !is_key_match(later_columns[index], field.operand, field.operand_type) ||
            later_columns[index].definition->is_descending != column.definition->is_descending) {
          break;
        }
        bound.later_values.push_back(field.value);
        use_value(field.value, condition.condition_index);
      }
      // The binder has added a separate bound on the first field of a row comparison.
      if (bound.later_values.empty() && !condition.later_comparisons.empty()) continue;
      (is_lower_bound(kind) ? node_.lower_bounds : node_.upper_bounds).push_back(std::move(bound));
      use_condition(condition);
    }
  }

  void match_key_conditions(FirstKey first_key) {
    if (first_key == FirstKey::kSkipped) {
      node_.equalities.push_back({.kind = KeyEquality::Kind::kEach});
      are_key_values_known_ = false;
    }
    const bool is_unique = index_->definition->is_unique;
    // The entries of a unique index do not end with the primary key.
    const std::size_t column_count = is_unique ? index_->keys.size() : columns_.size();
    for (KeyColumn& column :
         std::span(columns_).first(column_count).subspan(node_.equalities.size())) {
      const std::vector<KeyCondition> conditions = find_conditions(column);
      if (add_equality(column, conditions)) continue;
      add_bounds(column,
                 std::span(columns_).first(column_count).subspan(node_.equalities.size() + 1),
                 conditions);
      return;
    }
    node_.is_unique_lookup =
        is_unique && first_key == FirstKey::kMatched &&
        std::ranges::count(node_.equalities, KeyEquality::Kind::kIsNull, &KeyEquality::kind) == 0;
  }

  // Returns whether the keys depend only on this table's row, so that a join cannot vary them.
  [[nodiscard]] bool are_keys_row_local(std::span<const SortExpression> keys) const {
    return std::ranges::all_of(keys, [&](const SortExpression& key) {
      return !key.expression->is_volatile() &&
             std::ranges::includes(request_.table_slots, get_slots(*key.expression));
    });
  }

  [[nodiscard]] bool can_be_null(const KeyColumn& column) const {
    const ColumnNumber number = column.definition->column_number;
    if (number == 0) return true;
    return !request_.table.table->get_column(number).is_not_null &&
           std::ranges::none_of(request_.conditions, [&](const ExpressionPtr& condition) {
             return rejects_null_slots(*condition, {column.expression->index});
           });
  }

  static bool is_order_match(const KeyColumn& column, const SortExpression& key) {
    return is_key_match(column, key.expression, key.expression->type_id);
  }

  // Also chooses the direction.
  bool match_order(std::span<const SortExpression> keys) {
    std::optional<bool> is_backward;
    std::size_t position = 0;
    for (; !keys.empty(); keys = keys.subspan(1)) {
      const SortExpression& key = keys.front();
      while (position < columns_.size() && columns_[position].is_fixed) ++position;
      if (position == columns_.size()) break;
      const auto match = std::ranges::find_if(
          columns_, [&](const KeyColumn& column) { return is_order_match(column, key); });
      if (match == columns_.end()) return false;
      const auto match_position = static_cast<std::size_t>(match - columns_.begin());
      if (match_position < position || match->is_fixed) continue;
      const bool is_reversed = key.is_descending != match->definition->is_descending;
      const bool has_nulls_first = match->definition->is_nulls_first != is_reversed;
      if (match_position > position || is_backward.value_or(is_reversed) != is_reversed ||
          !match->has_exact_order() ||
          (key.is_nulls_first != has_nulls_first && can_be_null(*match))) {
        return false;
      }
      is_backward = is_reversed;
      ++position;
    }
    // With a primary key, all key columns together identify one row.
    if (!keys.empty() && !(has_primary_key() && are_keys_row_local(keys))) return false;
    if (is_backward.value_or(false)) node_.direction = ScanDirection::kBackward;
    return true;
  }

  OrderedPrefix match_prefix(std::span<const SortExpression> keys) {
    std::size_t count = std::min(keys.size(), columns_.size());
    while (count > 0 && !match_order(keys.first(count))) --count;
    ExpressionList values;
    for (const SortExpression& key : keys.first(count)) values.push_back(key.expression);
    return {count,
            estimate_group_count(request_.state, values, std::max(request_.output_rows, 1.0))};
  }

  [[nodiscard]] bool match_grouping(std::vector<SortExpression> keys) const {
    for (const KeyColumn& column : columns_) {
      const std::size_t match_count = std::erase_if(
          keys, [&](const SortExpression& key) { return is_order_match(column, key); });
      if (match_count == 0 && !column.is_fixed) return keys.empty();
    }
    return keys.empty() || (has_primary_key() && are_keys_row_local(keys));
  }

  const ScanRequest& request_;
  const BoundIndex* index_;
  std::vector<KeyColumn> columns_;
  ScanNode node_;
  std::vector<bool> is_consumed_;  // Parallel to the conditions.
  std::set<std::size_t> used_conditions_;
  std::map<std::size_t, TupleList> tuple_lists_;  // By condition index.
  SlotSet key_input_slots_;
  ExpressionList guarded_values_;
  bool are_guarded_values_strict_ = true;
  bool are_key_values_known_ = true;
  std::optional<double> measured_rows_;
  double seek_count_ = 1;
  bool has_list_ = false;
  bool has_reverse_entries_ = false;
};

// Returns the scan of the rows that `index` finds, if it is unordered and a condition can use it.
std::optional<ScanPath> plan_index_search(const ScanRequest& request, const BoundIndex& index) {
  constexpr double kOperatorSelectivity = 0.005;
  const ExpressionList& conditions = request.guarded_conditions;
  if (index.definition->is_ordered() || index.is_outdated ||
      (index.predicate != nullptr && !is_predicate_implied(index.predicate, conditions)))
    return std::nullopt;
  auto [search, condition_indexes] = match_index_search(
      index, conditions, find_key_conditions(conditions, request.table_slots), request.table_slots);
  if (condition_indexes.empty()) return std::nullopt;
  double row_count = request.estimate.rows;
  for (const std::size_t condition_index : condition_indexes) {
    const Expression& condition = *conditions[condition_index];
    row_count *= condition.kind != ExpressionKind::kCall || condition.is_hashable_equality()
                     ? guess_selectivity(request.state, {conditions[condition_index]})
                     : kOperatorSelectivity;
  }
  // A sample can show that many rows pass all conditions. A scan can then be parallel.
  row_count = std::max(
      {row_count, 1.0,
       request.estimate.rows * find_measured_selectivity(request.state, conditions).value_or(0)});
  SlotSet key_input_slots;
  for (const SearchCondition& condition : search.conditions)
    collect_slots(*condition.value, key_input_slots);
  const double cost = 3 * kIndexSeekCost + row_count * (get_seek_cost(request.estimate) +
                                                        (request.table.lock ? kRowLockCost : 0));
  Path path{.rows = std::min(request.output_rows, row_count),
            .startup_cost = cost / 2,
            .total_cost = cost};
  path.is_ordered = request.order.keys.empty();
  return ScanPath{attach_plan(path, ScanNode{.target = get_table_slots(request.table),
                                             .index = request.table.table->find_primary_key(),
                                             .search = std::move(search),
                                             .filter = make_filter_condition(conditions),
                                             .later_lock = request.table.lock,
                                             .hidden_rows = request.table.hidden_rows,
                                             .estimated_entry_count = static_cast<std::uint32_t>(
                                                 std::min<double>(row_count, UINT32_MAX))}),
                  std::move(key_input_slots)};
}

double get_scan_cost(const ScanPath& scan) { return scan.path.total_cost; }

// A prefilter passes every row if its operand fails. So `path`, whose keys are `values`, gives way
// to `fallback` at each start at which one of them does.
Path add_fallback_scan(const Path& path, const ExpressionList& values, const Path& fallback) {
  ExpressionList evaluations(values.size());
  std::ranges::transform(values, evaluations.begin(), discard_value);
  const ExpressionPtr has_error = make_error_guard(make_or(evaluations));
  const auto make_input = [](const Path& input, ExpressionPtr condition) {
    return RowSource{attach_plan(input, FilterNode{input.plan, std::move(condition),
                                                   /*is_one_time=*/true, /*is_operand_check=*/true})
                         .plan};
  };
  return attach_plan(path, AppendNode{.inputs = {make_input(path, make_not(has_error)),
                                                 make_input(fallback, has_error)},
                                      .has_fallback = true});
}

std::deque<ScanBuilder> make_scan_builders(const ScanRequest& request) {
  const TableRelation& table = request.table;
  std::deque<ScanBuilder> builders;
  if (table.table->find_primary_key() == nullptr) builders.emplace_back(request, nullptr);
  for (const BoundIndex& index : table.indexes) {
    if (index.is_outdated || !index.definition->is_ordered() ||
        (index.predicate != nullptr && !is_predicate_implied(index.predicate, request.conditions)))
      continue;
    if (!builders.emplace_back(request, &index).is_usable()) builders.pop_back();
  }
  return builders;
}

// For each index that has conditions on its second key, but none on its first.
void add_skipping_builders(const ScanRequest& request, std::deque<ScanBuilder>& builders) {
  if (request.table.lock || request.table.hidden_rows != HiddenRows::kNone) return;
  for (std::size_t position = builders.size(); position-- > 0;) {
    const BoundIndex* index = builders[position].get_index();
    if (index == nullptr || index->keys.size() < 2 || builders[position].is_restricted()) continue;
    if (builders.emplace_back(request, index, FirstKey::kSkipped).is_restricted()) {
      builders.back().count_skipped_values();
    } else {
      builders.pop_back();
    }
  }
}

bool needs_measurement(const ScanRequest& request, const std::deque<ScanBuilder>& builders) {
  const PlannerState& state = request.state;
  if (state.statistics == nullptr) return false;
  const bool is_parameterized =
      std::ranges::any_of(request.conditions, [&](const ExpressionPtr& condition) {
        return !std::ranges::includes(request.table_slots, get_slots(*condition));
      });
  return is_parameterized || std::ranges::none_of(builders, &ScanBuilder::is_unique_lookup);
}

// Sets `request.output_rows`.
void estimate_output(ScanRequest& request, std::deque<ScanBuilder>& builders) {
  const double table_rows = request.estimate.rows;
  if (!request.is_measured) {
    request.output_rows = table_rows * guess_selectivity(request.state, request.conditions);
    return;
  }
  double rows = table_rows;
  for (ScanBuilder& builder : builders)
    rows = std::min(rows, builder.measure_ranges().value_or(rows));
  request.output_rows =
      std::min(rows, table_rows * estimate_selectivity(request.state, request.conditions));
}

enum class GuardedKeys : std::uint8_t { kUsed, kUnused };

std::vector<ScanPath> plan_tree_scans(PlannerState& state, const TableRelation& table,
                                      const ExpressionList& guarded_conditions,
                                      const OrderRequest& order,
                                      GuardedKeys guarded_keys = GuardedKeys::kUsed) {
  ExpressionList conditions = guarded_conditions;
  if (guarded_keys == GuardedKeys::kUsed)
    std::ranges::transform(conditions, conditions.begin(), remove_error_guards);
  ScanRequest request{state, table, conditions, guarded_conditions, order};
  for (Slot slot = table.first_slot; slot < table.get_key_slot(); ++slot) {
    request.table_slots.insert(slot);
  }
  request.key_conditions = find_key_conditions(conditions, request.table_slots);
  std::deque<ScanBuilder> builders = make_scan_builders(request);
  request.is_measured = needs_measurement(request, builders);
  if (request.is_measured) add_skipping_builders(request, builders);
  estimate_output(request, builders);

  std::vector<ScanPath> scans;
  std::optional<Path> fallback;
  for (ScanBuilder& builder : builders) {
    Path& path = scans.emplace_back(builder.build_path()).path;
    if (builder.get_guarded_values().empty()) continue;
    if (!fallback) {
      fallback = std::ranges::min(
                     plan_tree_scans(state, table, guarded_conditions, {}, GuardedKeys::kUnused),
                     {}, get_scan_cost)
                     .path;
    }
    path = add_fallback_scan(path, builder.get_guarded_values(), *fallback);
    // Otherwise the condition above fails on each row of the fallback, so their order is
    // immaterial.
    if (!builder.are_guarded_values_strict()) {
      path.is_ordered = order.keys.empty();
      path.has_at_most_one_row = false;
      path.ordered_prefix = {};
    }
  }
  for (const BoundIndex& index : table.indexes) {
    if (auto search = plan_index_search(request, index)) scans.push_back(std::move(*search));
  }
  return scans;
}

// Concatenates one scan for each branch of the OR at `condition_index`. Each scan filters out the
// rows of the earlier branches, so no row is repeated. Returns nothing unless it beats
// `alternative`.
std::optional<ScanPath> plan_branch_scans(PlannerState& state, const TableRelation& table,
                                          ExpressionList conditions, std::size_t condition_index,
                                          const Path& alternative) {
  const ExpressionList branches = conditions[condition_index]->arguments;
  conditions.erase(conditions.begin() + static_cast<std::ptrdiff_t>(condition_index));
  ScanPath result{.path = {.rows = alternative.rows, .startup_cost = kIndexSeekCost}};
  AppendNode node;
  for (const ExpressionPtr& branch : branches) {
    state.access.check_interrupts();
    ExpressionList branch_conditions = conditions;
    append_conjuncts(branch, branch_conditions);
    ScanPath scan =
        std::ranges::min(plan_tree_scans(state, table, branch_conditions, {}), {}, get_scan_cost);
    result.path.total_cost += scan.path.total_cost;
    const double compared_cost = table.lock ? scan.path.total_cost : result.path.total_cost;
    if (compared_cost >= alternative.total_cost) return std::nullopt;
    result.key_input_slots.merge(scan.key_input_slots);
    node.inputs.push_back({scan.path.plan});
    conditions.push_back(make_not(
        make_expression(ExpressionKind::kCoalesce, TypeId::kBool, {branch, make_boolean(false)})));
  }
  // The sum of guessed range sizes may exceed the table, but the ranges lock only a part of it.
  if (table.lock)
    result.path.total_cost = std::min(result.path.total_cost, alternative.total_cost / 2);
  result.path = attach_plan(result.path, std::move(node));
  return result;
}

}  // namespace

std::vector<ScanPath> plan_scans(PlannerState& state, const TableRelation& table,
                                 const ExpressionList& conditions, const OrderRequest& order) {
  if (!table.members.empty()) return plan_hierarchy_scans(state, table, conditions, order);
  std::vector<ScanPath> scans = plan_tree_scans(state, table, conditions, order);
  // SKIP LOCKED may read without a snapshot, and then a row could move from one branch to another.
  if (table.lock && table.lock->wait_action == ast::LockingClause::WaitAction::kSkipLocked) {
    return scans;
  }
  std::size_t remaining_branch_count = table.lock ? kMaxLockingBranchCount : kMaxBranchCount;
  for (std::size_t index = 0; index < conditions.size(); ++index) {
    const Expression& condition = *conditions[index];
    if (condition.kind != ExpressionKind::kOr || condition.is_volatile() ||
        condition.arguments.size() > remaining_branch_count) {
      continue;
    }
    remaining_branch_count -= condition.arguments.size();
    const Path cheapest = std::ranges::min(scans, {}, get_scan_cost).path;
    if (auto scan = plan_branch_scans(state, table, conditions, index, cheapest)) {
      scan->path.is_ordered = order.keys.empty();
      scans.push_back(std::move(*scan));
    }
  }
  return scans;
}

TableSlots get_table_slots(const TableRelation& table) {
  TableSlots slots{.table = table.table, .alias = table.alias, .key_slot = table.get_key_slot()};
  for (const ColumnDefinition& column : table.table->columns) {
    if (!column.is_dropped) {
      slots.columns.push_back({column.number, table.get_column_slot(column.number)});
    }
  }
  return slots;
}

}  // namespace holdfast::sql

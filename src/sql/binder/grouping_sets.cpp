#include "sql/binder/grouping_sets.h"

#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/resolved/redundant_casts.h"
#include "sql/resolved/tree_encoding.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Whether a set has each of BoundQuery::group_keys.
using KeySet = std::vector<bool>;

std::unique_ptr<Accumulator> create_no_accumulator() {
  throw_unsupported("GROUPING as a window function");
}

std::size_t get_key_index(const BoundQuery& query, const ExpressionPtr& value) {
  const auto key = std::ranges::find_if(query.group_keys, [&](const SlotAssignment& other) {
    const bool is_marked_constant =
        other.value->kind == ExpressionKind::kLet && !other.value->arguments[1]->has_slot;
    return are_keys_equal(other.value, value) ||
           (is_marked_constant && are_keys_equal(other.value->arguments[1], value));
  });
  if (key != query.group_keys.end())
    return static_cast<std::size_t>(key - query.group_keys.begin());
  throw_sql_error(
      sqlstate::kGroupingError,
      "arguments to GROUPING must be grouping expressions of the associated query level");
}

std::vector<KeySet> list_key_sets(const ResolvedQuery& source, const ExpressionList& keys,
                                  const BoundQuery& query) {
  if (source.grouping_sets.empty()) return {KeySet(query.group_keys.size(), true)};
  std::vector<std::size_t> key_indexes;
  key_indexes.reserve(keys.size());
  for (const ExpressionPtr& key : keys) key_indexes.push_back(get_key_index(query, key));
  std::vector<KeySet> sets;
  std::set<KeySet> distinct_sets;
  for (const ast::GroupingSet& written_set : source.grouping_sets) {
    KeySet set(query.group_keys.size());
    for (const std::uint32_t index : written_set.key_indexes) set[key_indexes.at(index)] = true;
    if (!source.has_distinct_sets || distinct_sets.insert(set).second)
      sets.push_back(std::move(set));
  }
  return sets;
}

// Repeats each input row with each 1-based set number in `number_slot`. An empty input still has a
// row for each empty set, in which the result is NULL instead of true.
ExpressionPtr repeat_input_rows(BinderState& state, const std::vector<KeySet>& sets,
                                Slot number_slot, BoundQuery& query) {
  std::vector<Value> numbers;
  std::vector<Value> empty_set_numbers;
  for (const KeySet& set : sets) {
    numbers.push_back(Value::from_integer(std::ssize(numbers) + 1));
    if (std::ranges::count(set, true) == 0) empty_set_numbers.push_back(numbers.back());
  }
  ExpressionPtr is_input_row = make_slot(state.statement.allocate_slot(), kBool);
  const RelationPtr input = make_relation(InnerJoin{
      {query.from, make_relation(ValuesNode{{{make_boolean(true)}}, {is_input_row->index}})},
      std::exchange(query.conditions, {})});
  const ExpressionPtr row_numbers =
      make_expression(ExpressionKind::kCase, kInt4Array,
                      {is_input_row, make_constant(Value::from_array(numbers), kInt4Array),
                       make_constant(Value::from_array(empty_set_numbers), kInt4Array)});
  query.from = make_relation(InnerJoin{
      {make_relation(OuterJoin{JoinKind::kLeft, make_single_row_relation(), input}),
       make_relation(GenerateNode{
           .calls = {{build_function_call(state, "unnest", {row_numbers}), {number_slot}}}})}});
  return is_input_row;
}

// Whether a cast is written does not matter.
bool is_same_key(const ResolvedPtr& left, const ResolvedPtr& right) {
  if (left->node.index() != right->node.index() || left->type.id != right->type.id) return false;
  if (!left->has_node<resolved::Cast>()) return are_trees_equal(left, right);
  return left->type.modifier == right->type.modifier &&
         is_same_key(left->arguments[0], right->arguments[0]);
}

// A constant or a parameter within a larger expression keeps its value.
bool is_whole_item(const ResolvedQuery& query, const ResolvedPtr& expression) {
  return std::ranges::count(query.outputs, expression, &resolved::OutputColumn::value) > 0 ||
         std::ranges::count(query.order_by, expression, &resolved::SortKey::value) > 0 ||
         std::ranges::count(query.group_by, expression) > 0;
}

}  // namespace

ResolvedList list_grouping_keys(const ResolvedQuery& source) {
  ResolvedList keys;
  if (source.grouping_sets.empty()) return keys;
  for (const ResolvedPtr& key : source.group_by) {
    const auto* output = key->find_node<resolved::Output>();
    const ResolvedPtr value =
        remove_redundant_casts(output != nullptr ? source.outputs.at(output->index).value : key);
    if (!value->has_node<resolved::Column>()) keys.push_back(value);
  }
  return keys;
}

ExpressionPtr mark_grouping_key(Scope& scope, const ResolvedPtr& source,
                                const ExpressionPtr& value) {
  // With other values, the same text would have other keys.
  if (source->has_node<resolved::Constant>()) require_constant_literals(*value);
  if (source->has_node<resolved::Constant, resolved::Parameter>() &&
      !is_whole_item(*scope.source, source))
    return value;
  if (value->has_slot && value->type_id != kBool &&
      !source->has_node<resolved::Cast, resolved::Collate>())
    return value;
  const ResolvedPtr normalized_source = remove_redundant_casts(source);
  const auto key = std::ranges::find_if(scope.grouping_keys, [&](const ResolvedPtr& other) {
    return is_same_key(other, normalized_source);
  });
  if (key == scope.grouping_keys.end()) return value;
  // Negative, unlike the numbers of separate_grouped_outputs().
  const Value number = Value::from_integer(key - scope.grouping_keys.end());
  return make_let(scope.state.statement.allocate_slot(), make_constant(number, kInt4), value);
}

void separate_grouped_outputs(BinderState& state, const ResolvedQuery& source, BoundQuery& query) {
  if (source.grouping_sets.empty()) return;
  std::set<std::size_t> output_indexes;
  ExpressionList keys;
  for (const ResolvedPtr& key : source.group_by) {
    state.check_interrupts();
    const auto* output = key->find_node<resolved::Output>();
    if (output == nullptr || !output_indexes.insert(output->index).second) continue;
    ExpressionPtr& value = query.outputs.at(output->index);
    if (contains_expression(keys, value)) {
      value = make_let(state.statement.allocate_slot(),
                       make_constant(Value::from_integer(std::ssize(keys)), kInt4), value);
    }
    keys.push_back(value);
  }
}

void apply_grouping_sets(BinderState& state, const ResolvedQuery& source,
                         const ExpressionList& keys, BoundQuery& query) {
  const std::vector<KeySet> sets = list_key_sets(source, keys, query);
  const bool has_sets = !source.grouping_sets.empty();
  const ExpressionPtr set_number = has_sets ? make_slot(state.statement.allocate_slot(), kInt4)
                                            : make_constant(Value::from_integer(1), kInt4);
  const ExpressionPtr is_input_row =
      has_sets ? repeat_input_rows(state, sets, set_number->index, query) : nullptr;
  // The result has a bit for each of `key_indexes`, which is 1 if the row's set lacks that key.
  const auto build_absence_mask = [&](const std::vector<std::size_t>& key_indexes) {
    std::vector<Value> masks;
    for (const KeySet& set : sets) {
      std::int64_t mask = 0;
      for (const std::size_t index : key_indexes) mask = 2 * mask + (set[index] ? 0 : 1);
      masks.push_back(Value::from_integer(mask));
    }
    return build_function_call(state, "array_subscript",
                               {make_constant(Value::from_array(masks), kInt4Array), set_number});
  };
  for (AggregateCall& aggregate : query.aggregates) {
    state.check_interrupts();
    if (aggregate.call->function->create_accumulator == create_no_accumulator) {
      std::vector<std::size_t> key_indexes;
      for (const ExpressionPtr& argument : aggregate.call->arguments)
        key_indexes.push_back(get_key_index(query, argument));
      if (key_indexes.size() >= 32)
        throw_sql_error(sqlstate::kTooManyArguments, "GROUPING must have fewer than 32 arguments");
      aggregate.call = build_function_call(state, "max", {build_absence_mask(key_indexes)});
    } else if (has_sets) {
      aggregate.filter =
          aggregate.filter ? make_and({is_input_row, aggregate.filter}) : is_input_row;
    }
  }
  if (!has_sets) return;
  for (std::size_t index = 0; index < query.group_keys.size(); ++index) {
    state.check_interrupts();
    ExpressionPtr& key = query.group_keys[index].value;
    key = make_expression(ExpressionKind::kCase, key->type_id,
                          {build_cast(state, build_absence_mask({index}), {kBool}),
                           make_constant({}, key->type_id), key});
  }
  query.group_keys.push_back({state.statement.allocate_slot(), set_number});
}

Function make_grouping_function() {
  return {.name = "grouping",
          .parameter_types = {kAny},
          .result_type = kInt4,
          .is_variadic = true,
          .create_accumulator = create_no_accumulator};
}

}  // namespace holdfast::sql

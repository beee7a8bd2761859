#include "sql/executor/key_range_iterator.h"

#include <numeric>

#include "sql/executor/index_searcher.h"
#include "sql/executor/row_format.h"
#include "sql/planner/planner.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
KeyRangeIterator::KeyRangeIterator(const ScanNode& scan, Evaluator& evaluator)
    : scan_(scan), evaluator_(evaluator) {
  const auto make_next_column = [&] {
    const IndexKey& key = get_scan_key(scan, equality_columns_.size());
    return KeyColumn{key.type_id, get_key_order(key)};
  };
  for (const KeyEquality& equality : scan.equalities) {
    KeyColumn& column = equality_columns_.emplace_back(make_next_column());
    if (equality.kind == KeyEquality::Kind::kAnyOf) {
      column.sorted_values = std::make_unique<RowSorter>(evaluator.get_runtime());
      std::vector<std::size_t> indexes;
      if (equality.paired_equality_index) {
        indexes = equality_columns_[*equality.paired_equality_index].tuple_column_indexes;
      }
      indexes.push_back(equality_columns_.size() - 1);
      for (const std::size_t index : indexes)
        equality_columns_[index].tuple_column_indexes = indexes;
    }
  }
  if (!scan.lower_bounds.empty() || !scan.upper_bounds.empty()) {
    bounded_column_ = make_next_column();
  }
}

void KeyRangeIterator::start_ranges(std::string* kept_values, bool is_resumed) {
  // A position is mirrored with each FETCH. One setting cannot have a larger value.
  constexpr std::size_t kMaxKeptSize = std::size_t{128} << 10;
  new_kept_values_ = is_resumed ? nullptr : kept_values;
  unread_kept_values_ = is_resumed ? std::string_view(*kept_values) : std::string_view();
  if (new_kept_values_ != nullptr) new_kept_values_->clear();
  evaluate_conditions();
  can_match_ = !is_finished_;
  is_finished_ |= is_skip_scan(scan_);
  next_found_index_ = 0;
  if (scan_.search.index != nullptr && !(is_resumed && found_row_keys_)) search_index();
  if (new_kept_values_ != nullptr && kept_values->size() > kMaxKeptSize)
    std::string().swap(*kept_values);
}

const Value& KeyRangeIterator::evaluate_key_value(const ExpressionPtr& expression,
                                                  Value& temporary) {
  // A bound that a filter implies (planner/implied_bounds.h) must change with that filter.
  if ((new_kept_values_ == nullptr && unread_kept_values_.empty()) ||
      (is_immutable(expression) && !expression->has_subquery) ||
      (expression->function != nullptr && expression->function->name.ends_with("_bound"))) {
    return evaluator_.evaluate_expression(*expression, temporary);
  }
  if (new_kept_values_ == nullptr) {
    read_stored_value(unread_kept_values_, temporary);
    return temporary;
  }
  const Value& value = evaluator_.evaluate_expression(*expression, temporary);
  append_stored_value(*new_kept_values_, value);
  return value;
}

void KeyRangeIterator::search_index() {
  found_row_keys_.reset();
  Row values;
  Value temporary;
  for (const SearchCondition& condition : scan_.search.conditions)
    values.push_back(evaluate_key_value(condition.value, temporary));
  found_row_keys_ = IndexSearcher(scan_, evaluator_.get_runtime()).find_row_keys(values);
}

void KeyRangeIterator::skip_found_rows(const std::string& key) {
  if (!found_row_keys_) return;
  next_found_index_ = static_cast<std::size_t>(std::ranges::lower_bound(*found_row_keys_, key) -
                                               found_row_keys_->begin());
}

void KeyRangeIterator::evaluate_conditions() {
  is_before_first_ = true;
  is_finished_ = true;
  for (std::size_t index = 0; index < equality_columns_.size(); ++index) {
    if (!evaluate_equality(scan_.equalities[index], equality_columns_[index])) return;
  }
  for (std::size_t index = 0; index < equality_columns_.size(); ++index) {
    if (equality_columns_[index].sorted_values && !sort_array_elements(index)) return;
  }
  if (bounded_column_) {
    begin_suffix_.assign(1, static_cast<char>(kKeyNullFirst + 1));
    end_suffix_.assign(1, static_cast<char>(kKeyNullLast));
    if (!apply_bounds(scan_.lower_bounds, true) || !apply_bounds(scan_.upper_bounds, false) ||
        begin_suffix_ >= end_suffix_) {
      return;
    }
  }
  is_finished_ = false;
}

bool KeyRangeIterator::evaluate_equality(const KeyEquality& equality, KeyColumn& column) {
  if (equality.kind == KeyEquality::Kind::kEach) return true;
  Value temporary;
  const Value& value = equality.kind == KeyEquality::Kind::kIsNull
                           ? temporary
                           : evaluate_key_value(equality.value, temporary);
  if (value.is_null() && equality.kind != KeyEquality::Kind::kIsNull) return false;
  if (column.sorted_values) {
    column.array = value;
    return true;
  }
  column.single_value.clear();
  append_key_value(column.single_value, column.type, value, column.order);
  return true;
}

// Returns false if no element can match.
bool KeyRangeIterator::sort_array_elements(std::size_t column_index) {
  KeyColumn& column = equality_columns_[column_index];
  column.sorted_values->clear();
  std::string& sort_key = column.single_value;
  for (std::size_t element_index = 0; element_index < column.array.get_elements().size();
       ++element_index) {
    evaluator_.get_runtime().check_interrupts();
    sort_key.clear();
    std::size_t value_offset = 0;
    bool has_null = false;
    for (const std::size_t index : column.tuple_column_indexes) {
      const KeyColumn& field = equality_columns_[index];
      const Value& element = field.array.get_elements()[element_index];
      has_null |= element.is_null();
      if (index > column_index) continue;
      value_offset = sort_key.size();
      append_key_value(sort_key, field.type, element, field.order);
    }
    if (has_null) continue;
    column.sorted_values->add_row(sort_key, std::string_view(sort_key).substr(value_offset));
  }
  column.sorted_values->sort_rows();
  return column.sorted_values->get_row_count() > 0;
}

bool KeyRangeIterator::apply_bounds(const std::vector<KeyBound>& bounds, bool is_lower) {
  const bool is_begin = is_lower != bounded_column_->order.is_descending;
  for (const KeyBound& bound : bounds) {
    Value temporary;
    const Value& value = evaluate_key_value(bound.value, temporary);
    if (value.is_null()) return false;
    std::string suffix;
    if (is_stored_key_order_exact(bounded_column_->type)) {
      append_key_value(suffix, bounded_column_->type, value, bounded_column_->order);
    } else {
      // The range includes both arrays with these elements, and the filter compares them.
      const std::span<const Value> elements = value.get_elements();
      append_key_value(
          suffix, bounded_column_->type,
          Value::from_array({elements.begin(), elements.end()}, /*is_zero_based=*/!is_lower),
          bounded_column_->order);
    }
    std::size_t position = equality_columns_.size();
    for (const ExpressionPtr& expression : bound.later_values) {
      const Value& later_value = evaluate_key_value(expression, temporary);
      if (later_value.is_null()) break;
      const IndexKey& key = get_scan_key(scan_, ++position);
      append_key_value(suffix, key.type_id, later_value, get_key_order(key));
    }
    // The first byte of a value is below kKeyNullLast, so its prefix has an end.
    if (bound.is_inclusive != is_begin) suffix = *get_prefix_end(suffix);
    if (is_begin ? suffix > begin_suffix_ : suffix < end_suffix_) {
      (is_begin ? begin_suffix_ : end_suffix_) = std::move(suffix);
    }
  }
  return true;
}

std::size_t KeyRangeIterator::get_sorted_index(const KeyColumn& column,
                                               std::size_t value_index) const {
  return scan_.direction == ScanDirection::kForward
             ? value_index
             : column.sorted_values->get_row_count() - 1 - value_index;
}

std::string_view KeyRangeIterator::get_sort_key(const KeyColumn& column,
                                                std::size_t value_index) const {
  return column.sorted_values->get_key(get_sorted_index(column, value_index));
}

// Returns the prefix of the sort keys that may be combined with the earlier columns' current
// values.
std::string_view KeyRangeIterator::get_paired_sort_key(std::size_t column_index) const {
  const std::optional<std::size_t> index = scan_.equalities[column_index].paired_equality_index;
  if (!index) return {};
  return get_sort_key(equality_columns_[*index], equality_columns_[*index].value_index);
}

// Moves a kAnyOf column to its first value for the earlier columns' current values.
void KeyRangeIterator::rewind_column(std::size_t column_index) {
  KeyColumn& column = equality_columns_[column_index];
  const std::string_view prefix = get_paired_sort_key(column_index);
  column.value_index = 0;
  for (std::size_t end = prefix.empty() ? 0 : column.sorted_values->get_row_count();
       column.value_index < end;) {
    const std::size_t middle = std::midpoint(column.value_index, end);
    const int order = get_sort_key(column, middle).compare(0, prefix.size(), prefix);
    if (scan_.direction == ScanDirection::kForward ? order < 0 : order > 0) {
      column.value_index = middle + 1;
    } else {
      end = middle;
    }
  }
}

// Returns false if the column has no further value for the earlier columns' current values.
bool KeyRangeIterator::advance_column(std::size_t column_index) {
  KeyColumn& column = equality_columns_[column_index];
  if (!column.sorted_values) return false;
  const std::string_view previous_key = get_sort_key(column, column.value_index);
  while (++column.value_index < column.sorted_values->get_row_count()) {
    const std::string_view key = get_sort_key(column, column.value_index);
    if (key != previous_key) return key.starts_with(get_paired_sort_key(column_index));
    evaluator_.get_runtime().check_interrupts();
  }
  return false;
}

const std::string& KeyRangeIterator::start_first_value(std::string_view key) {
  KeyColumn& column = equality_columns_.front();
  std::string_view suffix = key;
  skip_key_value(suffix, column.type, column.order);
  is_before_first_ = true;
  is_finished_ = !can_match_;
  return column.single_value = key.substr(0, key.size() - suffix.size());
}

bool KeyRangeIterator::advance_range() {
  if (is_finished_) return false;
  if (found_row_keys_) return next_found_index_++ < found_row_keys_->size();
  std::size_t first_rewound_index = 0;
  if (!std::exchange(is_before_first_, false)) {
    first_rewound_index = equality_columns_.size();
    while (first_rewound_index > 0 && !advance_column(first_rewound_index - 1))
      --first_rewound_index;
    is_finished_ = first_rewound_index == 0;
    if (is_finished_) return false;
  }
  prefix_.clear();
  for (std::size_t index = 0; index < equality_columns_.size(); ++index) {
    const KeyColumn& column = equality_columns_[index];
    if (!column.sorted_values) {
      prefix_ += column.single_value;
      continue;
    }
    if (index >= first_rewound_index) rewind_column(index);
    prefix_ += column.sorted_values->get_row(get_sorted_index(column, column.value_index));
  }
  return true;
}

KeyRange KeyRangeIterator::make_range() const {
  if (found_row_keys_) {
    const std::string& key = (*found_row_keys_)[next_found_index_ - 1];
    return {key, get_next_key(key)};
  }
  if (!bounded_column_) return make_prefix_range(prefix_);
  return {prefix_ + begin_suffix_, prefix_ + end_suffix_};
}

void KeyRangeIterator::clear_values() {
  for (KeyColumn& column : equality_columns_) {
    trim_scratch_string(column.single_value);
    column.array.assign_null();
    if (column.sorted_values) column.sorted_values->clear();
  }
  found_row_keys_.reset();
  trim_scratch_string(prefix_);
  trim_scratch_string(begin_suffix_);
  trim_scratch_string(end_suffix_);
}

}  // namespace holdfast::sql

#include "sql/executor/key_range_iterator.h"

#include <ranges>

#include "sql/executor/row_format.h"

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
    }
  }
  if (!scan.lower_bounds.empty() || !scan.upper_bounds.empty()) {
    bounded_column_ = make_next_column();
  }
}

void KeyRangeIterator::start_ranges() {
  is_before_first_ = true;
  is_finished_ = true;
  for (std::size_t index = 0; index < equality_columns_.size(); ++index) {
    if (!evaluate_equality(scan_.equalities[index], equality_columns_[index])) return;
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
  Value temporary;
  const Value& value = equality.kind == KeyEquality::Kind::kIsNull
                           ? temporary
                           : evaluator_.evaluate_expression(*equality.value, temporary);
  if (value.is_null() && equality.kind != KeyEquality::Kind::kIsNull) return false;
  if (column.sorted_values) return sort_array_elements(value, column);
  column.single_value.clear();
  append_key_value(column.single_value, column.type, value, column.order);
  return true;
}

bool KeyRangeIterator::sort_array_elements(const Value& array, KeyColumn& column) {
  column.value_index = 0;
  column.sorted_values->clear();
  for (const Value& element : array.get_elements()) {
    evaluator_.get_runtime().check_interrupts();
    if (element.is_null()) continue;
    column.single_value.clear();
    append_key_value(column.single_value, column.type, element, column.order);
    column.sorted_values->add_row(column.single_value, column.single_value);
  }
  column.sorted_values->sort_rows();
  return column.sorted_values->get_row_count() > 0;
}

bool KeyRangeIterator::apply_bounds(const std::vector<KeyBound>& bounds, bool is_lower) {
  const bool is_begin = is_lower != bounded_column_->order.is_descending;
  for (const KeyBound& bound : bounds) {
    Value temporary;
    const Value& value = evaluator_.evaluate_expression(*bound.value, temporary);
    if (value.is_null()) return false;
    std::string suffix;
    append_key_value(suffix, bounded_column_->type, value, bounded_column_->order);
    std::size_t position = equality_columns_.size();
    for (const ExpressionPtr& expression : bound.later_values) {
      const Value& later_value = evaluator_.evaluate_expression(*expression, temporary);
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

std::string_view KeyRangeIterator::get_current_value(const KeyColumn& column) const {
  if (!column.sorted_values) return column.single_value;
  return column.sorted_values->get_row(scan_.direction == ScanDirection::kForward
                                           ? column.value_index
                                           : column.sorted_values->get_row_count() - 1 -
                                                 column.value_index);
}

// Returns false if the column wraps around to its first value.
bool KeyRangeIterator::advance_column(KeyColumn& column) const {
  if (!column.sorted_values) return false;
  const std::string_view previous_value = get_current_value(column);
  while (++column.value_index < column.sorted_values->get_row_count()) {
    if (get_current_value(column) != previous_value) return true;
    evaluator_.get_runtime().check_interrupts();
  }
  column.value_index = 0;
  return false;
}

bool KeyRangeIterator::advance_range() {
  if (is_finished_) return false;
  if (!std::exchange(is_before_first_, false)) {
    is_finished_ = std::none_of(equality_columns_.rbegin(), equality_columns_.rend(),
                                [this](KeyColumn& column) { return advance_column(column); });
    if (is_finished_) return false;
  }
  prefix_.clear();
  for (const KeyColumn& column : equality_columns_) prefix_ += get_current_value(column);
  return true;
}

KeyRange KeyRangeIterator::make_range() const {
  if (!bounded_column_) return make_prefix_range(prefix_);
  return {prefix_ + begin_suffix_, prefix_ + end_suffix_};
}

void KeyRangeIterator::clear_values() {
  for (KeyColumn& column : equality_columns_) {
    trim_scratch_string(column.single_value);
    if (column.sorted_values) column.sorted_values->clear();
  }
  trim_scratch_string(prefix_);
  trim_scratch_string(begin_suffix_);
  trim_scratch_string(end_suffix_);
}

}  // namespace holdfast::sql

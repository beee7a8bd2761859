#include "sql/types/range.h"

#include <algorithm>

#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

constexpr char kInclusiveLowerFlag = 1;
constexpr char kInclusiveUpperFlag = 2;

int compare_elements(const Value& left, const Value& right) {
  return compare_values(get_element_order_type(left), left, right);
}

// Returns the bound at which the complement begins or ends.
RangeBound invert_bound(const RangeBound& bound) {
  return {bound.value, !bound.is_inclusive, !bound.is_lower};
}

bool are_bounds_adjacent(const RangeBound& upper, const RangeBound& lower) {
  return !upper.value.is_null() && compare_bounds(invert_bound(upper), lower) == 0;
}

// A discrete range includes its lower bound and excludes its upper bound.
void canonicalize_bound(TypeId subtype, RangeBound& bound) {
  if (bound.value.is_null() || bound.is_inclusive == bound.is_lower) return;
  const std::int64_t number = bound.value.get_integer();
  if (subtype == TypeId::kDate && !is_finite_date(number)) return;
  const std::int64_t successor = add_checked(number, 1, subtype);
  bound.value =
      Value::from_integer(subtype == TypeId::kDate ? check_date_range(successor)
                                                   : check_integer_range(successor, subtype));
  bound.is_inclusive = bound.is_lower;
}

// Calls `visit` with each overlapping pair, in order, until it returns false.
template <typename Visitor>
void visit_overlaps(const RangeSet& left, const RangeSet& right, const Visitor& visit) {
  const auto* first = left.begin();
  const auto* second = right.begin();
  while (first != left.end() && second != right.end()) {
    if (compare_bounds(first->lower, second->upper) <= 0 &&
        compare_bounds(second->lower, first->upper) <= 0 && !visit(*first, *second)) {
      return;
    }
    ++(compare_bounds(first->upper, second->upper) < 0 ? first : second);
  }
}

bool is_bound_less(const RangeBound& left, const RangeBound& right) {
  return compare_bounds(left, right) < 0;
}

}  // namespace

RangeSet decode_ranges(const Value& value) {
  RangeSet ranges;
  for (std::string_view input = value.get_string(); !input.empty();) {
    Range& range = ranges.emplace_back();
    range.lower.is_inclusive = (input.front() & kInclusiveLowerFlag) != 0;
    range.upper.is_inclusive = (input.front() & kInclusiveUpperFlag) != 0;
    input.remove_prefix(1);
    read_stored_value(input, range.lower.value);
    read_stored_value(input, range.upper.value);
  }
  return ranges;
}

Value encode_ranges(const RangeSet& ranges) {
  std::string bytes;
  for (const auto& [lower, upper] : ranges) {
    bytes += static_cast<char>((lower.is_inclusive ? kInclusiveLowerFlag : 0) |
                               (upper.is_inclusive ? kInclusiveUpperFlag : 0));
    append_stored_value(bytes, lower.value);
    append_stored_value(bytes, upper.value);
  }
  return Value::from_string(bytes);
}

RangeSet make_range(TypeId subtype, Range range) {
  auto& [lower, upper] = range;
  if (!lower.value.is_null() && !upper.value.is_null() &&
      compare_elements(lower.value, upper.value) > 0) {
    throw_sql_error(sqlstate::kDataException,
                    "range lower bound must be less than or equal to range upper bound");
  }
  if (is_bound_less(upper, lower)) return {};
  for (RangeBound* bound : {&lower, &upper}) {
    bound->is_inclusive &= !bound->value.is_null();
    if (subtype == TypeId::kInt4 || subtype == TypeId::kInt8 || subtype == TypeId::kDate) {
      canonicalize_bound(subtype, *bound);
    }
  }
  if (is_bound_less(upper, lower)) return {};
  return {std::move(range)};
}

RangeSet normalize_ranges(RangeSet ranges) {
  std::ranges::stable_sort(ranges, is_bound_less, &Range::lower);
  RangeSet merged;
  for (Range& range : ranges) {
    if (merged.empty() || (is_bound_less(merged.back().upper, range.lower) &&
                           !are_bounds_adjacent(merged.back().upper, range.lower))) {
      merged.push_back(std::move(range));
    } else if (is_bound_less(merged.back().upper, range.upper)) {
      merged.back().upper = std::move(range.upper);
    }
  }
  return merged;
}

int compare_bounds(const RangeBound& left, const RangeBound& right) {
  const auto get_infinity_sign = [](const RangeBound& bound) {
    return !bound.value.is_null() ? 0 : bound.is_lower ? -1 : 1;
  };
  // An exclusive bound lies just inside its value.
  const auto get_offset = [](const RangeBound& bound) {
    return bound.is_inclusive ? 0 : bound.is_lower ? 1 : -1;
  };
  if (left.value.is_null() || right.value.is_null()) {
    return get_infinity_sign(left) - get_infinity_sign(right);
  }
  const int order = compare_elements(left.value, right.value);
  return order != 0 ? order : get_offset(left) - get_offset(right);
}

RangeSet compute_hull(const RangeSet& ranges) {
  if (ranges.empty()) return {};
  return {Range{ranges.front().lower, ranges.back().upper}};
}

RangeSet intersect_ranges(const RangeSet& left, const RangeSet& right) {
  RangeSet result;
  visit_overlaps(left, right, [&](const Range& first, const Range& second) {
    result.push_back({std::max(first.lower, second.lower, is_bound_less),
                      std::min(first.upper, second.upper, is_bound_less)});
    return true;
  });
  return result;
}

RangeSet subtract_ranges(const RangeSet& left, const RangeSet& right) {
  RangeSet complement(1);
  for (const Range& range : right) {
    complement.back().upper = invert_bound(range.lower);
    if (range.lower.value.is_null()) complement.pop_back();
    if (!range.upper.value.is_null()) complement.push_back({.lower = invert_bound(range.upper)});
  }
  return intersect_ranges(left, complement);
}

bool have_overlap(const RangeSet& left, const RangeSet& right) {
  bool is_found = false;
  visit_overlaps(left, right, [&](const Range&, const Range&) {
    is_found = true;
    return false;
  });
  return is_found;
}

bool are_adjacent(const RangeSet& left, const RangeSet& right) {
  return !left.empty() && !right.empty() &&
         (are_bounds_adjacent(left.back().upper, right.front().lower) ||
          are_bounds_adjacent(right.back().upper, left.front().lower));
}

}  // namespace holdfast::sql

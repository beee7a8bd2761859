#pragma once

// Ranges and multiranges. Both are a RangeSet, which for a range has at most one element. The Value
// is a string with each element's flags and finite bounds, in the storage encoding.

#include <absl/container/inlined_vector.h>

#include <array>

#include "sql/types/value.h"

namespace holdfast::sql {

struct RangeType {
  TypeId range_type;
  TypeId multirange_type;
  TypeId subtype;
};

inline constexpr auto kRangeTypes = std::to_array<RangeType>({
    {TypeId::kInt4Range, TypeId::kInt4Multirange, TypeId::kInt4},
    {TypeId::kTimestampTzRange, TypeId::kTimestampTzMultirange, TypeId::kTimestampTz},
    {TypeId::kTimestampRange, TypeId::kTimestampMultirange, TypeId::kTimestamp},
    {TypeId::kDateRange, TypeId::kDateMultirange, TypeId::kDate},
    {TypeId::kInt8Range, TypeId::kInt8Multirange, TypeId::kInt8},
    {TypeId::kNumericRange, TypeId::kNumericMultirange, TypeId::kNumeric},
    {TypeId::kUuidRange, TypeId::kUuidMultirange, TypeId::kUuid},
    {TypeId::kTimeRange, TypeId::kTimeMultirange, TypeId::kTime},
    {TypeId::kFloat8Range, TypeId::kFloat8Multirange, TypeId::kFloat8},
});

// CREATE TYPE AS RANGE defines a domain over such a type.
constexpr bool is_anonymous_range_type(TypeId type) {
  return type == TypeId::kUuidRange || type == TypeId::kTimeRange || type == TypeId::kFloat8Range;
}

// Returns a type with the order of `element`, a value of any subtype. A numeric is a string only if
// it is not finite or has more than 18 digits, so none has the size of a UUID.
inline TypeId get_element_order_type(const Value& element) {
  using enum Value::Kind;
  const Value::Kind kind = element.get_kind();
  if (kind == kInteger) return TypeId::kInt8;
  if (kind == kFloat) return TypeId::kFloat8;
  return kind != kSmallNumeric && element.get_string().size() == 16 ? TypeId::kUuid
                                                                    : TypeId::kNumeric;
}

// Returns null unless `type` is a range or a multirange type.
constexpr const RangeType* find_range_type(TypeId type) {
  for (const RangeType& entry : kRangeTypes) {
    if (entry.range_type == type || entry.multirange_type == type) return &entry;
  }
  return nullptr;
}

struct RangeBound {
  Value value;  // NULL: unbounded.
  bool is_inclusive = false;
  bool is_lower = false;
};

// Never empty.
struct Range {
  RangeBound lower{.is_lower = true};
  RangeBound upper;
};

// In ascending order. No two elements overlap or are adjacent.
using RangeSet = absl::InlinedVector<Range, 1>;

RangeSet decode_ranges(const Value& value);
Value encode_ranges(const RangeSet& ranges);

// Returns the canonical form of `range`, whose bounds may be any. Throws 22000 if they are
// reversed.
RangeSet make_range(TypeId subtype, Range range);
// Sorts and merges `ranges`.
RangeSet normalize_ranges(RangeSet ranges);

// Orders the points at which two bounds, lower or upper, of one subtype lie.
int compare_bounds(const RangeBound& left, const RangeBound& right);
// Returns the smallest range that contains `ranges`.
RangeSet compute_hull(const RangeSet& ranges);
RangeSet intersect_ranges(const RangeSet& left, const RangeSet& right);
RangeSet subtract_ranges(const RangeSet& left, const RangeSet& right);
bool have_overlap(const RangeSet& left, const RangeSet& right);
bool are_adjacent(const RangeSet& left, const RangeSet& right);

}  // namespace holdfast::sql

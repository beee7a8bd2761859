#pragma once

// The entry keys of an index that is not inverted.
//
// A key has the kOrdered columns; the length class and the start of the kInterval column, if there
// is one; the other columns; and unless it is unique, the row's key.
//
// The ranges of length class N are shorter than 16^N. So those that reach a point start at most
// that far before it, and an overlap search reads one key range for each class.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "txn/key_range.h"

namespace holdfast::sql {

// `values` is parallel to `index.keys`. Appends everything but the row's key.
void append_index_values(std::string& key, const IndexDefinition& index,
                         std::span<const Value> values);
// Appends only the kOrdered columns.
void append_ordered_values(std::string& key, const IndexDefinition& index,
                           std::span<const Value> values);
// Removes from `key` what append_index_values() wrote. Assigns equal `values`, unless that is
// empty.
void read_index_values(std::string_view& key, const IndexDefinition& index,
                       std::span<Value> values);

// The positions of the bounds of a range. They ascend with the bounds, but need not differ.
struct PositionInterval {
  std::int64_t first = 0;
  std::int64_t last = 0;
};

// Precondition: `ranges` is a range or a multirange that is not empty.
PositionInterval get_range_positions(const Value& ranges);
// `element` has the subtype of a range.
PositionInterval get_element_positions(const Value& element);

// The class of empty ranges and NULL is lower than these.
inline constexpr int kFirstLengthClass = 1;
inline constexpr int kLastLengthClass = 16;

// Returns whether a value of the range or multirange `type` can have `length_class`.
bool is_possible_length_class(TypeId type, int length_class);
// Returns the length class of the entry `key`, whose kOrdered columns take `prefix_size` bytes.
int get_length_class(std::string_view key, std::size_t prefix_size);
// Returns the entries with `prefix` and `length_class` whose ranges may touch `positions`.
KeyRange make_overlap_range(std::string_view prefix, int length_class, PositionInterval positions);

}  // namespace holdfast::sql

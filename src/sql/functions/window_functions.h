#pragma once

// The window functions that are not aggregates. The executor implements them itself.

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "sql/types/type_id.h"

namespace holdfast::sql {

// Stored in resolved trees: never change or reuse a number.
enum class WindowFunctionKind : std::uint8_t {
  kAggregate = 0,
  kRowNumber = 1,
  kRank = 2,
  kDenseRank = 3,
  kPercentRank = 4,
  kCumulativeDistribution = 5,
  kNtile = 6,       // Arguments: bucket count (int4).
  kLag = 7,         // Arguments: value, offset (int4), default.
  kLead = 8,        // Like kLag.
  kFirstValue = 9,  // Arguments: value.
  kLastValue = 10,  // Arguments: value.
  kNthValue = 11,   // Arguments: value, 1-based index (int4).
};

struct WindowFunction {
  std::string_view name;
  WindowFunctionKind kind;
  TypeId result_type;  // kAnyElement: that of the first argument.
  std::size_t min_argument_count = 0;
  std::size_t max_argument_count = 0;
};

// In the order of WindowFunctionKind.
inline constexpr std::array<WindowFunction, 11> kWindowFunctions = {{
    {"row_number", WindowFunctionKind::kRowNumber, TypeId::kInt8},
    {"rank", WindowFunctionKind::kRank, TypeId::kInt8},
    {"dense_rank", WindowFunctionKind::kDenseRank, TypeId::kInt8},
    {"percent_rank", WindowFunctionKind::kPercentRank, TypeId::kFloat8},
    {"cume_dist", WindowFunctionKind::kCumulativeDistribution, TypeId::kFloat8},
    {"ntile", WindowFunctionKind::kNtile, TypeId::kInt4, 1, 1},
    {"lag", WindowFunctionKind::kLag, TypeId::kAnyElement, 1, 3},
    {"lead", WindowFunctionKind::kLead, TypeId::kAnyElement, 1, 3},
    {"first_value", WindowFunctionKind::kFirstValue, TypeId::kAnyElement, 1, 1},
    {"last_value", WindowFunctionKind::kLastValue, TypeId::kAnyElement, 1, 1},
    {"nth_value", WindowFunctionKind::kNthValue, TypeId::kAnyElement, 2, 2},
}};

// Precondition: `kind` is not kAggregate.
constexpr const WindowFunction& get_window_function(WindowFunctionKind kind) {
  return kWindowFunctions.at(static_cast<std::size_t>(kind) - 1);
}

}  // namespace holdfast::sql

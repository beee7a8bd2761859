#pragma once

#include <cstdint>
#include <string_view>

namespace holdfast::sql {

// The attributes of functions and procedures. They are stored: never change or reuse a value. Each
// character is the code in pg_proc.

enum class RoutineKind : std::uint8_t {
  kFunction = 'f',
  kProcedure = 'p',
  kAggregate = 'a',
  kWindow = 'w',
  // These two are stored like routines, but pg_proc does not list them.
  kOperator = 'o',
  kCast = 'c',
};

enum class ParameterMode : std::uint8_t {
  kIn = 'i',
  kOut = 'o',
  kInOut = 'b',
  kVariadic = 'v',
  kTable = 't'
};

enum class ParallelSafety : std::uint8_t { kUnsafe = 'u', kRestricted = 'r', kSafe = 's' };

enum class BodyForm : std::uint8_t { kString = 0, kBeginAtomic = 1, kReturn = 2 };
// The values are the OIDs in pg_language.
enum class RoutineLanguage : std::uint16_t { kInternal = 12, kSql = 14, kPlpgsql = 13000 };

constexpr std::string_view get_kind_name(RoutineKind kind) {
  if (kind == RoutineKind::kOperator) return "operator";
  if (kind == RoutineKind::kCast) return "cast";
  return kind == RoutineKind::kProcedure ? "procedure" : "function";
}

constexpr std::string_view get_catalog_name(RoutineKind kind) {
  if (kind == RoutineKind::kOperator) return "pg_operator";
  return kind == RoutineKind::kCast ? "pg_cast" : "pg_proc";
}

constexpr bool is_input_mode(ParameterMode mode) {
  return mode != ParameterMode::kOut && mode != ParameterMode::kTable;
}
constexpr bool is_output_mode(ParameterMode mode) {
  return mode != ParameterMode::kIn && mode != ParameterMode::kVariadic;
}

}  // namespace holdfast::sql

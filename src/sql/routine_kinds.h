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
  kWindow = 'w'
};

enum class ParameterMode : std::uint8_t {
  kIn = 'i',
  kOut = 'o',
  kInOut = 'b',
  kVariadic = 'v',
  kTable = 't'
};

enum class ParallelSafety : std::uint8_t { kUnsafe = 'u', kRestricted = 'r', kSafe = 's' };

// The values are the OIDs in pg_language.
enum class RoutineLanguage : std::uint16_t { kInternal = 12, kSql = 14, kPlpgsql = 13000 };

constexpr std::string_view get_kind_name(RoutineKind kind) {
  return kind == RoutineKind::kProcedure ? "procedure" : "function";
}

constexpr bool is_input_mode(ParameterMode mode) {
  return mode != ParameterMode::kOut && mode != ParameterMode::kTable;
}
constexpr bool is_output_mode(ParameterMode mode) {
  return mode != ParameterMode::kIn && mode != ParameterMode::kVariadic;
}

}  // namespace holdfast::sql

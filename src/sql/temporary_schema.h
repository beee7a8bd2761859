#pragma once

// Temporary objects are ordinary, mirrored objects in a schema that belongs to one session.
// See journal/temporary-tables.md.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/event_loop.h"
#include "common/ids.h"

namespace holdfast::sql {

// Stands for the temporary schema of the statement's session.
inline constexpr std::string_view kTemporarySchemaAlias = "pg_temp";
inline constexpr std::string_view kTemporarySchemaPrefix = "pg_temp_";

inline bool is_temporary_schema(std::string_view name) {
  return name.starts_with(kTemporarySchemaAlias);
}

// Session ids are reused, so the name also has the session's start time.
inline std::string make_temporary_schema_name(SessionId session_id, WallTime start_time) {
  return std::string(kTemporarySchemaPrefix) + std::to_string(to_integer(session_id)) + "_" +
         std::to_string(start_time.time_since_epoch().count());
}

// A set of names with false positives.
using NameFilter = std::uint64_t;

constexpr NameFilter make_name_filter(std::string_view name) {
  constexpr unsigned kModulus = 61;
  unsigned hash = 0;
  for (const char byte : name) hash = (hash * 31 + static_cast<unsigned char>(byte)) % kModulus;
  return NameFilter{1} << hash;
}

// Transactional session state.
struct TemporarySchema {
  std::string name;  // Empty until the session creates an object.
  // Of its relations and types. A statement that names none of them shares its plan with other
  // sessions.
  NameFilter object_names = 0;

  bool operator==(const TemporarySchema&) const = default;
};

}  // namespace holdfast::sql

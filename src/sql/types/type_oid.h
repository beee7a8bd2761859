#pragma once

// A TypeId is the OID that clients see, except for citext. Its stored TypeId is among the OIDs that
// PostgreSQL reserves for built-in types, and asyncpg refuses an unknown one of those.

#include <cstdint>

#include "sql/types/type_id.h"

namespace holdfast::sql {

inline constexpr std::uint32_t kCitextOid = 12900;
inline constexpr std::uint32_t kCitextArrayOid = 12901;

constexpr std::uint32_t get_type_oid(TypeId type) {
  if (type == TypeId::kCitext) return kCitextOid;
  return type == TypeId::kCitextArray ? kCitextArrayOid : static_cast<std::uint32_t>(type);
}

// Also accepts a TypeId, which is the OID in the values that earlier releases have stored.
constexpr TypeId get_type_by_oid(std::int64_t oid) {
  if (oid == kCitextOid) return TypeId::kCitext;
  return oid == kCitextArrayOid ? TypeId::kCitextArray : static_cast<TypeId>(oid);
}

}  // namespace holdfast::sql

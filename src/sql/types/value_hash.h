#pragma once

// PostgreSQL's hash values, which decide a row's hash partition and which applications store.

#include <cstdint>

#include "sql/types/value.h"

namespace holdfast::sql {

// The extended hash of `value`, which is not NULL. With the seed 0, its lower half is the 32-bit
// hash. Precondition: has_portable_hash(type).
std::uint64_t compute_portable_hash(TypeId type, const Value& value, std::uint64_t seed);
bool has_portable_hash(TypeId type);

}  // namespace holdfast::sql

#pragma once

// Hashes of what all pairs of a database must have equal.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// By a description of each object for an operator.
using ObjectHashes = std::map<std::string, std::uint64_t>;

inline constexpr const char* kSessionDefaultsDescription = "the default settings of roles";

// Returns whether every pair stores all rows of `table`.
bool is_copied_table(const TableDefinition& table);

// Returns the catalog entry `value` without what may differ between pairs.
std::string clear_local_fields(std::string_view key, std::string_view value);

// These read the latest versions, take no lock, and suspend.

std::uint64_t hash_definition(const TableDefinition& table, DataAccess& access);
std::uint64_t hash_rows(const TableDefinition& table, DataAccess& access);
// Covers the catalog, the shard map and the rows of the copied tables.
ObjectHashes hash_shared_state(DataAccess& access);

}  // namespace holdfast::sql

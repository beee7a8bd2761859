#pragma once

#include <cstdint>

namespace holdfast::sql {

struct StatementData;

// Returns a hash of the text without its literals and comments, which is equal on all nodes. It is
// computed once for each shape.
std::uint64_t get_query_id(const StatementData& statement);

}  // namespace holdfast::sql

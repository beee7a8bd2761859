#pragma once

#include <string_view>

namespace holdfast::sql {

// Returns whether `name` is a relation of PostgreSQL's pg_catalog that is not implemented.
bool is_absent_system_relation(std::string_view name);

}  // namespace holdfast::sql

#pragma once

#include <string>
#include <string_view>

// libpg_query lacks the table constraint NOT NULL column, which pg_dump 18 writes for an inherited
// column. It is parsed as a CHECK that applies this prefix operator to the column.
namespace holdfast::sql::converter {

inline constexpr std::string_view kNotNullOperator = "`!";

// Rewrites those constraints in each CREATE TABLE of `script`. No offset outside them changes.
std::string rewrite_not_null_constraints(std::string script);

}  // namespace holdfast::sql::converter

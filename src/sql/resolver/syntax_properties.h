#pragma once

#include <map>
#include <string>

#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

// The name of the first column of each resolved subquery. For lookup only.
using SubqueryNames = std::map<const ast::Query*, std::string>;

// Returns the name of the result column for a select item without an alias.
std::string derive_column_name(const ast::Expression& expression,
                               const SubqueryNames& subquery_names = {});

// Returns the location of the first token of `expression`.
ast::Location get_start_location(const ast::Expression& expression);

}  // namespace holdfast::sql

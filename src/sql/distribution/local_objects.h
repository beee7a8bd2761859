#pragma once

#include <string>

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Returns the name of a function or a view in `statement` whose result describes only the pair that
// runs it, or an empty string.
std::string find_local_object(BoundStatement& statement, DataAccess& access);

}  // namespace holdfast::sql

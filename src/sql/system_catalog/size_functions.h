#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// pg_table_size and its relatives. A size is an estimate of the bytes in keys and values, from the
// entry count and the first entries, because the store does not count pages by tree.
FunctionTable make_size_functions();

}  // namespace holdfast::sql

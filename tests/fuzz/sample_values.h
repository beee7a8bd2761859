#pragma once

#include "fuzz/fuzz_target.h"
#include "sql/types/type_id.h"

namespace holdfast::fuzz {

// Returns the types that have sample values in seeds/values.txt, and their array types.
const std::vector<sql::TypeId>& get_sample_types();
// Returns ordinary and extreme values in text format. Precondition: `type` is a sample type.
const Strings& get_sample_values(sql::TypeId type);
// Returns the values of all types.
Strings list_sample_values();

}  // namespace holdfast::fuzz

#pragma once

// The text of a storable row can exceed the size of a request. Its largest values then reach
// temporary tables through COPY, whose input may span requests.

#include <set>
#include <span>
#include <string>
#include <vector>

#include "logical/pgoutput_reader.h"

namespace holdfast::subscriber {

// Returns the indexes of the `parameters` of one statement that no request has room for.
std::set<std::size_t> select_staged_indexes(std::span<const logical::pgoutput::Field> parameters);

// Returns the name of the table whose only row has the parameter in the column `value`.
std::string format_staging_table(std::size_t parameter_index);

// Appends the requests that create and fill that table.
void append_staging_requests(std::vector<std::string>& requests, std::size_t parameter_index,
                             const std::string& type_name, const logical::pgoutput::Field& field);

}  // namespace holdfast::subscriber

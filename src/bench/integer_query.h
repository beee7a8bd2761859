#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "bench/server_connection.h"

namespace holdfast::bench {

// Decodes a DataRow in text format. Throws SqlException unless every field is an integer.
std::vector<std::int64_t> decode_integer_row(std::string_view body);

struct IntegerQuery {
  std::string_view text;
  std::string_view purpose;       // Follows "cannot" in an error message.
  std::string_view script_names;  // The files of bench/workload that create its tables.
};

// Runs `query` in a new session. Throws std::runtime_error if that fails.
std::vector<std::vector<std::int64_t>> fetch_integer_rows(Target& target, const IntegerQuery& query,
                                                          Duration timeout);

}  // namespace holdfast::bench

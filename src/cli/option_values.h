#pragma once

// Parsers for the values of options. Each throws std::invalid_argument with a message that names
// the value and the expected form.

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/event_loop.h"

namespace holdfast::cli {

std::uint64_t parse_integer(const std::string& text, std::uint64_t minimum, std::uint64_t maximum);

// Accepts "512MB", "2 GiB", "1g" and "1048576". Units are powers of 1024, as in PostgreSQL.
std::uint64_t parse_size(const std::string& text, std::uint64_t minimum);
std::string format_size(std::uint64_t size);
std::uint64_t parse_buffer_pool_size(const std::string& text);

// Accepts "250ms", "2s" and "1m30s", from 1 ms to 24 h.
Duration parse_duration(const std::string& text);
std::string format_duration(Duration duration);

// Accepts 1 to 63 ASCII letters, digits, '_' and '-'.
std::string parse_name(const std::string& text);

// Returns the one or two lines of a file to which only its owner has access. No error contains
// them.
std::vector<std::string> read_secret_file(const std::filesystem::path& path,
                                          std::size_t minimum_size);

}  // namespace holdfast::cli

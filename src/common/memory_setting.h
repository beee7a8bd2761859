#pragma once

// The values of session settings such as work_mem, in PostgreSQL's syntax. The default unit is kB.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace holdfast {

inline constexpr std::uint64_t kMinMemorySetting = std::uint64_t{64} << 10;

// Returns bytes, or nothing for invalid text or a size outside PostgreSQL's range.
std::optional<std::uint64_t> parse_memory_setting(std::string_view text);
std::string format_memory_setting(std::uint64_t size);

}  // namespace holdfast

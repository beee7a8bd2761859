#include "cli/option_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <stdexcept>

#include "io/text_file.h"

namespace holdfast::cli {
namespace {

constexpr std::array<std::string_view, 5> kSizePrefixes = {"", "K", "M", "G", "T"};
constexpr int kBitsPerSizePrefix = 10;

template <typename... Arguments>
[[noreturn]] void throw_invalid_value(fmt::format_string<Arguments...> format,
                                      Arguments&&... arguments) {
  throw std::invalid_argument(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

std::uint64_t parse_integer(const std::string& text, std::uint64_t minimum, std::uint64_t maximum) {
  std::uint64_t value = 0;
  if (!absl::SimpleAtoi(text, &value) || value < minimum || value > maximum) {
    throw_invalid_value("\"{}\" is not an integer from {} to {}", text, minimum, maximum);
  }
  return value;
}

std::uint64_t parse_size(const std::string& text, std::uint64_t minimum) {
  const std::size_t unit_index = std::min(text.find_first_not_of("0123456789 "), text.size());
  const std::string unit = absl::AsciiStrToUpper(text.substr(unit_index));
  const auto prefix = std::ranges::find_if(kSizePrefixes, [&](std::string_view candidate) {
    const std::string name(candidate);
    return unit == name || unit == name + "B" || unit == name + "IB";
  });
  const auto shift = (prefix - kSizePrefixes.begin()) * kBitsPerSizePrefix;
  std::uint64_t count = 0;
  if (prefix == kSizePrefixes.end() || !absl::SimpleAtoi(text.substr(0, unit_index), &count) ||
      count > std::numeric_limits<std::uint64_t>::max() >> (shift + 1)) {
    throw_invalid_value(
        "\"{}\" is not a size; expected an integer and a unit (kB, MB, GB or TB), such as 512MB",
        text);
  }
  if (count << shift < minimum) {
    throw_invalid_value("\"{}\" is below the minimum size of {}", text, format_size(minimum));
  }
  return count << shift;
}

std::string format_size(std::uint64_t size) {
  constexpr std::uint64_t kFactor = 1U << kBitsPerSizePrefix;
  std::size_t prefix_index = 0;
  for (; size > 0 && size % kFactor == 0 && prefix_index + 1 < kSizePrefixes.size();
       ++prefix_index) {
    size /= kFactor;
  }
  return fmt::format("{}{}B", size, kSizePrefixes[prefix_index]);
}

std::uint64_t parse_buffer_pool_size(const std::string& text) {
  constexpr std::uint64_t kMinimumSize = std::uint64_t{8} << 20;
  return parse_size(text, kMinimumSize);
}

Duration parse_duration(const std::string& text) {
  absl::Duration duration;
  if (!absl::ParseDuration(text, &duration) || duration < absl::Milliseconds(1) ||
      duration > absl::Hours(24)) {
    throw_invalid_value(
        "\"{}\" is not a duration from 1ms to 24h; expected a number and a unit (ms, s, m or h), "
        "such as 250ms",
        text);
  }
  return absl::ToChronoMicroseconds(duration);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

std::string parse_name(const std::string& text) {
  constexpr std::size_t kMaxNameSize = 63;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  if (text.empty() || text.size() > kMaxNameSize || !std::ranges::all_of(text, is_allowed)) {
    throw_invalid_value("\"{}\" is not a name; expected 1 to {} ASCII letters, digits, '_' or '-'",
                        text, kMaxNameSize);
  }
  return text;
}

std::vector<std::string> read_secret_file(const std::filesystem::path& path,
                                          std::size_t minimum_size) {
  const std::string content = read_private_file(path);
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::vector<std::string> secrets =
      absl::StrSplit(absl::StripPrefix(content, std::string(kByteOrderMark)),
                     absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  const auto is_invalid = [&](const std::string& secret) {
    return secret.size() < minimum_size || std::ranges::any_of(secret, absl::ascii_iscntrl);
  };
  if (secrets.empty() || secrets.size() > 2 || std::ranges::any_of(secrets, is_invalid)) {
    throw_invalid_value(
        "{} must hold one line of UTF-8 text with at least {} byte(s), or two during a rotation",
        path.string(), minimum_size);
  }
  return secrets;
}

}  // namespace holdfast::cli

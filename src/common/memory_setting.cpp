#include "common/memory_setting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace holdfast {
namespace {

struct SizeUnit {
  std::string_view name;
  int shift;
};

constexpr int kKilobyteShift = 10;
constexpr auto kUnits =
    std::to_array<SizeUnit>({{"TB", 40}, {"GB", 30}, {"MB", 20}, {"kB", kKilobyteShift}, {"B", 0}});

}  // namespace

std::optional<std::uint64_t> parse_memory_setting(std::string_view text) {
  const std::size_t unit_offset = text.find_last_of("0123456789.") + 1;
  double count = 0;
  if (!absl::SimpleAtod(std::string(text.substr(0, unit_offset)), &count)) return std::nullopt;
  std::string unit_name(text.substr(unit_offset));
  absl::StripAsciiWhitespace(&unit_name);
  const auto* unit =
      std::ranges::find(kUnits, unit_name.empty() ? "kB" : unit_name, &SizeUnit::name);
  if (unit == kUnits.end()) return std::nullopt;
  const double kilobytes = std::rint(std::ldexp(count, unit->shift - kKilobyteShift));
  if (kilobytes < (kMinMemorySetting >> kKilobyteShift) ||
      kilobytes > std::numeric_limits<std::int32_t>::max())
    return std::nullopt;
  return static_cast<std::uint64_t>(kilobytes) << kKilobyteShift;
}

std::string format_memory_setting(std::uint64_t size) {
  const auto* unit = std::ranges::find_if(kUnits, [&](const SizeUnit& candidate) {
    return size % (std::uint64_t{1} << candidate.shift) == 0;
  });
  return std::to_string(size >> unit->shift) + std::string(unit->name);
}

}  // namespace holdfast

#include "cli/progress_printer.h"

#include <absl/time/time.h>
#include <fmt/core.h>

namespace holdfast::cli {

std::string format_wall_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::FromChrono(time), absl::UTCTimeZone());
}

void ProgressPrinter::report_progress(std::uint64_t size, std::uint64_t total_size) {
  if (Clock::now() - print_time_ >= std::chrono::seconds(1)) print_line(size, total_size);
}

void ProgressPrinter::print_line(std::uint64_t size, std::uint64_t total_size) {
  constexpr double kMebibyte = 1 << 20;
  print_time_ = Clock::now();
  const double mebibytes = static_cast<double>(size) / kMebibyte;
  const std::chrono::duration<double> elapsed = print_time_ - start_time_;
  fmt::print(stderr, "{}: {:.0f} MiB{} at {:.0f} MiB/s\n", activity_, mebibytes,
             total_size == 0 ? "" : fmt::format(" ({}%)", 100 * size / total_size),
             mebibytes / elapsed.count());
}

}  // namespace holdfast::cli

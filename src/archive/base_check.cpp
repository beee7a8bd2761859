#include "archive/base_check.h"

#include <algorithm>

namespace holdfast::archive {
namespace {

constexpr std::size_t kMaxHeaderCountPerCall = 256;

}  // namespace

bool BaseCheck::check_objects(const Timeline& timeline, Lsn end_lsn) {
  is_reading_log_ = true;
  for (std::size_t count = 0; checked_lsn_ < end_lsn; ++count) {
    if (count == kMaxHeaderCountPerCall) return false;
    std::optional<LogHeader> header = timeline.find_log_header(checked_lsn_);
    if (!header) header = timeline.read_continuation(checked_lsn_).header;
    start_lsns_.push_back(header->start_position.lsn);
    checked_lsn_ = header->end_position.lsn;
  }
  if (!start_lsns_.empty()) {
    const auto start_time = std::chrono::steady_clock::now();
    const std::vector<Lsn> listed_lsns =
        timeline.list_log_objects(checked_lsn_, std::ranges::min(start_lsns_));
    listing_time_ = std::chrono::steady_clock::now() - start_time;
    const auto missing_lsn = std::ranges::find_if_not(
        start_lsns_, [&](Lsn lsn) { return std::ranges::binary_search(listed_lsns, lsn); });
    if (missing_lsn != start_lsns_.end()) {
      checked_lsn_ = std::max(*missing_lsn, base_lsn_);
      start_lsns_.erase(missing_lsn, start_lsns_.end());
      std::ignore = timeline.read_continuation(checked_lsn_);  // Throws, unless it is back.
      return false;
    }
  }
  is_reading_log_ = false;
  timeline.check_base_exists(base_lsn_);
  return true;
}

}  // namespace holdfast::archive

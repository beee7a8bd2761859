#include "storage/wal_retention.h"

#include <algorithm>
#include <ranges>

#include "common/check_comparison.h"

namespace holdfast {

WalRetentionSlot::WalRetentionSlot(WalRetention& retention, Lsn lsn, std::uint64_t max_size)
    : lsn_(lsn), max_size_(max_size) {
  retention.slots_.push_back(*this);
}

void WalRetentionSlot::advance_to(Lsn lsn) {
  HOLDFAST_CHECK_GE(lsn, lsn_);
  lsn_ = lsn;
}

Lsn WalRetention::find_trim_lsn(const WriteAheadLog& wal, Lsn max_lsn,
                                std::uint64_t max_size) const {
  std::uint64_t trim_number = to_integer(max_lsn);
  for (const WalRetentionSlot& slot : slots_) {
    const auto keeps_too_much = [&](std::uint64_t number) {
      return wal.get_size_after(Lsn{number}) > std::min(slot.get_max_size(), max_size);
    };
    const auto numbers =
        std::views::iota(std::min(to_integer(slot.get_lsn()), trim_number), trim_number);
    const auto number = std::ranges::partition_point(numbers, keeps_too_much);
    if (number != numbers.end()) trim_number = *number;
  }
  return Lsn{trim_number};
}

}  // namespace holdfast

#include "replication/epoch_history.h"

#include <fmt/core.h>

#include <algorithm>

namespace holdfast {
namespace {

// A node that has missed more epochs than this copies the data file.
constexpr std::size_t kMaxEpochCount = 256;

}  // namespace

void EpochHistory::record_frame(Position position) {
  if (!epoch_starts.empty() && epoch_starts.back().epoch == position.epoch) return;
  epoch_starts.push_back(position);
}

void EpochHistory::forget_old_epochs(Lsn checkpoint_lsn) {
  while (epoch_starts.size() > kMaxEpochCount && epoch_starts[1].lsn <= checkpoint_lsn)
    epoch_starts.erase(epoch_starts.begin());
}

void EpochHistory::truncate_after(Lsn lsn) {
  std::erase_if(epoch_starts, [&](Position start) { return start.lsn > lsn; });
}

Position EpochHistory::get_position(Lsn lsn) const {
  const auto next = std::ranges::upper_bound(epoch_starts, lsn, {}, &Position::lsn);
  return {next == epoch_starts.begin() ? Epoch{} : std::prev(next)->epoch, lsn};
}

bool EpochHistory::has_forgotten(Position position) const {
  return !epoch_starts.empty() && position.epoch < epoch_starts.front().epoch &&
         position.lsn < epoch_starts.front().lsn;
}

Lsn EpochHistory::find_common_lsn(Lsn end_lsn, const EpochHistory& other) const {
  for (std::size_t count = epoch_starts.size(); count > 0; --count) {
    const Position start = epoch_starts[count - 1];
    const auto match = std::ranges::find(other.epoch_starts, start);
    if (match != other.epoch_starts.end()) {
      const auto next = std::next(match);
      if (next == other.epoch_starts.end()) return end_lsn;
      return std::min(end_lsn, get_predecessor(next->lsn));
    }
    end_lsn = get_predecessor(start.lsn);
  }
  return Lsn{};
}

std::string format_position(Position position) {
  // The low half of a pg_lsn at the end of a frame is a multiple of 0x40000.
  const std::uint64_t number = to_integer(position.lsn);
  const bool resembles_pg_lsn = number > 0 && number % 10'000 == 0 && number / 10'000 % 10 % 4 == 0;
  return fmt::format("{}/{}{}", to_integer(position.epoch), resembles_pg_lsn ? "0" : "", number);
}

}  // namespace holdfast

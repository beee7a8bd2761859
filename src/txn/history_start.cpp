#include "txn/history_start.h"

#include <algorithm>
#include <limits>

namespace holdfast {
namespace {

constexpr Duration kMaxClockLag = std::chrono::seconds(5);
constexpr std::uint64_t kMaxId = std::numeric_limits<std::int64_t>::max();
// A gap is the remaining ids divided by this number, so that gaps never exhaust them.
constexpr std::uint64_t kGapDivisor = 1024;

}  // namespace

TransactionId choose_first_id_of_history(const TransactionIdTable& table, WallTime now,
                                         WallTime commit_time, Random& random) {
  const TransactionId id = table.choose_id_after_recovery(now, random);
  const bool is_near_clock =
      TransactionIdTable::compute_disclosure_delay(id, now) > Duration::zero();
  if (is_near_clock && commit_time <= now + kMaxClockLag) return id;
  const std::uint64_t gap = (kMaxId - std::min(to_integer(id), kMaxId)) / kGapDivisor + 1;
  return TransactionId{to_integer(id) + gap + random.generate_value<std::uint64_t>() % gap};
}

}  // namespace holdfast

#include "replication/bulk_log_allowance.h"

namespace holdfast {
namespace {

// The WAL has a published row twice. The rest is for record headers and concurrent transactions.
constexpr std::uint64_t kLogSizeFactor = 4;
// A consumer gets this long to reconnect, and must then read at that rate.
constexpr std::chrono::seconds kMinDuration = std::chrono::minutes(1);
constexpr std::uint64_t kMinReadSizePerSecond = std::uint64_t{2} << 20;

}  // namespace

void BulkLogAllowance::add_sample(std::uint64_t written_size, TimePoint now) {
  const Sample sample{
      kLogSizeFactor * written_size,
      now + kMinDuration + std::chrono::seconds(written_size / kMinReadSizePerSecond)};
  while (!samples_.empty() && samples_.front().expiry_time <= now) samples_.pop_front();
  while (!samples_.empty() && samples_.back().log_size <= sample.log_size) samples_.pop_back();
  if (samples_.empty() || samples_.back().expiry_time < sample.expiry_time)
    samples_.push_back(sample);
}

}  // namespace holdfast

#include "replication/space_monitor.h"

namespace holdfast {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kMinLogInterval = std::chrono::seconds(10);

}  // namespace

SpaceMonitor::SpaceMonitor(NodeContext& context, DiskSpace& space, WriteAheadLog& wal)
    : context_(context), space_(space), wal_(wal) {
  space_.measure_free_size(0);
  task_ = context.scheduler.start_task([this] {
    while (true) {
      context_.scheduler.sleep_for(kCheckInterval);
      check_space();
    }
  });
}

void SpaceMonitor::check_space() {
  do {
    // Writes were refused by the estimate, which the measurement may raise.
    log_level();
    space_.measure_free_size(wal_.get_unwritten_size());
    if (!space_.should_release_blocks()) return;
    wal_.remove_spare_files();
  } while (space_.release_free_blocks());
}

void SpaceMonitor::log_level() {
  const bool is_full = space_.get_level() >= SpaceLevel::kFull;
  const TimePoint now = context_.loop.get_time();
  if (is_full == is_logged_as_full_ || now < next_log_time_) return;
  is_logged_as_full_ = is_full;
  next_log_time_ = now + kMinLogInterval;
  context_.logger.log(is_full ? spdlog::level::warn : spdlog::level::info,
                      "the disk is {}: {} MiB are available, and disk_reserve is {} MiB",
                      is_full ? "full" : "no longer full", space_.get_available_size() >> 20,
                      space_.get_reserve_size() >> 20);
}

}  // namespace holdfast

#include "failover/progress_recorder.h"

#include <algorithm>

namespace holdfast {
namespace {

// Longer than store_timeout, because a write needs the revision from the answer to the last one.
constexpr Duration kMinWriteTimeout = std::chrono::seconds(2);
constexpr Duration kMaxWriteTimeout = std::chrono::seconds(16);
// An interrupted write of this node may land first, and so may the writes of its partner.
constexpr int kExitAttemptCount = 4;

}  // namespace

ProgressRecorder::ProgressRecorder(NodeContext& context, const ReplicaResources& resources,
                                   ConfigurationTracker& tracker,
                                   const SwitchoverPolicy& switchover)
    : context_(context),
      resources_(resources),
      tracker_(tracker),
      switchover_(switchover),
      task_(context.scheduler.start_task([this] { record_periodically(); })) {}

void ProgressRecorder::record_periodically() {
  Duration timeout = kMinWriteTimeout;
  while (true) {
    const TimePoint next_time = context_.loop.get_time() + context_.options.progress_interval;
    const std::optional<Configuration> record = make_current_record();
    // A write that lands during a handover makes the standby repeat its own.
    if (record && !switchover_.get_cause() && *record != tracker_.get_latest()->configuration) {
      timeout = tracker_.amend_configuration(*record, timeout)
                    ? std::max(timeout * 3 / 4, kMinWriteTimeout)
                    : std::min(2 * timeout, kMaxWriteTimeout);
    }
    context_.scheduler.sleep_for(std::max(next_time - context_.loop.get_time(), Duration{}));
  }
}

void ProgressRecorder::record_exit(TimePoint deadline) {
  task_ = {};
  for (int attempt = 0; attempt < kExitAttemptCount; ++attempt) {
    Configuration record = make_current_record().value_or(tracker_.get_latest()->configuration);
    Member* self = find_ended_member(record);
    if (self == nullptr || (attempt > 0 && self->resources == ExclusiveResources{})) return;
    self->resources = {};
    if (!tracker_.amend_configuration(record, deadline - context_.loop.get_time())) {
      context_.logger.warn("the configuration store has not confirmed the last position, {}",
                           format_position(record.start_position));
      return;
    }
  }
}

// A mirror that has stopped following may have a takeover on its way to the store. Its write either
// prevents that takeover, or fails and returns the record that names it as the primary.
Member* ProgressRecorder::find_ended_member(Configuration& record) const {
  if (record.primary == context_.self) return &record.primary;
  std::optional<Member>& mirror = record.standby ? record.standby : record.candidate;
  return mirror == context_.self && resources_.get_receiver() == nullptr ? &*mirror : nullptr;
}

// Returns nothing unless this node is the primary. A published commit is a WAL entry that both
// members have synced.
std::optional<Configuration> ProgressRecorder::make_current_record() const {
  if (resources_.get_primary() == nullptr) return std::nullopt;
  Configuration record = tracker_.get_latest()->configuration;
  if (record.primary != context_.self) return std::nullopt;
  if (record.standby) {
    record.start_position.lsn = std::max(record.start_position.lsn,
                                         resources_.get_data()->get_state()->get_published_lsn());
  }
  tracker_.add_node_names(record);
  record.promotion_node_name.clear();
  return record;
}

}  // namespace holdfast

#include "failover/progress_recorder.h"

namespace holdfast {

ProgressRecorder::ProgressRecorder(NodeContext& context, const ReplicaResources& resources,
                                   ConfigurationTracker& tracker)
    : context_(context),
      resources_(resources),
      tracker_(tracker),
      task_(context.scheduler.start_task([this] {
        while (true) {
          context_.scheduler.sleep_for(context_.options.progress_interval);
          record_progress();
        }
      })) {}

// A published commit is a WAL entry that both members have synced.
void ProgressRecorder::record_progress() {
  const PrimaryStream* primary = resources_.get_primary();
  if (primary == nullptr || !primary->are_commits_enabled()) return;
  const Configuration& configuration = tracker_.get_latest()->configuration;
  const Lsn published_lsn = resources_.get_data()->get_state()->get_published_lsn();
  if (configuration.primary == context_.self && published_lsn > configuration.start_position.lsn) {
    tracker_.advance_start_position({configuration.start_position.epoch, published_lsn});
  }
}

}  // namespace holdfast

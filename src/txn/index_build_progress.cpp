#include "txn/index_build_progress.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "txn/change_feed.h"

namespace holdfast {
namespace {

// WriterThrottle suffices for transactions below either size.
constexpr std::uint64_t kMinChangeCount = 100;
constexpr std::uint64_t kMinWrittenSize = 2 << 10;
// For inserts without undo records, whose number is unknown.
constexpr std::uint64_t kEstimatedRowSize = 128;
constexpr Duration kMinRoundTime = std::chrono::milliseconds(10);  // Of a build with a backlog.
constexpr Duration kPollInterval = std::chrono::milliseconds(1);
// A build that has caught up needs a few attempts to lock, during which the session must still
// wait.
constexpr Duration kMaxIdleTime = std::chrono::milliseconds(500);

TransactionManager& get_manager(DataAccess& access) {
  access.assert_write_thread();
  return access.get_manager();
}

std::uint64_t count_changes(DataAccess& access, TreeId tree_id) {
  const Transaction* transaction =
      get_manager(access).versions.get_table().find_transaction(access.get_session_id());
  const std::uint64_t estimated_count = transaction->written_size / kEstimatedRowSize;
  const WriteSetList write_sets(transaction->write_sets.begin(), transaction->write_sets.end());
  std::uint64_t record_count = 0;
  bool has_inserted_range = false;
  for (const std::shared_ptr<WriteSet>& write_set : write_sets) {
    has_inserted_range |=
        std::ranges::count(write_set->inserted_ranges, tree_id, &InsertedRange::tree_id) > 0;
    RecordLog<UndoRecord>::Cursor cursor;
    while (const std::optional<UndoRecord> record = write_set->get_undo_log().read_record(cursor)) {
      if (record->tree_id == tree_id) ++record_count;
      access.check_interrupts();
    }
  }
  return has_inserted_range ? std::max(record_count, estimated_count) : record_count;
}

}  // namespace

IndexBuildRegistration::IndexBuildRegistration(DataAccess& access, TreeId tree_id)
    : manager_(get_manager(access)), tree_id_(tree_id) {
  manager_.index_builds[tree_id_] = progress_;
}

IndexBuildRegistration::~IndexBuildRegistration() {
  progress_->has_ended = true;
  manager_.index_builds.erase(tree_id_);
}

bool may_add_index_build_work(const TransactionManager& manager, SessionId session_id) {
  if (manager.index_builds.empty()) return false;
  const Transaction* transaction = manager.versions.get_table().find_transaction(session_id);
  return transaction != nullptr && transaction->written_size >= kMinWrittenSize;
}

std::vector<IndexBuildWork> list_index_build_work(DataAccess& access) {
  const TransactionManager& manager = get_manager(access);
  std::vector<IndexBuildWork> works;
  if (!may_add_index_build_work(manager, access.get_session_id())) return works;
  const TimePoint max_start_time = manager.scheduler.get_loop().get_time() - kMinRoundTime;
  const auto builds = manager.index_builds;  // The loop suspends.
  for (const auto& [tree_id, progress] : builds) {
    if (!progress->round_start_time || *progress->round_start_time > max_start_time) continue;
    if (const std::uint64_t count = count_changes(access, tree_id); count >= kMinChangeCount)
      works.push_back({progress, count * ChangeFeed::kStepCountPerChange});
  }
  return works;
}

void wait_for_index_build(const IndexBuildWork& work, DataAccess& access) {
  IndexBuildProgress& progress = *work.progress;
  Scheduler& scheduler = access.get_scheduler();
  const TimePoint start_time = scheduler.get_loop().get_time();
  TimePoint progress_time = start_time;
  std::uint64_t step_count = progress.applied_step_count;
  ++progress.delayed_session_count;
  const absl::Cleanup end_delay = [&] { --progress.delayed_session_count; };
  // The delayed sessions share the build's steps equally.
  for (double remaining_count = 2.0 * static_cast<double>(work.step_count);
       remaining_count > 0 && !progress.has_ended &&
       access.get_interrupts().find_error() == nullptr;) {
    scheduler.sleep_for(kPollInterval);
    const TimePoint time = scheduler.get_loop().get_time();
    const Duration max_idle_time = progress.round_start_time
                                       ? kMaxIdleTime
                                       : std::min((progress_time - start_time) / 2, kMaxIdleTime);
    if (progress.applied_step_count > step_count) {
      remaining_count -= static_cast<double>(progress.applied_step_count - step_count) /
                         static_cast<double>(progress.delayed_session_count);
      step_count = progress.applied_step_count;
      progress_time = time;
    } else if (time - progress_time > max_idle_time) {
      return;
    }
  }
}

}  // namespace holdfast

#include "replication/monitored_disk.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

// A sync may take long on a healthy disk, so its timing starts only after the time that its bytes
// need at 16 MB/s, which a hard disk reaches with scattered writes. It matters without direct I/O.
constexpr std::uint64_t kMinSyncedBytesPerMicrosecond = 16;
// One operation may hang, as on a bad sector, while the others of its queue complete.
constexpr int kMaxQueueingFactor = 3;

}  // namespace

template <typename Operation>
auto MonitoredDisk::time_operation(const Queue& queue, Operation run_operation,
                                   Duration allowance) {
  const auto entry =
      pending_operations_.insert(pending_operations_.end(), {loop_.get_time() + allowance, &queue});
  const auto erase_entry = absl::MakeCleanup([&] { pending_operations_.erase(entry); });
  return run_operation();
}

class MonitoredDisk::MonitoredFile final : public File {
 public:
  MonitoredFile(MonitoredDisk& owner, std::unique_ptr<File> file)
      : owner_(owner), file_(std::move(file)) {}

  void read_at(std::uint64_t offset, std::span<std::byte> buffer) override {
    run_in_queue(read_queue_, [&] { file_->read_at(offset, buffer); });
  }
  std::unique_ptr<ReadQueue> open_read_queue(
      EventLoop& loop, const ReadQueue::CompletionHandler& on_completion) override {
    return file_->open_read_queue(loop, on_completion);
  }
  void write_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    run_in_queue(write_queue_, [&] { file_->write_at(offset, buffer); });
    unsynced_size_ += buffer.size();
  }
  void write_ranges(std::span<const FileRange> ranges) override {
    run_in_queue(write_queue_, [&] { file_->write_ranges(ranges); });
    for (const FileRange& range : ranges) unsynced_size_ += range.buffer.size();
  }
  void sync_data() override {
    run_in_queue(owner_.sync_queue_, [&] { file_->sync_data(); }, take_sync_allowance());
  }
  // Commits wait for this, so the syncs of other files do not excuse its delay.
  void write_and_sync_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    run_in_queue(
        write_queue_, [&] { file_->write_and_sync_at(offset, buffer); }, take_sync_allowance());
    owner_.sync_queue_.last_completion_time = write_queue_.last_completion_time;
  }
  std::uint64_t get_size() override {
    return owner_.time_operation(owner_.sync_queue_, [&] { return file_->get_size(); });
  }
  void set_size(std::uint64_t size) override {
    owner_.time_operation(owner_.sync_queue_, [&] { file_->set_size(size); });
  }
  void punch_hole(std::uint64_t offset, std::uint64_t size) override {
    owner_.time_operation(owner_.sync_queue_, [&] { file_->punch_hole(offset, size); });
  }

 private:
  template <typename Operation>
  void run_in_queue(Queue& queue, Operation run_operation, Duration allowance = {}) {
    owner_.time_operation(queue, run_operation, allowance);
    queue.last_completion_time = owner_.loop_.get_time();
  }
  Duration take_sync_allowance() {
    return Duration(std::exchange(unsynced_size_, 0) / kMinSyncedBytesPerMicrosecond);
  }

  MonitoredDisk& owner_;
  std::unique_ptr<File> file_;
  Queue read_queue_{.has_reads = true};
  Queue write_queue_;
  std::uint64_t unsynced_size_ = 0;
};

std::unique_ptr<File> MonitoredDisk::open_file(const std::string& name) {
  return std::make_unique<MonitoredFile>(
      *this, time_operation(sync_queue_, [&] { return disk_.open_file(name); }));
}

std::vector<std::string> MonitoredDisk::list_files() {
  return time_operation(sync_queue_, [&] { return disk_.list_files(); });
}

void MonitoredDisk::remove_file(const std::string& name) {
  time_operation(sync_queue_, [&] { disk_.remove_file(name); });
}

void MonitoredDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  time_operation(sync_queue_, [&] { disk_.rename_file(old_name, new_name); });
}

void MonitoredDisk::sync_directory() {
  time_operation(sync_queue_, [&] { disk_.sync_directory(); });
}

FileSystemSpace MonitoredDisk::measure_space() {
  return time_operation(sync_queue_, [&] { return disk_.measure_space(); });
}

Duration MonitoredDisk::measure_wait_time(const RunningClock& clock, bool is_for_reads) const {
  TimePoint oldest_start_time = TimePoint::max();
  TimePoint oldest_progress_time = TimePoint::max();
  for (const auto& [start_time, queue] : pending_operations_) {
    if (is_for_reads && !queue->has_reads) continue;
    oldest_start_time = std::min(oldest_start_time, start_time);
    oldest_progress_time =
        std::min(oldest_progress_time, std::max(start_time, queue->last_completion_time));
  }
  if (oldest_start_time == TimePoint::max()) return {};
  return std::max(clock.get_time_since(oldest_progress_time),
                  clock.get_time_since(oldest_start_time) / kMaxQueueingFactor);
}

}  // namespace holdfast

#include "replication/monitored_disk.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

// 16 MB/s, which a hard disk reaches with scattered writes. It matters without direct I/O.
constexpr std::uint64_t kMinSyncedBytesPerMicrosecond = 16;

}  // namespace

template <typename Operation>
auto MonitoredDisk::time_operation(Operation run_operation, Duration allowance) {
  const auto entry = start_times_.insert(start_times_.end(), loop_.get_time() + allowance);
  const auto erase_entry = absl::MakeCleanup([&] { start_times_.erase(entry); });
  return run_operation();
}

class MonitoredDisk::MonitoredFile final : public File {
 public:
  MonitoredFile(MonitoredDisk& owner, std::unique_ptr<File> file)
      : owner_(owner), file_(std::move(file)) {}

  void read_at(std::uint64_t offset, std::span<std::byte> buffer) override {
    owner_.time_operation([&] { file_->read_at(offset, buffer); });
  }
  void write_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    owner_.time_operation([&] { file_->write_at(offset, buffer); });
    unsynced_size_ += buffer.size();
  }
  void write_ranges(std::span<const FileRange> ranges) override {
    owner_.time_operation([&] { file_->write_ranges(ranges); });
    for (const FileRange& range : ranges) unsynced_size_ += range.buffer.size();
  }
  void sync_data() override {
    owner_.time_operation([&] { file_->sync_data(); }, take_sync_allowance());
  }
  void write_and_sync_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    owner_.time_operation([&] { file_->write_and_sync_at(offset, buffer); }, take_sync_allowance());
  }
  std::uint64_t get_size() override {
    return owner_.time_operation([&] { return file_->get_size(); });
  }
  void set_size(std::uint64_t size) override {
    owner_.time_operation([&] { file_->set_size(size); });
  }

 private:
  Duration take_sync_allowance() {
    return Duration(std::exchange(unsynced_size_, 0) / kMinSyncedBytesPerMicrosecond);
  }

  MonitoredDisk& owner_;
  std::unique_ptr<File> file_;
  std::uint64_t unsynced_size_ = 0;
};

std::unique_ptr<File> MonitoredDisk::open_file(const std::string& name) {
  return std::make_unique<MonitoredFile>(*this,
                                         time_operation([&] { return disk_.open_file(name); }));
}

std::vector<std::string> MonitoredDisk::list_files() {
  return time_operation([&] { return disk_.list_files(); });
}

void MonitoredDisk::remove_file(const std::string& name) {
  time_operation([&] { disk_.remove_file(name); });
}

void MonitoredDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  time_operation([&] { disk_.rename_file(old_name, new_name); });
}

void MonitoredDisk::sync_directory() {
  time_operation([&] { disk_.sync_directory(); });
}

std::optional<TimePoint> MonitoredDisk::get_io_start_time() const {
  if (start_times_.empty()) return std::nullopt;
  return std::ranges::min(start_times_);
}

}  // namespace holdfast

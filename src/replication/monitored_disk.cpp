#include "replication/monitored_disk.h"

#include <absl/cleanup/cleanup.h>

namespace holdfast {

class MonitoredDisk::MonitoredFile final : public File {
 public:
  MonitoredFile(MonitoredDisk& owner, std::unique_ptr<File> file)
      : owner_(owner), file_(std::move(file)) {}

  void read_at(std::uint64_t offset, std::span<std::byte> buffer) override {
    time_operation([&] { file_->read_at(offset, buffer); });
  }
  void write_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    time_operation([&] { file_->write_at(offset, buffer); });
  }
  void sync_data() override { file_->sync_data(); }
  std::uint64_t get_size() override { return file_->get_size(); }
  void set_size(std::uint64_t size) override { file_->set_size(size); }

 private:
  template <typename Operation>
  void time_operation(Operation run_operation) {
    std::list<TimePoint>& start_times = owner_.start_times_;
    const auto entry = start_times.insert(start_times.end(), owner_.loop_.get_time());
    const auto erase_entry = absl::MakeCleanup([&] { start_times.erase(entry); });
    run_operation();
  }

  MonitoredDisk& owner_;
  std::unique_ptr<File> file_;
};

std::unique_ptr<File> MonitoredDisk::open_file(const std::string& name) {
  return std::make_unique<MonitoredFile>(*this, disk_.open_file(name));
}

std::optional<TimePoint> MonitoredDisk::get_io_start_time() const {
  if (start_times_.empty()) return std::nullopt;
  return start_times_.front();
}

}  // namespace holdfast

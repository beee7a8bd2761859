#pragma once

#include <list>
#include <optional>

#include "common/disk.h"
#include "common/event_loop.h"

namespace holdfast {

// Forwards to a disk and times every operation. A sync may take long on a healthy disk, so its
// timing starts only after the time that a slow disk needs for the bytes which it covers.
class MonitoredDisk final : public Disk {
 public:
  MonitoredDisk(Disk& disk, EventLoop& loop) : disk_(disk), loop_(loop) {}

  std::unique_ptr<File> open_file(const std::string& name) override;
  std::vector<std::string> list_files() override;
  void remove_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void sync_directory() override;

  // Returns the earliest start of the timing of an operation in progress. It may be in the future.
  [[nodiscard]] std::optional<TimePoint> get_io_start_time() const;

 private:
  class MonitoredFile;

  template <typename Operation>
  auto time_operation(Operation run_operation, Duration allowance = {});

  Disk& disk_;
  EventLoop& loop_;
  std::list<TimePoint> start_times_;
};

}  // namespace holdfast

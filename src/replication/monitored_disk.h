#pragma once

#include <list>
#include <optional>

#include "common/disk.h"
#include "common/event_loop.h"

namespace holdfast {

// Forwards to a disk and times its reads and writes. Syncs are not timed, because that of a large
// checkpoint may take seconds on a healthy disk; the WAL times its own.
class MonitoredDisk final : public Disk {
 public:
  MonitoredDisk(Disk& disk, EventLoop& loop) : disk_(disk), loop_(loop) {}

  std::unique_ptr<File> open_file(const std::string& name) override;
  std::vector<std::string> list_files() override { return disk_.list_files(); }
  void remove_file(const std::string& name) override { disk_.remove_file(name); }
  void rename_file(const std::string& old_name, const std::string& new_name) override {
    disk_.rename_file(old_name, new_name);
  }
  void sync_directory() override { disk_.sync_directory(); }

  // Returns when the oldest read or write in progress began.
  [[nodiscard]] std::optional<TimePoint> get_io_start_time() const;

 private:
  class MonitoredFile;

  Disk& disk_;
  EventLoop& loop_;
  std::list<TimePoint> start_times_;
};

}  // namespace holdfast

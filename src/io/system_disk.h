#pragma once

#include <filesystem>

#include "common/disk.h"
#include "io/blocking_call_pool.h"
#include "io/file_descriptor.h"

namespace holdfast {

// A locked directory whose files use direct I/O. Reads and all other operations run on separate
// threads, so a WAL write never queues behind page reads. The disk must outlive its files.
class SystemDisk final : public Disk {
 public:
  // Creates `directory` if it is missing. Throws std::runtime_error if another process uses it.
  SystemDisk(SystemEventLoop& loop, Scheduler& scheduler, const std::filesystem::path& directory);
  // Shares the directory and the lock of `other`, but not its threads.
  SystemDisk(SystemEventLoop& loop, Scheduler& scheduler, const SystemDisk& other);

  std::unique_ptr<File> open_file(const std::string& name) override;
  std::vector<std::string> list_files() override;
  void remove_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void sync_directory() override;
  FileSystemSpace measure_space() override;

 private:
  class DirectFile;

  SystemDisk(SystemEventLoop& loop, Scheduler& scheduler, std::filesystem::path directory,
             FileDescriptor directory_descriptor);

  std::filesystem::path directory_;
  FileDescriptor directory_descriptor_;
  std::once_flag direct_io_warning_;
  BlockingCallPool read_pool_;
  BlockingCallPool write_pool_;
  BlockingCallPool log_pool_;  // For write_and_sync_at, whose callers wait for commits.
};

}  // namespace holdfast

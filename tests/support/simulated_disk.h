#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/disk.h"
#include "common/scheduler.h"
#include "support/seeded_random.h"

namespace holdfast::testing {

// The content of one file. Blocks are immutable and shared between copies.
class SimulatedFileContent {
 public:
  void read_blocks(std::uint64_t offset, std::span<std::byte> buffer) const;
  void write_blocks(std::uint64_t offset, std::span<const std::byte> buffer);
  void set_size(std::uint64_t size);
  [[nodiscard]] std::uint64_t get_size() const { return blocks_.size() * kDiskBlockSize; }

  // Returns the number of changes since the file was created.
  [[nodiscard]] std::uint64_t get_change_count() const {
    return synced_change_count_ + unsynced_changes_.size();
  }
  // Makes the first `change_count` changes durable.
  void sync_changes(std::uint64_t change_count);
  void lose_power(SeededRandom& random);
  void corrupt_byte(std::uint64_t offset);

 private:
  // Null stands for a block of zeros.
  using BlockPointer = std::shared_ptr<const std::array<std::byte, kDiskBlockSize>>;
  struct Change {
    bool is_resize;
    std::size_t index;  // The block index, or the new block count of a resize.
    BlockPointer block;
  };

  static void apply_change(std::vector<BlockPointer>& blocks, const Change& change);

  std::vector<BlockPointer> blocks_;
  std::vector<BlockPointer> durable_blocks_;
  std::deque<Change> unsynced_changes_;
  std::uint64_t synced_change_count_ = 0;
};

// The content of a data directory, which outlives the processes that use it. A copy is cheap and
// independent: assign an earlier copy for an old disk, or DiskContent{} for an empty one.
//
// A process crash is the destruction of its SimulatedDisk; unsynced changes stay visible and
// unsynced. A power loss is a process crash followed by lose_power().
class DiskContent {
 public:
  DiskContent() = default;
  DiskContent(const DiskContent& other);
  DiskContent(DiskContent&&) = default;
  DiskContent& operator=(DiskContent other);

  // Keeps a random subset of the unsynced sectors, size changes and directory changes.
  void lose_power(SeededRandom& random);
  // Inverts one byte, durably. Precondition: the file exists and `offset` is below its size.
  void corrupt_byte(const std::string& name, std::uint64_t offset);

  [[nodiscard]] std::vector<std::string> list_files() const;
  [[nodiscard]] std::uint64_t get_file_size(const std::string& name) const;
  [[nodiscard]] std::uint64_t get_total_size() const;

 private:
  friend class SimulatedDisk;
  using FilePointer = std::shared_ptr<SimulatedFileContent>;
  using Directory = std::map<std::string, FilePointer>;
  // A creation, a rename, or a removal if `new_name` is empty.
  struct DirectoryChange {
    FilePointer file;
    std::string new_name;
  };

  static void apply_change(Directory& directory, const DirectoryChange& change);
  void change_directory(DirectoryChange change);
  void sync_directory();

  Directory files_;
  Directory durable_files_;
  std::vector<DirectoryChange> unsynced_changes_;
};

enum class FileOperation : std::uint8_t { kRead, kWrite, kSync };

// May be changed at any time through SimulatedDisk::faults.
struct DiskFaults {
  Duration min_latency{20};
  Duration max_latency{200};
  // Probabilities that an operation throws DiskError. A failed write may have taken effect.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;
  // Growth beyond this total size of all files throws DiskError.
  std::optional<std::uint64_t> capacity;
  // The result of measure_space(). It ignores `capacity`, so a disk can fill without warning.
  FileSystemSpace reported_space{std::uint64_t{1} << 40, std::uint64_t{1} << 39};
};

// One process's access to a DiskContent. It must outlive its files and the tasks that use it.
// An operation takes effect at a seeded choice of its start or its end. Misaligned I/O aborts.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Scheduler& scheduler, DiskContent& content, std::uint64_t seed = 1);

  std::unique_ptr<File> open_file(const std::string& name) override;
  std::vector<std::string> list_files() override;
  void remove_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void sync_directory() override;
  FileSystemSpace measure_space() override;

  // No operation completes while the disk is stalled.
  void set_stalled(bool is_stalled);
  // From now on, no such operation on that file completes.
  void stall_operation(std::string file_name, FileOperation operation);

  DiskFaults faults;
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t sync_count = 0;

 private:
  class OpenFile;

  void wait_for_completion();
  void wait_if_stalled(const std::string& file_name, FileOperation operation);
  template <typename Effect>
  void run_operation(Effect apply_effect);
  void inject_error(double probability, const char* operation, const std::string& name);
  DiskContent::FilePointer find_file(const char* operation, const std::string& name) const;

  Scheduler& scheduler_;
  DiskContent& content_;
  SeededRandom random_;
  bool is_stalled_ = false;
  std::optional<std::pair<std::string, FileOperation>> stalled_operation_;
  Signal stall_ended_;
};

}  // namespace holdfast::testing

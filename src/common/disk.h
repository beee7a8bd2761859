#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

namespace holdfast {

// Offsets, sizes and buffer addresses of file I/O are multiples of this value, for direct I/O.
inline constexpr std::size_t kDiskBlockSize = 4096;

// A disk operation failed. The message names the operation, the file and the cause.
class DiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct FileSystemSpace {
  std::uint64_t total_size = 0;
  std::uint64_t free_size = 0;  // Available to an unprivileged process.
};

struct FileRange {
  std::uint64_t offset;
  std::span<const std::byte> buffer;
};

class EventLoop;

// Reads of one file that one thread starts without suspending. A read may fail without notice, so
// the caller verifies its bytes. The destructor waits for the reads in progress.
class ReadQueue {
 public:
  // Called on the thread, with the tag of a read that has ended. It must not use the queue.
  using CompletionHandler = std::function<void(std::uint64_t tag)>;

  static constexpr std::size_t kCapacity = 256;  // The most reads that may be unfinished.

  virtual ~ReadQueue() = default;

  // The read starts at the next submit_reads(), or before the event loop waits.
  virtual void add_read(std::uint64_t offset, std::span<std::byte> buffer, std::uint64_t tag) = 0;
  virtual void submit_reads() = 0;
};

// Every operation of File and Disk must be called from a task, suspends that task until it
// completes, and throws DiskError on failure. Operations of different tasks run concurrently. When
// a task is cancelled, an operation that changes a file or the directory has ended, with or without
// effect, before the task unwinds. That blocks the thread, so only the closing of a node's data may
// cancel one. Reads, syncs and queries of sizes are abandoned at once.
class File {
 public:
  virtual ~File() = default;

  // Bytes past the end of the file read as zero.
  virtual void read_at(std::uint64_t offset, std::span<std::byte> buffer) = 0;
  // For the thread of `loop`, which may be any. Never suspends. Returns null if the file has no
  // such queue. The file must outlive the result.
  virtual std::unique_ptr<ReadQueue> open_read_queue(
      EventLoop& /*loop*/, const ReadQueue::CompletionHandler& /*on_completion*/) {
    return nullptr;
  }
  // Extends the file as needed. Until the next sync_data, a power loss may keep any subset of the
  // written 512-byte sectors.
  virtual void write_at(std::uint64_t offset, std::span<const std::byte> buffer) = 0;
  // write_at for each range. A real file suspends only once, which saves thread wake-ups.
  virtual void write_ranges(std::span<const FileRange> ranges) {
    for (const FileRange& range : ranges) write_at(range.offset, range.buffer);
  }
  // Makes all completed writes and size changes durable.
  virtual void sync_data() = 0;
  // write_at and then sync_data. A real file suspends only once, which shortens every commit.
  virtual void write_and_sync_at(std::uint64_t offset, std::span<const std::byte> buffer) {
    write_at(offset, buffer);
    sync_data();
  }
  virtual std::uint64_t get_size() = 0;
  virtual void set_size(std::uint64_t size) = 0;
  // Returns the space of a range to the file system, if that supports it. The file keeps its size,
  // and the content of the range becomes unspecified.
  virtual void punch_hole(std::uint64_t offset, std::uint64_t size) = 0;
};

// The data directory of one node, without subdirectories.
class Disk {
 public:
  virtual ~Disk() = default;

  // Creates the file if it is missing. An open file remains usable after removal or renaming.
  virtual std::unique_ptr<File> open_file(const std::string& name) = 0;
  // Returns the names in ascending order.
  virtual std::vector<std::string> list_files() = 0;
  virtual void remove_file(const std::string& name) = 0;
  // Atomically replaces `new_name`.
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  // Makes all completed creations, removals and renames durable.
  virtual void sync_directory() = 0;
  virtual FileSystemSpace measure_space() = 0;
};

}  // namespace holdfast

#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <string_view>

namespace holdfast {

// A file without a name, which ends with its handle or its process. Its functions are thread-safe,
// block the calling thread, and throw DiskError.
class TemporaryFile {
 public:
  virtual ~TemporaryFile() = default;

  virtual void write_at(std::uint64_t offset, std::string_view bytes) = 0;
  virtual void read_at(std::uint64_t offset, std::span<char> buffer) = 0;
};

// Thread-safe, and does not block.
using TemporaryFileFactory = std::function<std::unique_ptr<TemporaryFile>()>;

// The disk space that the statements of one node share.
struct TemporarySpace {
  TemporaryFileFactory create_file;  // Null: nothing spills.
  std::uint64_t size_limit = std::numeric_limits<std::uint64_t>::max();
  std::atomic<std::uint64_t> used_size = 0;
  std::atomic<std::uint64_t> written_size = 0;  // Since the start.
};

}  // namespace holdfast

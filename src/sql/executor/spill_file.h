#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "common/temporary_space.h"
#include "sql/open_query.h"
#include "txn/statement_task.h"

namespace holdfast::sql {

struct SpillExtent {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

// The temporary file of one execution. Background jobs do its I/O while `task` is suspended.
class SpillFile {
 public:
  explicit SpillFile(StatementTask& task);
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  // Throws 53400 past temporary_file_limit, and 53100 if the write fails.
  SpillExtent write_extent(SharedBytes bytes, StatementTask& task);
  // Throws 58030 if the read fails or returns other bytes.
  SharedBytes read_extent(const SpillExtent& extent, StatementTask& task);
  void free_extent(const SpillExtent& extent);

 private:
  std::uint64_t allocate_extent(std::uint64_t size);

  TemporarySpace& space_;
  EventLoop& loop_;
  std::shared_ptr<TemporaryFile> file_;  // Shared with abandoned jobs.
  std::uint64_t size_ = 0;
  std::map<std::uint64_t, std::vector<std::uint64_t>> free_offsets_;  // By capacity.
};

}  // namespace holdfast::sql

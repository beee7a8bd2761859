#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "sql/executor/spill_file.h"
#include "txn/log_position.h"

namespace holdfast::logical {

struct BufferedChange {
  LogPosition position;
  std::string_view bytes;  // A sql::LoggedChange.
};

// Holds the changes of unfinished transactions, in log order. Beyond a limit, the oldest move to a
// temporary file. Without space for that, they are discarded, and must be read from the WAL again.
class ChangeBuffer {
 public:
  // Consecutive encoded BufferedChanges.
  struct Range {
    std::uint64_t chunk_number;
    std::uint32_t offset;
    std::uint32_t size;
    Lsn first_lsn;  // Of the first fragment of the first change.
    LogPosition first_position;
  };
  using Ranges = absl::InlinedVector<Range, 1>;

  explicit ChangeBuffer(MemoryBudget& budget) : charge_(budget) {}

  // `first_lsn` is that of the first fragment of `change`.
  void append_change(Ranges& ranges, const BufferedChange& change, Lsn first_lsn);
  void release_range(const Range& range);

  // These two may suspend, and throw as SpillFile does, except for lack of space. The result is
  // valid until the next call, and absent if the range was discarded.
  void spill_excess(StatementTask& task);
  [[nodiscard]] std::optional<std::string_view> read_range(const Range& range, StatementTask& task);

  [[nodiscard]] std::uint64_t take_spilled_size() { return std::exchange(spilled_size_, 0); }

 private:
  struct Chunk {
    std::shared_ptr<std::string> bytes = std::make_shared<std::string>();  // Null once spilled.
    std::optional<sql::SpillExtent> extent;
    std::size_t range_count = 0;
  };

  // Returns nothing if there is no space.
  std::optional<sql::SpillExtent> try_spill_chunk(const Chunk& chunk, StatementTask& task);

  std::map<std::uint64_t, Chunk> chunks_;  // By number.
  std::uint64_t last_chunk_number_ = 0;
  std::uint64_t first_resident_number_ = 0;
  std::size_t resident_size_ = 0;
  MemoryCharge charge_;
  std::optional<sql::SpillFile> file_;
  std::uint64_t spilled_size_ = 0;
  std::pair<std::uint64_t, sql::SharedBytes> loaded_chunk_;
};

}  // namespace holdfast::logical

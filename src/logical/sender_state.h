#pragma once

#include <string>
#include <vector>

#include "txn/log_position.h"

namespace holdfast::logical {

// What a stream has consumed. It has the same meaning on every node.
struct StreamPosition {
  LogPosition commit_position{};    // All commits before this position.
  std::uint64_t change_offset = 0;  // And this many bytes of the changes of the commit at it.

  bool operator==(const StreamPosition&) const = default;
};

struct OutputOptions {
  std::vector<std::string> publication_names;
  bool is_binary = false;
};

// The mirrored state of a START_REPLICATION command. A new primary continues from it.
struct SenderState {
  std::string slot_name;
  OutputOptions options;
  StreamPosition position;
  bool has_sent_begin = false;  // Of the commit at `position`.
};

}  // namespace holdfast::logical

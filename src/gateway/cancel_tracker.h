#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace holdfast {

// Extends a cancel from the request that it names to the statements that were waiting in the
// gateway then. To the application they are equally unfinished, but no node knows them yet.
//
// Invariant: a cancel hits no statement that arrived after its lookup, and none after an error.
// Offsets refer to the input of one connection, and numbers to the requests of its session.
class CancelTracker {
 public:
  void record_input(std::size_t size) { end_offset_ += size; }
  // Makes all present input subject to a cancel of request `number`, or of a later one.
  void mark_input(SequenceNumber number);
  // Call for each part of the input that becomes a request. `rest_size` is the size of the input
  // from its start on, and `messages` are its whole messages. Returns whether it is cancelled.
  [[nodiscard]] bool start_request(SequenceNumber number, std::string_view messages,
                                   std::size_t rest_size, bool has_more_input);
  void record_reply(std::string_view payload);
  // Returns whether the cancel of request `target` includes the latest call of start_request(),
  // whose request is then a later one.
  [[nodiscard]] bool extend_cancel(SequenceNumber target);

  // These two transfer a cancel to another process. `rest_size` is that of the waiting input.
  [[nodiscard]] std::uint32_t get_cancelled_size(std::size_t rest_size) const;
  void restore_cancel(std::uint32_t cancelled_size) { cancel_end_offset_ = cancelled_size; }

 private:
  // The input before `end_offset` had arrived when request `number` was the latest.
  struct Mark {
    SequenceNumber number;
    std::uint64_t end_offset;
  };

  std::vector<Mark> marks_;  // Oldest first. Empty unless the application pipelines.
  std::uint64_t end_offset_ = 0;
  std::uint64_t cancel_end_offset_ = 0;
  // Of the latest start_request(). The offset is that of its first statement, if that is known.
  SequenceNumber request_number_{};
  std::uint64_t statement_offset_ = UINT64_MAX;
};

}  // namespace holdfast

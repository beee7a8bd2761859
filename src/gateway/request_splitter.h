#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "protocol/postgres_messages.h"

namespace holdfast {

struct RequestBatch {
  std::string_view payload;   // Whole frontend messages. Empty only if `is_last`.
  bool is_last = false;       // Terminate followed the payload.
  bool is_copy_data = false;  // The payload is instead a part of the body of one CopyData.
  postgres::FrontendType last_type = postgres::FrontendType::kCopyData;
};

// Splits an application's input into requests. A request ends after the first Sync, Flush, Query,
// CopyDone or CopyFail, before Terminate, or once it reaches kChunkSize, but not within the Bind,
// Describe, Execute and Sync of one statement. Messages before such a boundary are held back.
// A CopyData over kMaxPostgresMessageSize becomes requests of kChunkSize.
class RequestSplitter {
 public:
  // See get_copy_data_size().
  explicit RequestSplitter(std::size_t copy_data_size = 0) : copy_data_size_(copy_data_size) {}

  // Removes the next request from `input` and returns it, or nothing if it is incomplete; the next
  // call must then pass an extension of the same input. Throws SqlException at an invalid message.
  std::optional<RequestBatch> take_batch(std::string_view& input);
  // Like take_batch(), but holds back no whole message.
  std::optional<RequestBatch> take_all_messages(std::string_view& input) {
    if (auto batch = take_batch(input); batch || !has_held_messages()) return batch;
    const RequestBatch batch{.payload = input.substr(0, checked_size_), .last_type = last_type_};
    input.remove_prefix(std::exchange(checked_size_, 0));
    return batch;
  }
  // Returns whether whole messages await the end of their request.
  [[nodiscard]] bool has_held_messages() const { return checked_size_ > 0; }
  // Returns the size of the input up to the end of its incomplete message, or 0 if that is unknown.
  [[nodiscard]] std::size_t get_awaited_size() const { return awaited_size_; }
  // Returns the number of bytes that are left of the body of such a CopyData.
  [[nodiscard]] std::size_t get_copy_data_size() const { return copy_data_size_; }

 private:
  std::optional<RequestBatch> take_copy_data(std::string_view& input);

  std::size_t copy_data_size_;
  std::size_t checked_size_ = 0;
  std::size_t awaited_size_ = 0;
  postgres::FrontendType last_type_{};  // Of the last checked message.
};

// Returns whether `input`, which starts at a message, has only valid messages up to a Terminate.
bool reaches_terminate(std::string_view input);

}  // namespace holdfast

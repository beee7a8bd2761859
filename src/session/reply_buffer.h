#pragma once

#include <optional>
#include <string>

#include "common/encoding.h"
#include "protocol/session_messages.h"

namespace holdfast {

// The reply to a session's latest request, finished or not. It has the interface of the containers
// in mirrored.h, and sends each byte once.
class ReplyBuffer {
 public:
  void start_reply(SequenceNumber sequence_number) {
    // An idle session should not keep the buffer of its largest reply.
    constexpr std::size_t kMaxRetainedCapacity = 8192;
    if (bytes_.capacity() > kMaxRetainedCapacity) std::string().swap(bytes_);
    bytes_.clear();
    unaccepted_notices_.clear();
    header_ = {sequence_number, std::nullopt};
    accepted_size_ = 0;
    sent_size_ = 0;
    is_changed_ = true;
  }

  // The running step appends here. Its output counts only after accept_output().
  [[nodiscard]] std::string& get_output() { return bytes_; }
  void accept_output() {
    is_changed_ |= accepted_size_ != bytes_.size();
    accepted_size_ = bytes_.size();
    unaccepted_notices_.clear();
  }
  void append_notice(std::string_view message) {
    bytes_ += message;
    unaccepted_notices_ += message;
  }
  // Keeps the notices, because they may explain the error that follows.
  void discard_unaccepted_output() {
    bytes_.resize(accepted_size_);
    bytes_ += std::exchange(unaccepted_notices_, {});
  }
  void finish_reply(ReplyStatus status) {
    accept_output();
    header_.status = status;
    is_changed_ = true;
  }

  [[nodiscard]] SequenceNumber get_sequence_number() const { return header_.sequence_number; }
  // Absent while the request is in progress.
  [[nodiscard]] std::optional<ReplyStatus> get_status() const { return header_.status; }
  [[nodiscard]] std::string_view get_accepted_bytes() const {
    return std::string_view(bytes_).substr(0, accepted_size_);
  }

  [[nodiscard]] bool is_changed() const { return is_changed_; }
  void append_changes(std::string& output) {
    append_from(output, std::exchange(sent_size_, accepted_size_));
    is_changed_ = false;
  }
  void append_image(std::string& output) const { append_from(output, 0); }
  void apply_changes(Decoder& decoder) {
    const auto header = decoder.read_value<Header>();
    if (header.sequence_number != header_.sequence_number) start_reply(header.sequence_number);
    header_ = header;
    bytes_.append(decoder.read_value<std::string_view>());
    accepted_size_ = sent_size_ = bytes_.size();
    is_changed_ = false;
  }

 private:
  struct Header {
    SequenceNumber sequence_number{};
    std::optional<ReplyStatus> status = ReplyStatus::kComplete;
  };

  void append_from(std::string& output, std::size_t offset) const {
    append_encoded(output, header_);
    append_encoded(output, get_accepted_bytes().substr(offset));
  }

  Header header_;
  std::string bytes_;
  std::string unaccepted_notices_;
  std::size_t accepted_size_ = 0;
  std::size_t sent_size_ = 0;
  bool is_changed_ = false;
};

}  // namespace holdfast

#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/encoding.h"
#include "protocol/session_messages.h"
#include "session/staged_strings.h"
#include "txn/commit_sequence.h"

namespace holdfast {

class StreamDictionary;

// The reply to a session's latest request, finished or not. It has the interface of the containers
// in mirrored.h, and sends each byte at most once.
class ReplyBuffer {
 public:
  void start_reply(SequenceNumber sequence_number) {
    // An idle session should not keep the buffer of its largest reply.
    constexpr std::size_t kMaxRetainedCapacity = 8192;
    if (bytes_.capacity() > kMaxRetainedCapacity) std::string().swap(bytes_);
    bytes_.clear();
    omitted_rows_.reset();
    lacks_rows_ = false;
    header_ = {sequence_number, std::nullopt};
    sent_size_ = 0;
    is_changed_ = true;
  }

  // The output of the running step. It is no part of the mirrored state until accept_output().
  [[nodiscard]] std::string& get_output() { return output_; }
  [[nodiscard]] std::size_t get_size_with_output() const { return bytes_.size() + output_.size(); }
  void accept_output() {
    is_changed_ |= !output_.empty();
    if (needs_fragments(output_.size())) [[unlikely]] {
      bytes_ = std::move(output_.insert(0, bytes_));
    } else {
      bytes_ += output_;
    }
    discard_output();
  }
  void discard_output() {
    output_.clear();
    keep_output_on_error();
  }
  void append_notice(std::string_view message) {
    output_ += message;
    notices_ += message;
  }
  [[nodiscard]] bool has_unaccepted_notices() const { return !notices_.empty(); }
  [[nodiscard]] std::size_t get_notice_size() const { return notices_.size(); }
  // Exempts the output so far from discard_rows().
  void keep_output_on_error() {
    kept_size_ = output_.size();
    notices_.clear();
  }
  // Keeps the notices, because they may explain the error that follows.
  void discard_rows() {
    output_.resize(kept_size_);
    output_ += std::exchange(notices_, {});
  }
  void finish_reply(ReplyStatus status) {
    accept_output();
    header_.status = status;
    is_changed_ = true;
  }

  // Mirrors `recipe` instead of the `size` bytes at `offset` of the finished reply, unless
  // followers already have them. See row_regeneration.h.
  void omit_rows(std::size_t offset, std::size_t size, std::string recipe,
                 std::optional<CommitSequence> snapshot_sequence = std::nullopt);
  // Returns the snapshot of the recipe, if no transaction keeps it pinned.
  [[nodiscard]] std::optional<CommitSequence> find_snapshot_sequence() const {
    return omitted_rows_ ? omitted_rows_->snapshot_sequence : std::nullopt;
  }
  // Mirrors the omitted rows in place of their recipe. If this node lacks them, they are lost.
  void discard_recipe();
  // Returns whether the reply was mirrored to this node without its rows.
  [[nodiscard]] bool lacks_rows() const { return lacks_rows_; }
  // The precondition of these three is lacks_rows().
  [[nodiscard]] std::string_view get_bytes_before_rows() const {
    return get_accepted_bytes().substr(0, omitted_rows_->offset);
  }
  [[nodiscard]] std::string_view get_row_recipe() const { return omitted_rows_->recipe; }
  // Returns false, and changes nothing, if `rows` differs from the omitted bytes.
  [[nodiscard]] bool restore_rows(std::string_view rows);

  [[nodiscard]] SequenceNumber get_sequence_number() const { return header_.sequence_number; }
  // Absent while the request is in progress.
  [[nodiscard]] std::optional<ReplyStatus> get_status() const { return header_.status; }
  [[nodiscard]] std::string_view get_accepted_bytes() const { return bytes_; }

  [[nodiscard]] bool is_changed() const { return is_changed_; }
  void append_changes(std::string& output, StreamDictionary* dictionary, StagedStrings& staged);
  void append_image(std::string& output, StreamDictionary* dictionary) const {
    append_from(output, 0, dictionary);
  }
  void apply_changes(Decoder& decoder, const StreamDictionary& dictionary, StagedStrings& staged);

 private:
  struct Header {
    SequenceNumber sequence_number{};
    std::optional<ReplyStatus> status = ReplyStatus::kComplete;
    bool is_replaced = false;  // By discard_recipe().
  };

  struct OmittedRows {
    std::uint64_t offset;
    std::uint64_t size;
    std::uint64_t hash;
    std::string recipe;
    std::optional<CommitSequence> snapshot_sequence;
  };

  void append_from(std::string& output, std::size_t offset, StreamDictionary* dictionary) const;

  Header header_;
  std::string bytes_;
  std::string output_;
  std::size_t kept_size_ = 0;
  std::string notices_;  // Those in `output_` after `kept_size_`.
  std::size_t sent_size_ = 0;
  std::unique_ptr<OmittedRows> omitted_rows_;
  bool lacks_rows_ = false;
  bool is_changed_ = false;
};

}  // namespace holdfast

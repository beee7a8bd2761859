#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "common/ids.h"

namespace holdfast {

// The component that a record changes. Each component defines its own record types.
enum class RecordClass : std::uint8_t {
  // Durable: in follower memory and in every WAL.
  kData = 0,
  // Volatile: in follower memory only.
  kLock = 1,
  kSession = 2,
  kResidency = 3,
  kUndoImage = 4,
  kAttempt = 5,
};

constexpr bool is_durable(RecordClass record_class) { return record_class == RecordClass::kData; }

// A sequence of records is the concatenation of their encodings.
struct Record {
  RecordClass record_class;
  std::string_view body;
};

// Collects the records of the frame that the primary is building.
class RecordWriter {
 public:
  // `on_urgent` is called when the frame should first be sealed at once. `on_deferrable` is called
  // for the first record of a frame for which nothing waits yet; without it, every record is
  // urgent. Neither may seal the frame itself.
  explicit RecordWriter(std::function<void()> on_urgent, std::function<void()> on_deferrable = {})
      : on_urgent_(std::move(on_urgent)), on_deferrable_(std::move(on_deferrable)) {}

  template <typename Body>
  void append_record(RecordClass record_class, const Body& body) {
    body_buffer_.clear();
    append_encoded(body_buffer_, body);
    append_encoded(records_, Record{record_class, body_buffer_});
    mark_deferrable();
  }

  // `records` is the content of another writer.
  void append_records(std::string_view records) {
    records_ += records;
    mark_deferrable();
  }

  // Requests that the frame be sealed soon, even if it has no records yet.
  void mark_pending() {
    is_pending_ = true;
    if (!std::exchange(is_urgent_, true)) on_urgent_();
  }
  // The same, but a small frame may wait briefly for a record that is urgent.
  void mark_deferrable() {
    if (is_urgent_) return;
    if (!on_deferrable_ || records_.size() > kMaxDeferredSize) return mark_pending();
    if (!std::exchange(is_pending_, true)) on_deferrable_();
  }
  void require_sync() {
    requires_sync_ = true;
    mark_pending();
  }

  // Discards the records and starts the frame `lsn`.
  void start_frame(Lsn lsn);

  [[nodiscard]] Lsn get_lsn() const { return lsn_; }
  [[nodiscard]] bool is_pending() const { return is_pending_; }
  [[nodiscard]] bool is_sync_required() const { return requires_sync_; }
  [[nodiscard]] std::string_view get_records() const { return records_; }

 private:
  static constexpr std::size_t kMaxDeferredSize = std::size_t{16} << 10;

  std::function<void()> on_urgent_;
  std::function<void()> on_deferrable_;
  Lsn lsn_{1};
  std::string records_;
  std::string body_buffer_;
  bool is_pending_ = false;
  bool is_urgent_ = false;
  bool requires_sync_ = false;
};

// Returns the durable records of `records`, in order. Throws DecodeError on invalid input.
std::string extract_durable_records(std::string_view records);

}  // namespace holdfast

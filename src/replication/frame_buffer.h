#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "stream/frame.h"

namespace holdfast {

// An encoded frame, shared by the frame buffer and the apply queue.
class StoredFrame {
 public:
  explicit StoredFrame(const Frame& frame);
  // Copies `bytes`. Throws DecodeError if they are not a valid frame.
  explicit StoredFrame(std::string_view bytes);
  StoredFrame(const StoredFrame&) = delete;
  StoredFrame& operator=(const StoredFrame&) = delete;

  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }
  [[nodiscard]] const Frame& get_frame() const { return frame_; }

 private:
  std::string bytes_;
  Frame frame_;  // Points into bytes_.
};

using FramePointer = std::shared_ptr<const StoredFrame>;

// The most recent frames of a log, consecutive and with their volatile records.
class FrameBuffer {
 public:
  explicit FrameBuffer(std::size_t capacity) : capacity_(capacity) {}

  // Discards all frames. The next one is the successor of `base_lsn`.
  void reset_frames(Lsn base_lsn);
  void append_frame(FramePointer frame);
  // Discards the oldest frames until those up to `lsn` fit the capacity. Later ones, and those
  // after `retained_lsn`, are all kept.
  void trim_frames(Lsn lsn, std::optional<Lsn> retained_lsn = std::nullopt);

  // The buffer holds every frame after this LSN.
  [[nodiscard]] Lsn get_base_lsn() const { return base_lsn_; }
  // Precondition: the buffer holds the frame.
  [[nodiscard]] const StoredFrame& get_frame(Lsn lsn) const { return *get_entry(lsn).frame; }
  // Returns the memory that the frames after `lsn` use. Precondition: `lsn` is not past the end.
  [[nodiscard]] std::uint64_t get_size_after(Lsn lsn) const {
    return end_offset_ - get_end_offset(lsn);
  }

 private:
  // An offset is the total size of the frames appended so far.
  struct Entry {
    FramePointer frame;
    std::uint64_t end_offset;
  };

  [[nodiscard]] const Entry& get_entry(Lsn lsn) const;
  [[nodiscard]] std::uint64_t get_end_offset(Lsn lsn) const {
    return lsn <= base_lsn_ ? base_offset_ : get_entry(lsn).end_offset;
  }

  std::size_t capacity_;
  std::deque<Entry> entries_;
  Lsn base_lsn_{};
  std::uint64_t base_offset_ = 0;
  std::uint64_t end_offset_ = 0;
};

}  // namespace holdfast

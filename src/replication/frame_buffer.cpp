#include "replication/frame_buffer.h"

#include "common/check.h"

namespace holdfast {
namespace {

// Exceeds the encoded size of a frame without records.
constexpr std::size_t kMaxFramingSize = 64;
// Approximates the memory of an entry apart from its bytes.
constexpr std::size_t kEntryOverhead = 192;

}  // namespace

StoredFrame::StoredFrame(const Frame& frame) : frame_(frame) {
  bytes_.reserve(frame.records.size() + kMaxFramingSize);
  append_frame(bytes_, frame);
  frame_.records = std::string_view(bytes_).substr(
      bytes_.size() - kFrameChecksumSize - frame.records.size(), frame.records.size());
}

StoredFrame::StoredFrame(std::string_view bytes) : bytes_(bytes), frame_(decode_frame(bytes_)) {}

void FrameBuffer::reset_frames(Lsn base_lsn) {
  entries_.clear();
  base_lsn_ = base_lsn;
  base_offset_ = end_offset_;
}

void FrameBuffer::append_frame(FramePointer frame) {
  HOLDFAST_CHECK(to_integer(frame->get_frame().header.position.lsn) ==
                 to_integer(base_lsn_) + entries_.size() + 1);
  end_offset_ += frame->get_bytes().size() + kEntryOverhead;
  entries_.push_back({std::move(frame), end_offset_});
}

void FrameBuffer::trim_frames(Lsn lsn, std::optional<Lsn> retained_lsn) {
  const std::uint64_t end_offset = get_end_offset(lsn);
  while (end_offset - base_offset_ > capacity_ && base_lsn_ < retained_lsn.value_or(lsn)) {
    base_offset_ = entries_.front().end_offset;
    base_lsn_ = get_successor(base_lsn_);
    entries_.pop_front();
  }
}

const FrameBuffer::Entry& FrameBuffer::get_entry(Lsn lsn) const {
  const std::uint64_t index = to_integer(lsn) - to_integer(base_lsn_) - 1;
  HOLDFAST_CHECK(index < entries_.size());
  return entries_[index];
}

}  // namespace holdfast

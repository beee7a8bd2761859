#include "session/session_image.h"

#include <span>
#include <utility>

#include "session/part_encoding.h"

namespace holdfast {

SessionImage::SessionImage(const SessionState& state) {
  state.append_image_without_maps(piece_);
  int index = 0;
  SessionState::visit_parts(state, [&]<typename Part>(const Part& part) {
    const std::uint64_t mask = std::uint64_t{1} << index++;
    if constexpr (IsMirroredMap<Part>) {
      if (part.get_slots().empty()) return;
      map_encoders_.emplace_back([&part, mask, keys = part.get_sorted_keys(),
                                  sent_count = std::size_t{0}](std::string& output) mutable {
        append_varint(output, mask);
        PartEncoder codec(nullptr, nullptr);
        sent_count +=
            part.append_entries(output, codec, std::span(keys).subspan(sent_count), kFragmentSize);
        return sent_count == keys.size();
      });
    }
  });
}

SessionImage::Fragment SessionImage::take_fragment() {
  if (offset_ == piece_.size()) {
    piece_.clear();
    offset_ = 0;
    if (map_encoders_.front()(piece_)) map_encoders_.pop_front();
  }
  std::string_view bytes = std::string_view(piece_).substr(offset_);
  if (needs_fragments(bytes.size())) bytes = bytes.substr(0, kFragmentSize);
  offset_ += bytes.size();
  const bool ends_piece = offset_ == piece_.size();
  return {bytes, ends_piece, ends_piece && map_encoders_.empty()};
}

}  // namespace holdfast

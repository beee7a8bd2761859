#pragma once

#include <deque>
#include <functional>
#include <string>
#include <string_view>

#include "session/session_state.h"

namespace holdfast {

// Encodes the image of a large session a little at a time, while the session keeps changing.
//
// The image is a series of *pieces*, each an input of SessionState::apply_changes() without
// references to a dictionary. The first has every part but the maps, and the others have the
// entries that the maps had then. A piece shows the state at its first fragment, so the changes
// that follow that fragment must be applied after the piece.
class SessionImage {
 public:
  struct Fragment {
    std::string_view bytes;  // Valid until the next call.
    bool ends_piece;
    bool ends_image;
  };

  // `state` must be alive, and have no unsent changes, now and at each take_fragment().
  explicit SessionImage(const SessionState& state);

  // Precondition: no earlier fragment has ended the image.
  [[nodiscard]] Fragment take_fragment();

 private:
  // One for each map with unsent entries. It appends a piece, and returns whether that is its last.
  std::deque<std::function<bool(std::string& output)>> map_encoders_;
  std::string piece_;
  std::size_t offset_ = 0;  // Of the next fragment in `piece_`.
};

}  // namespace holdfast

#pragma once

// The records of RecordClass::kSession.

#include <chrono>
#include <string_view>
#include <variant>

#include "common/ids.h"
#include "session/stream_dictionary.h"

namespace holdfast {

struct SessionContent {
  SessionId session_id;
  // The time since Session::request_start_time, so that timeouts continue on another clock.
  std::chrono::milliseconds elapsed_time;
  std::string_view state;
};

struct SessionChangeRecord {
  SessionContent content;
};
// Creates the session on a node that lacks it.
struct SessionImageRecord {
  SessionContent content;
};
// Like SessionImageRecord, for a large session; see session/session_image.h. The session's change
// records between the first and the last fragment do not refer to the dictionary.
struct ImageFragmentRecord {
  SessionContent content;
  bool starts_image;
  bool ends_piece;
  bool ends_image;
};
struct SessionEndRecord {
  SessionId session_id;
};
struct RoundStartRecord {};
struct RoundEndRecord {};

using SessionRecord =
    std::variant<SessionChangeRecord, SessionImageRecord, SessionEndRecord, RoundStartRecord,
                 RoundEndRecord, StreamDictionary::Entry, ImageFragmentRecord>;

}  // namespace holdfast

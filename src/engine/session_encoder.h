#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/session_records.h"
#include "session/session.h"
#include "session/session_image.h"
#include "stream/record_writer.h"

namespace holdfast {

// Turns the changes of one worker's sessions into records.
class SessionEncoder {
 public:
  struct ImageProgress {
    std::size_t appended_size;
    bool is_finished;
  };

  SessionEncoder(EventLoop& loop, RecordWriter& writer, std::size_t worker_index)
      : loop_(loop), writer_(writer), dictionary_(worker_index) {}

  void mark_changed(Session& session);
  // Appends the changes of `session` now, while it is in the CPU cache, if it was marked last.
  void append_marked_changes(Session& session);
  // Appends the changes of every marked session.
  void append_marked_changes();
  // For a new session.
  void append_image(Session& session);
  // Appends the image of `session` if that is small, and otherwise its next fragment. A call for
  // another session abandons an unfinished image.
  ImageProgress continue_image(Session& session);
  void abandon_image() { unfinished_image_.reset(); }
  // For followers that lack the earlier records.
  void forget_sent_strings() { dictionary_.forget_sent_entries(); }

 private:
  struct UnfinishedImage {
    SessionId session_id;
    SessionImage image;
  };

  void encode_image(Session& session);
  void append_encoded_image(const Session& session);
  [[nodiscard]] bool has_unfinished_image(const Session& session) const {
    return unfinished_image_ && unfinished_image_->session_id == session.id;
  }
  void append_changes(Session& session, TimePoint time);
  void append_dictionary_entries();
  [[nodiscard]] SessionContent make_content(const Session& session, TimePoint time) const;

  EventLoop& loop_;
  RecordWriter& writer_;
  std::vector<Session*> marked_sessions_;
  StreamDictionary dictionary_;
  std::string buffer_;
  std::optional<UnfinishedImage> unfinished_image_;
};

}  // namespace holdfast

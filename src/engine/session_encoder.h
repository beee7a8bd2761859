#pragma once

#include <string>
#include <vector>

#include "engine/session_records.h"
#include "session/session.h"
#include "stream/record_writer.h"

namespace holdfast {

// Turns the changes of one worker's sessions into records.
class SessionEncoder {
 public:
  SessionEncoder(EventLoop& loop, RecordWriter& writer, std::size_t worker_index)
      : loop_(loop), writer_(writer), dictionary_(worker_index) {}

  void mark_changed(Session& session);
  // Appends the changes of `session` now, while it is in the CPU cache, if it was marked last.
  void append_marked_changes(Session& session);
  // Appends the changes of every marked session.
  void append_marked_changes();
  // Returns the size of the image.
  std::size_t append_image(Session& session);
  // For followers that lack the earlier records.
  void forget_sent_strings() { dictionary_.forget_sent_entries(); }

 private:
  void append_changes(Session& session, TimePoint time);
  void append_dictionary_entries();
  [[nodiscard]] SessionContent make_content(const Session& session, TimePoint time) const;

  EventLoop& loop_;
  RecordWriter& writer_;
  std::vector<Session*> marked_sessions_;
  StreamDictionary dictionary_;
  std::string buffer_;
};

}  // namespace holdfast

#include "engine/session_encoder.h"

namespace holdfast {

void SessionEncoder::mark_changed(Session& session) {
  if (std::exchange(session.is_marked_changed, true)) return;
  marked_sessions_.push_back(&session);
  writer_.mark_pending();
}

void SessionEncoder::append_marked_changes(Session& session) {
  if (marked_sessions_.empty() || marked_sessions_.back() != &session) return;
  marked_sessions_.pop_back();
  session.is_marked_changed = false;
  append_changes(session, loop_.get_time());
}

void SessionEncoder::append_marked_changes() {
  const TimePoint time = loop_.get_time();
  for (Session* session : marked_sessions_) {
    session->is_marked_changed = false;
    append_changes(*session, time);
  }
  marked_sessions_.clear();
}

void SessionEncoder::append_changes(Session& session, TimePoint time) {
  if (!session.is_changed()) return;
  buffer_.clear();
  session.append_changes(buffer_, dictionary_);
  append_dictionary_entries();
  session.update_measurements();
  writer_.append_record(RecordClass::kSession,
                        SessionRecord(SessionChangeRecord{make_content(session, time)}));
}

std::size_t SessionEncoder::append_image(Session& session) {
  // Later changes are relative to the image, so earlier ones must precede it.
  append_changes(session, loop_.get_time());
  buffer_.clear();
  session.append_image(buffer_, &dictionary_);
  append_dictionary_entries();
  writer_.append_record(RecordClass::kSession,
                        SessionRecord(SessionImageRecord{make_content(session, loop_.get_time())}));
  return buffer_.size();
}

void SessionEncoder::append_dictionary_entries() {
  dictionary_.flush_new_entries([this](const StreamDictionary::Entry& entry) {
    writer_.append_record(RecordClass::kSession, SessionRecord(entry));
  });
}

SessionContent SessionEncoder::make_content(const Session& session, TimePoint time) const {
  return {session.id,
          std::chrono::floor<std::chrono::milliseconds>(time - session.request_start_time),
          buffer_};
}

}  // namespace holdfast

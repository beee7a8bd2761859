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
  session.append_changes(buffer_, has_unfinished_image(session) ? nullptr : &dictionary_);
  append_dictionary_entries();
  session.update_measurements();
  session.unpaced_record_size += buffer_.size();
  writer_.append_record(RecordClass::kSession,
                        SessionRecord(SessionChangeRecord{make_content(session, time)}));
}

void SessionEncoder::append_image(Session& session) {
  // Later changes are relative to the image, so earlier ones must precede it.
  append_changes(session, loop_.get_time());
  encode_image(session);
  append_encoded_image(session);
}

SessionEncoder::ImageProgress SessionEncoder::continue_image(Session& session) {
  append_changes(session, loop_.get_time());
  const bool starts_image = !has_unfinished_image(session);
  if (starts_image) {
    abandon_image();
    if (!needs_fragments(session.get_memory_size())) {
      encode_image(session);
      // The memory size is only an estimate.
      if (!needs_fragments(buffer_.size())) {
        append_encoded_image(session);
        return {buffer_.size(), true};
      }
    }
    unfinished_image_ = {session.id, SessionImage(session)};
  }
  const auto [bytes, ends_piece, ends_image] = unfinished_image_->image.take_fragment();
  SessionContent content = make_content(session, loop_.get_time());
  content.state = bytes;
  writer_.append_record(RecordClass::kSession, SessionRecord(ImageFragmentRecord{
                                                   content, starts_image, ends_piece, ends_image}));
  const ImageProgress progress{bytes.size(), ends_image};
  if (ends_image) abandon_image();
  return progress;
}

void SessionEncoder::encode_image(Session& session) {
  buffer_.clear();
  session.append_image(buffer_, &dictionary_);
  append_dictionary_entries();
}

void SessionEncoder::append_encoded_image(const Session& session) {
  writer_.append_record(RecordClass::kSession,
                        SessionRecord(SessionImageRecord{make_content(session, loop_.get_time())}));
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

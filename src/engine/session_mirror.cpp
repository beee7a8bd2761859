#include "engine/session_mirror.h"

#include "common/overloaded.h"
#include "common/prefetch.h"

namespace holdfast {
namespace {

struct SessionContent {
  SessionId session_id;
  // The time since Session::request_start_time, so that timeouts continue on another clock.
  std::chrono::milliseconds elapsed_time;
  std::string_view state;
};

struct ChangeRecord {
  SessionContent content;
};
// Creates the session on a node that lacks it.
struct ImageRecord {
  SessionContent content;
};
struct EndRecord {
  SessionId session_id;
};
struct RoundStartRecord {};
struct RoundEndRecord {};

// The records of RecordClass::kSession.
using SessionRecord = std::variant<ChangeRecord, ImageRecord, EndRecord, RoundStartRecord,
                                   RoundEndRecord, RowDescriptionTable::Entry>;

SessionContent make_content(const Session& session, TimePoint time, std::string_view state) {
  return {session.id,
          std::chrono::floor<std::chrono::milliseconds>(time - session.request_start_time), state};
}

void apply_content(Session& session, TimePoint time, const SessionContent& content,
                   StatementPool& statement_pool, const RowDescriptionTable& descriptions) {
  prefetch_memory(&session, sizeof(Session));
  session.apply_changes(content.state, statement_pool, descriptions);
  session.memory_charge.set_size(session.get_memory_size());
  session.request_start_time = time - content.elapsed_time;
}

}  // namespace

void SessionMirror::announce_session(Session& session) {
  // The image holds everything, so the changes only need to be marked as sent.
  encode_changes(session);
  append_image(session);
}

void SessionMirror::mark_changed(Session& session) {
  if (std::exchange(session.is_marked_changed, true)) return;
  changed_session_ids_.push_back(session.id);
  writer_->mark_pending();
}

void SessionMirror::announce_end(SessionId session_id) {
  writer_->append_record(RecordClass::kSession, SessionRecord(EndRecord{session_id}));
}

void SessionMirror::append_marked_changes(Session& session) {
  if (changed_session_ids_.empty() || changed_session_ids_.back() != session.id) return;
  changed_session_ids_.pop_back();
  session.is_marked_changed = false;
  append_changes(session, get_time());
}

void SessionMirror::finish_frame() {
  const TimePoint time = get_time();
  for (const SessionId session_id : changed_session_ids_) {
    if (Session* session = sessions_.find_by_id(session_id)) {
      session->is_marked_changed = false;
      append_changes(*session, time);
    }
  }
  changed_session_ids_.clear();
}

void SessionMirror::append_changes(Session& session, TimePoint time) {
  if (!session.is_changed()) return;
  encode_changes(session);
  session.memory_charge.set_size(session.get_memory_size());
  writer_->append_record(RecordClass::kSession,
                         SessionRecord(ChangeRecord{make_content(session, time, buffer_)}));
}

void SessionMirror::encode_changes(Session& session) {
  buffer_.clear();
  session.append_changes(buffer_, descriptions_);
  if (const auto entry = descriptions_.take_new_entry()) {
    writer_->append_record(RecordClass::kSession, SessionRecord(*entry));
  }
}

void SessionMirror::append_image(const Session& session) {
  buffer_.clear();
  session.append_image(buffer_);
  writer_->append_record(RecordClass::kSession,
                         SessionRecord(ImageRecord{make_content(session, get_time(), buffer_)}));
}

void SessionMirror::start_image_round(std::function<void()> pause_round) {
  writer_->append_record(RecordClass::kSession, SessionRecord(RoundStartRecord{}));
  descriptions_.forget_sent_entries();
  image_task_ = transactions_.scheduler.start_task(
      [this, pause = std::move(pause_round)] { run_image_round(pause); });
}

void SessionMirror::run_image_round(const std::function<void()>& pause_round) {
  for (SessionId session_id{}; Session* session = sessions_.find_next(session_id); pause_round()) {
    session_id = session->id;
    // Later changes are relative to the image, so earlier ones must precede it.
    append_changes(*session, get_time());
    append_image(*session);
    transactions_.locks.get_state().produce_image(session_id, [&](const LockRecord& record) {
      writer_->append_record(RecordClass::kLock, record);
      pause_round();
    });
  }
  transactions_.versions.append_undo_images(pause_round);
  writer_->append_record(RecordClass::kSession, SessionRecord(RoundEndRecord{}));
}

void SessionMirror::mark_all_changes() {
  for (Session* session : sessions_.list_sessions()) {
    if (session->is_changed()) mark_changed(*session);
  }
}

// An unfinished step has output that followers never got, and it changes its session while it
// unwinds. So such a session is rebuilt from its image, as a follower would build it.
void SessionMirror::become_follower() {
  image_task_ = {};
  for (Session* session : sessions_.list_sessions()) {
    if (!session->is_request_in_progress()) continue;
    buffer_.clear();
    session->append_image(buffer_);
    SessionState mirrored_state;
    mirrored_state.apply_changes(buffer_, statement_pool_, descriptions_);
    session->drop_primary_state();
    static_cast<SessionState&>(*session) = std::move(mirrored_state);
  }
  completeness_ = Completeness::kComplete;
  descriptions_.forget_sent_entries();
  writer_ = nullptr;
}

void SessionMirror::apply_record(const Record& record) {
  if (record.record_class == RecordClass::kSession) {
    apply_session_record(record.body);
    return;
  }
  if (record.record_class == RecordClass::kUndoImage) {
    transactions_.versions.apply_undo_image(decode_value<UndoImageRecord>(record.body));
    return;
  }
  const auto lock_record = decode_value<LockRecord>(record.body);
  if (sessions_.find_by_id(lock_record.session_id) != nullptr) {
    transactions_.locks.get_state().apply_record(lock_record);
  }
}

void SessionMirror::apply_session_record(std::string_view body) {
  std::visit(
      Overloaded{
          [&](const ChangeRecord& change) {
            if (Session* session = sessions_.find_by_id(change.content.session_id)) {
              apply_content(*session, get_time(), change.content, statement_pool_, descriptions_);
            }
          },
          [&](const ImageRecord& image) {
            const SessionId session_id = image.content.session_id;
            if (completeness_ == Completeness::kNothing ||
                sessions_.find_by_id(session_id) != nullptr) {
              return;
            }
            if (sessions_.is_slot_used(session_id)) {
              throw DecodeError("session image names the slot of another session");
            }
            auto session = std::make_unique<Session>(transactions_, session_id);
            apply_content(*session, get_time(), image.content, statement_pool_, descriptions_);
            if (session->identity->token == SessionToken{}) {
              throw DecodeError("session image has no identity");
            }
            sessions_.insert_session(std::move(session));
          },
          [&](const EndRecord& end) {
            if (sessions_.find_by_id(end.session_id) != nullptr) {
              sessions_.erase_session(end.session_id);
            }
          },
          [&](const RowDescriptionTable::Entry& entry) { descriptions_.apply_entry(entry); },
          [&](const RoundStartRecord&) {
            completeness_ = std::max(completeness_, Completeness::kRoundStarted);
          },
          [&](const RoundEndRecord&) {
            if (completeness_ != Completeness::kNothing) completeness_ = Completeness::kComplete;
          },
      },
      decode_value<SessionRecord>(body));
}

void SessionMirror::discard_state() {
  completeness_ = Completeness::kNothing;
  sessions_.clear_sessions();
  transactions_.locks.get_state().clear_locks();
}

}  // namespace holdfast

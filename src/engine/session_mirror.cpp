#include "engine/session_mirror.h"

#include "common/overloaded.h"
#include "common/prefetch.h"

namespace holdfast {

void SessionMirror::apply_content(Session& session, const SessionContent& content) {
  prefetch_memory(&session, sizeof(SessionState));
  session.apply_changes(content.state,
                        statement_pools_[get_worker_index(session.id, statement_pools_.size())],
                        dictionary_);
  session.update_measurements();
  session.last_record_time = transactions_.scheduler.get_loop().get_time();
  session.request_start_time = session.last_record_time - content.elapsed_time;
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
  std::visit(Overloaded{
                 [&](const SessionChangeRecord& change) {
                   if (Session* session = sessions_.find_by_id(change.content.session_id)) {
                     apply_content(*session, change.content);
                   }
                 },
                 [&](const SessionImageRecord& image) {
                   const SessionId session_id = image.content.session_id;
                   if (completeness_ == Completeness::kNothing ||
                       sessions_.find_by_id(session_id) != nullptr) {
                     return;
                   }
                   if (sessions_.is_slot_used(session_id)) {
                     throw DecodeError("session image names the slot of another session");
                   }
                   auto session =
                       std::make_unique<Session>(transactions_.memory_budget, session_id);
                   apply_content(*session, image.content);
                   if (session->identity->token == SessionToken{}) {
                     throw DecodeError("session image has no identity");
                   }
                   sessions_.insert_session(std::move(session));
                 },
                 [&](const SessionEndRecord& end) {
                   if (sessions_.find_by_id(end.session_id) != nullptr) {
                     sessions_.erase_session(end.session_id);
                   }
                 },
                 [&](const StreamDictionary::Entry& entry) { dictionary_.apply_entry(entry); },
                 [&](const RoundStartRecord&) {
                   completeness_ = std::max(completeness_, Completeness::kRoundStarted);
                 },
                 [&](const RoundEndRecord&) {
                   if (completeness_ != Completeness::kNothing)
                     completeness_ = Completeness::kComplete;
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

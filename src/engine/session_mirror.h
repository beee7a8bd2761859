#pragma once

#include <string>
#include <vector>

#include "engine/session_table.h"
#include "session/row_description_table.h"
#include "stream/record_writer.h"

namespace holdfast {

// Keeps the sessions and locks of followers equal to the primary's.
//
// Every volatile record belongs to one session, and a follower applies it only if it has that
// session. A follower that joins late therefore needs no separate snapshot: during an image round
// the primary writes each session into the stream, and from its image on the follower keeps up.
class SessionMirror {
 public:
  SessionMirror(TransactionManager& transactions, SessionTable& sessions,
                StatementPool& statement_pool)
      : transactions_(transactions), sessions_(sessions), statement_pool_(statement_pool) {}

  // Primary.

  void set_record_writer(RecordWriter& writer) { writer_ = &writer; }
  void announce_session(Session& session);
  void mark_changed(Session& session);
  void announce_end(SessionId session_id);
  // Appends the changes of `session` now, while it is in the CPU cache, if it was marked last.
  void append_marked_changes(Session& session);
  // Appends the changes of the marked sessions.
  void finish_frame();
  void start_image_round(std::function<void()> pause_round);
  // Marks the sessions that a step has changed without marking them yet.
  void mark_all_changes();
  // Cancels the sessions' tasks. Precondition: no session has changed since finish_frame().
  void become_follower();

  // Follower.

  // Precondition: the class is kLock or kSession.
  void apply_record(const Record& record);
  void discard_state();
  [[nodiscard]] bool is_complete() const { return completeness_ == Completeness::kComplete; }

 private:
  enum class Completeness : std::uint8_t { kNothing, kRoundStarted, kComplete };

  void append_changes(Session& session, TimePoint time);
  void encode_changes(Session& session);
  void append_image(const Session& session);
  void run_image_round(const std::function<void()>& pause_round);
  void apply_session_record(std::string_view body);
  [[nodiscard]] TimePoint get_time() const { return transactions_.scheduler.get_loop().get_time(); }

  TransactionManager& transactions_;
  SessionTable& sessions_;
  StatementPool& statement_pool_;
  RecordWriter* writer_ = nullptr;
  std::vector<SessionId> changed_session_ids_;
  RowDescriptionTable descriptions_;
  std::string buffer_;
  Completeness completeness_ = Completeness::kNothing;
  Task image_task_;
};

}  // namespace holdfast

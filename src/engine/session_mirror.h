#pragma once

#include <span>

#include "engine/session_records.h"
#include "engine/session_table.h"
#include "stream/record_writer.h"

namespace holdfast {

// Applies the volatile records on a follower, which keeps its sessions and locks equal to the
// primary's.
//
// Every such record belongs to one session, and a follower applies it only if it has that
// session. A follower that joins late therefore needs no separate snapshot: during an image round
// the primary writes each session into the stream, and from its image on the follower keeps up.
class SessionMirror {
 public:
  // `statement_pools` has one element for each worker.
  SessionMirror(TransactionManager& transactions, SessionTable& sessions,
                std::span<StatementPool> statement_pools)
      : transactions_(transactions), sessions_(sessions), statement_pools_(statement_pools) {}

  // Precondition: the class is kLock, kSession or kUndoImage.
  void apply_record(const Record& record);
  void discard_state();
  // For a primary that becomes a follower.
  void mark_complete() { completeness_ = Completeness::kComplete; }
  [[nodiscard]] bool is_complete() const { return completeness_ == Completeness::kComplete; }

 private:
  enum class Completeness : std::uint8_t { kNothing, kRoundStarted, kComplete };

  void apply_session_record(std::string_view body);
  void apply_content(Session& session, const SessionContent& content);

  TransactionManager& transactions_;
  SessionTable& sessions_;
  std::span<StatementPool> statement_pools_;
  StreamDictionary dictionary_;
  Completeness completeness_ = Completeness::kNothing;
};

}  // namespace holdfast

#pragma once

#include <string>
#include <string_view>

#include "unit/engine/engine_pair.h"

namespace holdfast::fuzz {

// An engine pair with the schema of seeds/schema.sql, whose replies are checked: they consist of
// whole messages, hold no internal error, and always arrive after a cancel request.
class FuzzedDatabase {
 public:
  struct Session {
    Request request{};
    std::uint32_t process_id = 0;
    std::uint32_t secret_key = 0;
    bool is_waiting = false;
  };

  FuzzedDatabase();

  Session open_session();
  void close_session(Session& session);
  // Cancels the session's previous request if it is unfinished. Returns when the new one finishes,
  // waits for a lock, or exceeds a limit on its work.
  void run_request(Session& session, std::string payload);
  void run_query(Session& session, std::string_view text);
  // Cancels the session's request if it is unfinished.
  void finish_request(Session& session);
  void check_digests();

  testing::EnginePair pair;
  std::size_t error_count = 0;
  // Whether a COMMIT or ROLLBACK statement has completed.
  bool has_ended_transaction = false;

 private:
  void send_request(Session& session, std::string payload);
  void wait_for_reply(Session& session, std::size_t max_event_count);
  void check_reply(std::string_view payload);

  CallId last_call_id_{};
};

}  // namespace holdfast::fuzz

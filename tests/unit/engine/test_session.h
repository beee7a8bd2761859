#pragma once

#include <optional>
#include <string>

#include "protocol/postgres_messages.h"
#include "unit/engine/engine_pair.h"

namespace holdfast::testing {

// Renders backend messages as one line, such as "T:id|D:1|C:SELECT 1|Z:I". An error is "E:<code>".
std::string render_messages(std::string_view payload);

// A client session of an EnginePair. Results are rendered by render_messages().
class TestSession {
 public:
  explicit TestSession(EnginePair& pair, const std::map<std::string, std::string>& parameters = {});

  std::string run_query(std::string_view text);
  std::string run_messages(std::string payload);
  // `age` is the time since the request was first sent, to a primary that did not get it.
  void send_query(std::string_view text, Duration age = {});
  void send_messages(std::string payload, Duration age = {});
  // Follows partial replies. Returns "(waiting)" if the request is unfinished after `timeout`.
  std::string wait_for_result(Duration timeout = std::chrono::seconds(1));
  // Like wait_for_result(), but returns the backend messages, or nothing.
  std::optional<std::string> wait_for_payload(Duration timeout);
  // Sends the latest request again, under the number `offset` higher.
  std::string repeat_request(int offset = 0);
  // Like repeat_request(), but does not wait for the result.
  void send_repetition(int offset = 0);
  void send_cancel();
  // Sends the latest cancel again, with the same call id.
  void repeat_cancel();
  // The two messages of a cancel by number.
  CancelTarget look_up_cancel_target();
  void send_numbered_cancel(const CancelTarget& target);
  void send_close();

  [[nodiscard]] const SessionToken& get_token() const { return request_.token; }
  [[nodiscard]] std::string get_process_id() const { return std::to_string(key_.process_id); }

  std::size_t partial_reply_count = 0;

 private:
  EnginePair& pair_;
  Request request_{};
  postgres::BackendKeyData key_;
  CallId cancel_call_id_{};
  CancelTarget cancel_target_{};
  std::string received_payload_;
};

}  // namespace holdfast::testing

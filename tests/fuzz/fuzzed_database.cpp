#include "fuzz/fuzzed_database.h"

#include <fmt/format.h>

#include "fuzz/fuzz_target.h"
#include "protocol/postgres_messages.h"

namespace holdfast::fuzz {
namespace {

using postgres::BackendType;
using testing::EnginePair;

// Virtual time does not advance while a statement computes, so work is limited by event count.
constexpr std::size_t kMaxRequestEventCount = 300;
constexpr std::size_t kMaxCancelEventCount = 200'000;
constexpr std::size_t kMemoryLimit = std::size_t{8} << 20;
constexpr Duration kReplyTimeout = std::chrono::seconds(2);

}  // namespace

FuzzedDatabase::FuzzedDatabase()
    : pair(1, {.limits = {.statement_memory_limit = kMemoryLimit,
                          .transaction_memory_limit = kMemoryLimit}}) {
  static const std::string kSchema =
      fmt::format("{}", fmt::join(read_seed_lines("schema.sql"), "\n"));
  Session session = open_session();
  run_query(session, kSchema);
  wait_for_reply(session, kMaxCancelEventCount);
  check_property(!session.is_waiting && error_count == 0, "schema.sql runs without an error");
  close_session(session);
}

FuzzedDatabase::Session FuzzedDatabase::open_session() {
  const OpenReply reply = pair.open_session();
  Session session{.request = {.token = reply.token.value()}};
  for (std::string_view payload = reply.payload; !payload.empty();) {
    const auto [type, body] = postgres::take_backend_message(payload);
    if (type != BackendType::kBackendKeyData) continue;
    const postgres::BackendKeyData key = postgres::decode_backend_key_data(body);
    session.process_id = key.process_id;
    session.secret_key = key.secret_key;
  }
  return session;
}

void FuzzedDatabase::close_session(Session& session) {
  finish_request(session);
  pair.get_primary().handle_message(EnginePair::kClientId, CloseRequest{{}, session.request.token});
}

void FuzzedDatabase::run_request(Session& session, std::string payload) {
  finish_request(session);
  send_request(session, std::move(payload));
  wait_for_reply(session, kMaxRequestEventCount);
}

void FuzzedDatabase::run_query(Session& session, std::string_view text) {
  std::string payload;
  postgres::append_message(payload, postgres::FrontendType::kQuery, std::string(text) + '\0');
  run_request(session, std::move(payload));
}

void FuzzedDatabase::finish_request(Session& session) {
  const double takeover_probability = std::exchange(pair.takeover_probability, 0);
  // A request may hold several statements, and a cancel request ends only one of them.
  for (std::size_t event_count = 0; session.is_waiting; event_count += kMaxRequestEventCount) {
    check_property(event_count < kMaxCancelEventCount, "a cancelled request ends");
    // The engine ignores a cancel request that repeats a call id.
    last_call_id_ = get_successor(last_call_id_);
    pair.get_primary().handle_message(EnginePair::kClientId,
                                      CancelRequest{last_call_id_,
                                                    SessionId{session.process_id},
                                                    session.secret_key,
                                                    {session.request.sequence_number}});
    wait_for_reply(session, kMaxRequestEventCount);
  }
  pair.takeover_probability = takeover_probability;
}

void FuzzedDatabase::check_digests() {
  check_property(pair.are_digests_equal(), "primary and standby have the same digest");
}

void FuzzedDatabase::send_request(Session& session, std::string payload) {
  Request& request = session.request;
  request.acknowledged_number = request.sequence_number;
  request.sequence_number = get_successor(request.sequence_number);
  request.payload = std::move(payload);
  session.is_waiting = true;
  pair.send_request(request);
}

void FuzzedDatabase::wait_for_reply(Session& session, std::size_t max_event_count) {
  for (std::size_t event_count = 0; session.is_waiting;) {
    std::optional<Reply> reply;
    pair.run_with_takeovers(
        [&] {
          if (!reply) reply = pair.take_reply(session.request.token);
          return reply || ++event_count > max_event_count;
        },
        kReplyTimeout);
    if (!reply) return;
    check_reply(reply->payload);
    session.is_waiting = false;
    if (reply->status == ReplyStatus::kPartial) {
      send_request(session, {});
      return;
    }
  }
}

void FuzzedDatabase::check_reply(std::string_view payload) {
  std::vector<postgres::FieldValue> fields;
  while (!payload.empty()) {
    const auto [type, body] = postgres::take_backend_message(payload);
    if (type == BackendType::kErrorResponse) {
      const postgres::ErrorFields error = postgres::decode_error(body);
      check_property(!error.sqlstate.starts_with("XX"),
                     fmt::format("no internal error, got \"{}\"", error.message));
      ++error_count;
    } else if (type == BackendType::kCommandComplete) {
      const std::string_view tag = postgres::decode_command_complete(body);
      has_ended_transaction |= tag == "COMMIT" || tag == "ROLLBACK" || tag == "PREPARE TRANSACTION";
    } else if (type == BackendType::kRowDescription) {
      postgres::decode_row_description(body);
    } else if (type == BackendType::kDataRow) {
      postgres::decode_data_row(body, fields);
    }
  }
}

}  // namespace holdfast::fuzz

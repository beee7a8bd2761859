#include "simulation/sql_connection.h"

#include <fmt/format.h>

#include "protocol/postgres_messages.h"

namespace holdfast::testing {
namespace {

std::string make_extended_query(const std::string& text) {
  std::string payload;
  postgres::append_parse(payload, {.text = text});
  postgres::append_bind(payload, {});
  postgres::append_execute(payload, {});
  postgres::append_message(payload, postgres::FrontendType::kSync);
  return payload;
}

QueryResult decode_result(std::string_view payload) {
  QueryResult result;
  std::vector<postgres::FieldValue> fields;
  while (!payload.empty()) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    if (message.type == postgres::BackendType::kDataRow) {
      postgres::decode_data_row(message.body, fields);
      std::vector<std::int64_t>& row = result.rows.emplace_back();
      for (const postgres::FieldValue& field : fields) {
        row.push_back(std::stoll(std::string(field.value())));
      }
    } else if (message.type == postgres::BackendType::kCommandComplete) {
      result.command_tag = postgres::decode_command_complete(message.body);
    } else if (message.type == postgres::BackendType::kErrorResponse && result.sqlstate.empty()) {
      const postgres::ErrorFields error = postgres::decode_error(message.body);
      result.sqlstate = error.sqlstate;
      result.error_message = error.message;
    }
  }
  return result;
}

}  // namespace

ClientProcess::ClientProcess(SimulatedWorld& world, std::string host_name,
                             std::vector<std::string> addresses)
    : SimulatedProcess(world, host_name, std::rethrow_exception),
      host(std::move(host_name)),
      client(loop, *network, random,
             {.pair_name = kPairName,
              .cluster_secret = kClusterSecret,
              .node_addresses = std::move(addresses),
              .unavailable_timeout = std::chrono::hours(1)}) {}

SqlConnection::SqlConnection(SimulatedWorld& world, ClientProcess& process, std::string name)
    : world_(world),
      process_(process),
      name_(std::move(name)),
      answered_(process.scheduler),
      session_(process.client, *this) {}

QueryResult SqlConnection::run_query(const std::string& text) {
  while (!session_.is_open()) open_session();
  std::string payload;
  if (process_.random.generate_bool(0.5)) {
    payload = make_extended_query(text);
  } else {
    postgres::append_query(payload, text);
  }
  const TimePoint start_time = world_.clock.get_time();
  QueryResult result = decode_result(exchange_messages(payload));
  result.latency = world_.clock.get_time() - start_time;
  if (world_.is_printing_log) {
    world_.write_log(
        name_,
        fmt::format(
            "{:.100} -> {} {} {} {} in {} us", text, result.command_tag, result.sqlstate,
            result.error_message,
            fmt::join(result.rows.empty() ? std::vector<std::int64_t>{} : result.rows.front(), ","),
            result.latency.count()));
  }
  if (status_ == ReplyStatus::kRejected || (!session_.is_open() && !is_superseded())) {
    world_.report_violation(fmt::format("{} lost its session without a recovery: {} {}", name_,
                                        result.sqlstate, result.error_message));
  }
  return result;
}

void SqlConnection::open_session() {
  recovery_count_ = world_.recovery_count;
  status_.reset();
  session_.open_with_password(kUserName, kPassword);
  answered_.wait_until([&] { return status_.has_value(); });
}

std::string SqlConnection::exchange_messages(std::string_view payload) {
  do {
    status_.reset();
    session_.send_request(std::exchange(payload, {}));
    answered_.wait_until([&] { return status_.has_value(); });
  } while (status_ == ReplyStatus::kPartial);
  return std::exchange(received_payload_, {});
}

void SqlConnection::handle_open_reply(const OpenReply& reply) {
  if (!reply.token) {
    world_.report_violation(fmt::format("{} could not open a session: {}", name_,
                                        decode_result(reply.payload).error_message));
  }
  handle_reply(ReplyStatus::kComplete, {});
}

void SqlConnection::handle_reply(ReplyStatus status, std::string_view payload) {
  status_ = status;
  received_payload_ += payload;
  answered_.notify_all();
}

}  // namespace holdfast::testing

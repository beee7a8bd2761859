#include "simulation/sql_connection.h"

#include <fmt/format.h>

namespace holdfast::testing {
namespace {

std::string describe_statements(const std::vector<SqlStatement>& statements) {
  std::string description;
  for (const SqlStatement& statement : statements) {
    description += fmt::format("{}{:.100}", description.empty() ? "" : "; ", statement.text);
    for (const SqlParameter& parameter : statement.parameters) {
      const auto* value = std::get_if<std::int64_t>(&parameter);
      description += value != nullptr ? fmt::format(" [{}]", *value) : " [text]";
    }
  }
  return description;
}

// Frontend and backend messages have the same framing.
std::string list_message_types(std::string_view payload) {
  std::string types;
  while (!payload.empty()) types += static_cast<char>(postgres::take_backend_message(payload).type);
  return types;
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

SqlConnection::SqlConnection(SimulatedWorld& world, ClientProcess& process, std::string name,
                             PauseFunction pause)
    : world_(world),
      process_(process),
      name_(std::move(name)),
      pause_(std::move(pause)),
      answered_(process.scheduler),
      session_(process.client, *this) {}

QueryResult SqlConnection::run_query(const std::string& text,
                                     std::vector<SqlParameter> parameters) {
  return run_pipeline({{text, std::move(parameters)}});
}

QueryResult SqlConnection::run_pipeline(const std::vector<SqlStatement>& statements) {
  while (!session_.is_open()) open_session();
  const TimePoint start_time = world_.clock.get_time();
  request_count_ = 0;
  QueryResult result;
  try {
    result = driver_->run_pipeline(statements);
  } catch (const ProtocolViolation& violation) {
    world_.report_violation(fmt::format("{}, when {} ran: {}", violation.what(), name_,
                                        describe_statements(statements)));
    return {.sqlstate = "08P01", .error_message = violation.what()};
  }
  result.latency = world_.clock.get_time() - start_time;
  if (world_.is_printing_log) {
    world_.write_log(
        name_,
        fmt::format(
            "{:.200} -> {} {} {} {} in {} us", describe_statements(statements), result.command_tag,
            result.sqlstate, result.error_message,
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
  driver_.emplace(process_.random,
                  pause_ ? RequestMode::kManyRequests : RequestMode::kSingleRequest,
                  [this](std::string_view payload) { return exchange_messages(payload); });
  status_.reset();
  session_.open_with_password(kUserName, kPassword);
  answered_.wait_until([&] { return status_.has_value(); });
}

std::string SqlConnection::exchange_messages(std::string_view payload) {
  if (request_count_++ > 0) pause_();
  if (world_.is_printing_log) world_.write_log(name_, "> " + list_message_types(payload));
  do {
    status_.reset();
    session_.send_request(std::exchange(payload, {}));
    answered_.wait_until([&] { return status_.has_value(); });
  } while (status_ == ReplyStatus::kPartial);
  if (world_.is_printing_log) world_.write_log(name_, "< " + list_message_types(received_payload_));
  return std::exchange(received_payload_, {});
}

void SqlConnection::handle_open_reply(const OpenReply& reply) {
  if (!reply.token) {
    std::string_view payload = reply.payload;
    world_.report_violation(
        fmt::format("{} could not open a session: {}", name_,
                    postgres::decode_error(postgres::take_backend_message(payload).body).message));
  }
  handle_reply(ReplyStatus::kComplete, {});
}

void SqlConnection::handle_reply(ReplyStatus status, std::string_view payload) {
  status_ = status;
  received_payload_ += payload;
  answered_.notify_all();
}

}  // namespace holdfast::testing

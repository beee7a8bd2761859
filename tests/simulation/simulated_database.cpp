#include "simulation/simulated_database.h"

#include <fmt/format.h>

#include <ranges>

#include "distributed/routing_version.h"

namespace holdfast::testing {

SimulatedGateway::SimulatedGateway(SimulatedWorld& world, const std::string& host)
    : SimulatedProcess(world, host, std::rethrow_exception), world_scheduler(world.scheduler) {
  std::vector<DatabasePair> pairs;
  pairs.reserve(world.client_options_by_pair.size());
  for (const auto& [pair_id, options] : world.client_options_by_pair) {
    pairs.push_back({&clients.emplace_back(loop, *network, random, options)});
  }
  database.emplace(loop, std::move(pairs));
}

void SimulatedGateway::run_task(const std::function<void()>& function) {
  const Task task = scheduler.start_task([&] { function(); });
  while (task.is_active()) world_scheduler.sleep_for(std::chrono::milliseconds(20));
}

void join_pairs(SimulatedWorld& world, SimulatedGateway& gateway, std::size_t pair_count) {
  std::vector<std::uint64_t> pair_ids;
  for (const PairId id : world.client_options_by_pair | std::views::keys)
    pair_ids.push_back(to_integer(id));
  std::string key;
  for (std::size_t index = 0; index < pair_ids.size(); ++index) {
    DatabaseConnection connection(world, gateway, "creator", static_cast<PairIndex>(index));
    const QueryResult result = connection.run_query(fmt::format(
        "SELECT ascii(substr(encode(key, 'hex'), index, 1)) "
        "FROM holdfast_join_database('{}', '{{{}}}', {}, '\\x{}'{}) key, "
        "generate_series(1, 32) index ORDER BY index",
        kDatabaseName, fmt::join(std::span(pair_ids).first(std::max(pair_count, index + 1)), ","),
        index + 1, std::exchange(key, {}), index < pair_count ? ", false" : ""));
    if (!result.sqlstate.empty()) world.report_violation(result.error_message);
    for (const auto& row : result.rows) key += static_cast<char>(row.at(0));
  }
}

DatabaseConnection::DatabaseConnection(SimulatedWorld& world, SimulatedGateway& gateway,
                                       std::string name, std::optional<PairIndex> only_pair)
    : world_(world),
      gateway_(gateway),
      name_(std::move(name)),
      only_pair_(only_pair),
      answered_(gateway.scheduler) {}

QueryResult DatabaseConnection::run_pipeline(const std::vector<SqlStatement>& statements) try {
  while (!is_open()) open_session();
  const TimePoint start_time = world_.clock.get_time();
  QueryResult result = driver_->run_pipeline(statements);
  result.latency = world_.clock.get_time() - start_time;
  if (world_.is_printing_log) {
    world_.write_log(name_, fmt::format("{:.80} -> {} {} {} in {} us", statements.front().text,
                                        result.command_tag, result.sqlstate, result.error_message,
                                        result.latency.count()));
  }
  return result;
} catch (const ProtocolViolation& violation) {
  world_.report_violation(
      fmt::format("{}, when {} ran: {}", violation.what(), name_, statements.front().text));
  return {.sqlstate = "08P01", .error_message = violation.what()};
}

std::string DatabaseConnection::exchange_messages(auto& session, std::string_view payload) {
  // An idle session may have ended between two requests of a pipeline.
  if (session.is_open()) {
    session.send_request(payload);
    while (wait_for_reply() == ReplyStatus::kPartial) session.fetch_partial_reply();
  }
  return std::exchange(received_payload_, {});
}

void DatabaseConnection::open_session() {
  routed_session_.reset();
  received_payload_.clear();
  status_.reset();
  driver_.emplace(gateway_.random, RequestMode::kManyRequests, [this](std::string_view payload) {
    return routed_session_ ? exchange_messages(*routed_session_, payload)
                           : exchange_messages(*pair_session_, payload);
  });
  const PairIndex pair = only_pair_ ? *only_pair_ : gateway_.database->choose_pair();
  SessionObserver& observer = *this;
  pair_session_.emplace(gateway_.clients[to_integer(pair)], observer);
  pair_session_->open_with_password(
      user, password, only_pair_ ? StartupParameters() : make_database_parameters(kDatabaseName));
  wait_for_reply();
  login_payload = std::exchange(received_payload_, {});
  if (only_pair_ || !pair_session_->is_open()) return;
  routed_session_.emplace(*gateway_.database, observer,
                          FirstSession{pair, user, pair_session_->detach_session(),
                                       pair_session_->get_key(), login_payload});
}

void DatabaseConnection::handle_open_reply(const OpenReply& reply) {
  handle_reply(ReplyStatus::kComplete, reply.payload);
}

void DatabaseConnection::handle_reply(ReplyStatus status, std::string_view payload) {
  status_ = status;
  received_payload_ += payload;
  answered_.notify_all();
}

ReplyStatus DatabaseConnection::wait_for_reply() {
  answered_.wait_until([&] { return status_.has_value(); });
  return *std::exchange(status_, std::nullopt);
}

}  // namespace holdfast::testing

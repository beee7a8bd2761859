#include "cli/admin_session.h"

#include <fmt/core.h>

#include <utility>

#include "distributed/routing_version.h"

namespace holdfast::cli {

AdminSession::AdminSession(const AdminOptions& options, const FleetDirectory& directory,
                           PairId pair_id)
    : network_(loop_, options.tls_directory), name_(directory.pairs.at(pair_id).name) {
  add_client(options, directory, pair_id);
}

AdminSession::AdminSession(const AdminOptions& options, const FleetDirectory& directory,
                           const std::string& database_name)
    : network_(loop_, options.tls_directory), name_(database_name) {
  const DirectoryDatabase& database = directory.databases.at(database_name);
  std::vector<DatabasePair> pairs;
  pairs.reserve(database.pair_ids.size());
  for (const PairId id : database.pair_ids) {
    pairs.push_back(
        {directory.find_pair(id) != nullptr ? &add_client(options, directory, id) : nullptr,
         database.get_pair_state(pairs.size())});
  }
  database_.emplace(loop_, pairs);
}

PairClient& AdminSession::add_client(const AdminOptions& options, const FleetDirectory& directory,
                                     PairId pair_id) {
  return clients_.emplace_back(
      loop_, network_, random_,
      ClientOptions{.pair_name = directory.pairs.at(pair_id).name,
                    .pair_id = pair_id,
                    .cluster_secret = options.cluster_secret,
                    .node_addresses = directory.list_client_addresses(pair_id),
                    .unavailable_timeout = std::chrono::seconds(10)});
}

// The pair would otherwise keep the session for its grace period.
AdminSession::~AdminSession() {
  routed_session_.reset();
  pair_session_.reset();
  if (database_) database_->close_idle_sessions();
  Timer stop_timer(loop_, [this] { loop_.request_stop(); });
  stop_timer.start_after(std::chrono::milliseconds(5));
  loop_.run_until_stopped();
}

void AdminSession::log_in(std::string user, std::string password) {
  routed_session_.reset();
  SessionObserver& observer = *this;
  ClientSession& session = pair_session_.emplace(clients_.front(), observer);
  session.open_with_password(user, std::move(password),
                             database_ ? make_database_parameters(name_) : StartupParameters());
  wait_for_result();
  if (!database_) return;
  routed_session_.emplace(*database_, observer,
                          FirstSession{kFirstPair, std::move(user), session.detach_session(),
                                       session.get_key(), output_});
}

bool AdminSession::is_open() const {
  return routed_session_ ? routed_session_->is_open() : pair_session_ && pair_session_->is_open();
}

std::string AdminSession::run_query(std::string_view text) {
  std::string payload;
  postgres::append_query(payload, text);
  routed_session_ ? routed_session_->send_request(payload) : pair_session_->send_request(payload);
  return wait_for_result();
}

void AdminSession::handle_open_reply(const OpenReply& reply) {
  handle_reply(ReplyStatus::kComplete, reply.payload);
}

void AdminSession::handle_reply(ReplyStatus status, std::string_view payload) {
  output_ += payload;
  if (status == ReplyStatus::kPartial)
    return routed_session_ ? routed_session_->fetch_partial_reply()
                           : pair_session_->fetch_partial_reply();
  loop_.request_stop();
}

std::string AdminSession::wait_for_result() {
  output_.clear();
  loop_.run_until_stopped();
  std::vector<postgres::FieldValue> fields;
  for (std::string_view rest = output_; !rest.empty();) {
    const auto [type, body] = postgres::take_backend_message(rest);
    if (type == postgres::BackendType::kErrorResponse) {
      const postgres::ErrorFields error = postgres::decode_error(body);
      throw AdminSqlError(
          fmt::format("{} \"{}\": {}", database_ ? "database" : "pair", name_, error.message),
          error);
    }
    if (type == postgres::BackendType::kDataRow && fields.empty())
      postgres::decode_data_row(body, fields);
  }
  return std::string(fields.empty() ? "" : fields.front().value_or(""));
}

}  // namespace holdfast::cli

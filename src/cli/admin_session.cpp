#include "cli/admin_session.h"

#include <fmt/core.h>

#include <utility>

namespace holdfast::cli {

AdminSession::AdminSession(const AdminOptions& options, const FleetDirectory& directory,
                           PairId pair_id)
    : network_(loop_, options.tls_directory),
      pair_name_(directory.pairs.at(pair_id).name),
      client_(loop_, network_, random_,
              {.pair_name = pair_name_,
               .pair_id = pair_id,
               .cluster_secret = options.cluster_secret,
               .node_addresses = directory.list_client_addresses(pair_id),
               .unavailable_timeout = std::chrono::seconds(10)}) {}

// The pair would otherwise keep the session for its grace period.
AdminSession::~AdminSession() {
  session_.close_session();
  Timer stop_timer(loop_, [this] { loop_.request_stop(); });
  stop_timer.start_after(std::chrono::milliseconds(5));
  loop_.run_until_stopped();
}

void AdminSession::log_in(std::string user, std::string password) {
  session_.close_session();
  session_.open_with_password(std::move(user), std::move(password));
  wait_for_result();
}

std::string AdminSession::run_query(std::string_view text) {
  std::string payload;
  postgres::append_query(payload, text);
  session_.send_request(payload);
  return wait_for_result();
}

void AdminSession::handle_open_reply(const OpenReply& reply) {
  handle_reply(ReplyStatus::kComplete, reply.payload);
}

void AdminSession::handle_reply(ReplyStatus status, std::string_view payload) {
  output_ += payload;
  if (status == ReplyStatus::kPartial) return session_.fetch_partial_reply();
  loop_.request_stop();
}

std::string AdminSession::wait_for_result() {
  output_.clear();
  loop_.run_until_stopped();
  std::vector<postgres::FieldValue> fields;
  for (std::string_view rest = output_; !rest.empty();) {
    const auto [type, body] = postgres::take_backend_message(rest);
    if (type == postgres::BackendType::kErrorResponse) {
      throw std::runtime_error(
          fmt::format("pair \"{}\": {}", pair_name_, postgres::decode_error(body).message));
    }
    if (type == postgres::BackendType::kDataRow && fields.empty())
      postgres::decode_data_row(body, fields);
  }
  return std::string(fields.empty() ? "" : fields.front().value_or(""));
}

}  // namespace holdfast::cli

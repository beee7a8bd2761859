#include "subscriber/publisher_connection.h"

#include <absl/strings/ascii.h>
#include <libpq-fe.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <array>

#include "common/sql_error.h"

namespace holdfast::subscriber {
namespace {

constexpr Duration kCancellationInterval = std::chrono::milliseconds(100);
constexpr Duration kConnectTimeout = std::chrono::seconds(10);

// The output formats are those that every subscriber reads exactly.
constexpr const char* kSessionSetup =
    "SET search_path = ''; SET datestyle = ISO; SET intervalstyle = postgres; "
    "SET extra_float_digits = 3; SET standard_conforming_strings = on; SET statement_timeout = 0; "
    "SET idle_in_transaction_session_timeout = 0; SET bytea_output = hex";

pg_conn* start_connection(const std::string& connection_string,
                          const std::string& application_name) {
  // The string overrides the entries before it. These let a vanished host end a long query.
  const std::array keywords = {"keepalives_idle",
                               "keepalives_interval",
                               "keepalives_count",
                               "dbname",
                               "replication",
                               "client_encoding",
                               "fallback_application_name",
                               static_cast<const char*>(nullptr)};
  const std::array<const char*, keywords.size()> values = {
      "30", "10", "3", connection_string.c_str(), "database", "UTF8", application_name.c_str()};
  return PQconnectStartParams(keywords.data(), values.data(), /*expand_dbname=*/1);
}

}  // namespace

void check_cancellation(const std::atomic<bool>& is_cancelled) {
  if (is_cancelled) throw_sql_error(sqlstate::kQueryCanceled, "the subscription has changed");
}

void check_connection_string(const std::string& text) {
  PQconninfoOption* options = PQconninfoParse(text.c_str(), nullptr);
  // The error of libpq may quote the password.
  if (options == nullptr)
    throw_sql_error(sqlstate::kSyntaxError, "invalid connection string syntax");
  PQconninfoFree(options);
}

PublisherConnection::PublisherConnection(const std::string& connection_string,
                                         const std::string& application_name,
                                         const std::atomic<bool>& is_cancelled)
    : is_cancelled_(is_cancelled),
      connection_(start_connection(connection_string, application_name), PQfinish),
      copy_data_(nullptr, PQfreemem) {
  const auto deadline = std::chrono::steady_clock::now() + kConnectTimeout;
  for (auto status = PGRES_POLLING_WRITING; status != PGRES_POLLING_OK;) {
    if (PQstatus(connection_.get()) == CONNECTION_BAD) throw_connection_error();
    if (wait_for_socket(status == PGRES_POLLING_READING ? POLLIN : POLLOUT,
                        kCancellationInterval)) {
      status = PQconnectPoll(connection_.get());
    } else if (std::chrono::steady_clock::now() > deadline) {
      throw_sql_error(sqlstate::kConnectionFailure, "connection to the publisher timed out");
    }
  }
  PQsetnonblocking(connection_.get(), 1);
  PQsetNoticeProcessor(
      connection_.get(),
      [](void*, const char* message) {
        spdlog::warn("from a publisher: {}", std::string(absl::StripAsciiWhitespace(message)));
      },
      nullptr);
  run_query(kSessionSetup);
}

TextRows PublisherConnection::run_query(const std::string& text, std::size_t column_count) {
  // The error of an earlier query has left its ReadyForQuery unread.
  if (!is_copying_ && PQtransactionStatus(connection_.get()) == PQTRANS_ACTIVE) take_result();
  send_query(text);
  TextRows rows;
  while (const Result result = take_result()) {
    const int field_count = PQnfields(result.get());
    if (is_copying_ || std::cmp_less(field_count, column_count))
      throw_sql_error(sqlstate::kProtocolViolation, "unexpected result from the publisher");
    rows.assign(PQntuples(result.get()), {});
    for (int row = 0; std::cmp_less(row, rows.size()); ++row) {
      for (int field = 0; field < field_count; ++field)
        rows[row].emplace_back(PQgetvalue(result.get(), row, field));
    }
  }
  return rows;
}

void PublisherConnection::start_copy(const std::string& text) {
  send_query(text);
  take_result();
  if (!is_copying_) throw_sql_error(sqlstate::kProtocolViolation, "the publisher started no COPY");
}

std::optional<std::string_view> PublisherConnection::read_copy_data(Duration timeout) {
  for (bool has_waited = false;; has_waited = true) {
    char* data = nullptr;
    const int size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
    copy_data_.reset(data);
    if (size > 0) return std::string_view(data, size);
    if (size < -1) throw_connection_error();
    if (size == -1) break;
    if (has_waited) return std::nullopt;
    receive_input(timeout);
  }
  for (is_copying_ = false; !is_copying_ && take_result();) continue;
  return std::nullopt;
}

void PublisherConnection::send_copy_data(std::string_view body) {
  if (PQputCopyData(connection_.get(), body.data(), static_cast<int>(body.size())) != 1)
    throw_connection_error();
  flush_output();
}

bool PublisherConnection::is_holdfast() const {
  const char* version = PQparameterStatus(connection_.get(), "server_version");
  return version != nullptr && std::string_view(version).ends_with("(Holdfast)");
}

int PublisherConnection::get_major_version() const {
  return PQserverVersion(connection_.get()) / 10'000;
}

int PublisherConnection::get_process_id() const { return PQbackendPID(connection_.get()); }

void PublisherConnection::throw_connection_error() const {
  const std::string message = PQerrorMessage(connection_.get());
  throw_sql_error(sqlstate::kConnectionFailure,
                  "connection to the publisher failed: " + message.substr(0, message.find('\n')));
}

bool PublisherConnection::wait_for_socket(short events, Duration timeout) const {
  check_cancellation(is_cancelled_);
  pollfd request{.fd = PQsocket(connection_.get()), .events = events};
  return poll(&request, 1, static_cast<int>(timeout / std::chrono::milliseconds(1))) > 0;
}

void PublisherConnection::receive_input(Duration timeout) {
  wait_for_socket(POLLIN, timeout);
  if (PQconsumeInput(connection_.get()) == 0) throw_connection_error();
}

void PublisherConnection::send_query(const std::string& text) {
  if (PQsendQuery(connection_.get(), text.c_str()) == 0) throw_connection_error();
  flush_output();
}

void PublisherConnection::flush_output() {
  while (const int status = PQflush(connection_.get())) {
    wait_for_socket(POLLIN | POLLOUT, kCancellationInterval);
    if (status < 0 || PQconsumeInput(connection_.get()) == 0) throw_connection_error();
  }
}

PublisherConnection::Result PublisherConnection::take_result() {
  while (PQisBusy(connection_.get()) != 0) receive_input(kCancellationInterval);
  Result result(PQgetResult(connection_.get()), PQclear);
  if (!result) return result;
  const ExecStatusType status = PQresultStatus(result.get());
  is_copying_ = status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH;
  if (is_copying_ || status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK) return result;
  const char* code = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
  const char* message = PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY);
  if (code == nullptr || message == nullptr) throw_connection_error();
  // The publisher's own SQLSTATE would describe this node's session to a client.
  throw_sql_error(sqlstate::kConnectionFailure,
                  fmt::format("the publisher reported {}: {}", code, message));
}

}  // namespace holdfast::subscriber

#include "bench/integer_query.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace holdfast::bench {

std::vector<std::int64_t> decode_integer_row(std::string_view body) {
  std::vector<postgres::FieldValue> fields;
  postgres::decode_data_row(body, fields);
  std::vector<std::int64_t> values;
  for (const postgres::FieldValue& field : fields) {
    if (!absl::SimpleAtoi(std::string(field.value_or("")), &values.emplace_back()))
      throw_sql_error(sqlstate::kProtocolViolation, "the answer is not an integer");
  }
  return values;
}

std::vector<std::vector<std::int64_t>> fetch_integer_rows(Target& target, const IntegerQuery& query,
                                                          Duration timeout) {
  const auto throw_failure = [&](const std::string& cause) {
    throw std::runtime_error(fmt::format("cannot {} at {}/{}: {}", query.purpose,
                                         target.uri.address, target.uri.database, cause));
  };
  SystemEventLoop loop;
  Timer timeout_timer(loop, [&] { throw_failure("no answer before --timeout expired"); });
  timeout_timer.start_after(timeout);
  std::optional<ServerConnection> connection;
  bool is_query_sent = false;
  std::vector<std::vector<std::int64_t>> rows;
  const auto handle_message = [&](const postgres::BackendMessage& message) {
    if (message.type == postgres::BackendType::kErrorResponse) {
      throw_failure(fmt::format("{}; load {} of bench/workload first",
                                describe_error(postgres::decode_error(message.body)),
                                query.script_names));
    } else if (message.type == postgres::BackendType::kDataRow) {
      rows.push_back(decode_integer_row(message.body));
    } else if (message.type == postgres::BackendType::kReadyForQuery) {
      if (std::exchange(is_query_sent, true)) return loop.request_stop();
      std::string request;
      postgres::append_query(request, query.text);
      connection->send_messages(request);
    }
  };
  connection.emplace(loop, target, "", ServerConnection::Handlers{handle_message, throw_failure});
  loop.run_until_stopped();
  return rows;
}

}  // namespace holdfast::bench

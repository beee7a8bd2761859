#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/event_loop.h"

struct pg_conn;
struct pg_result;

namespace holdfast::subscriber {

// Values in text format. NULL is empty.
using TextRow = std::vector<std::string>;
using TextRows = std::vector<TextRow>;

// Throws 57014 if `is_cancelled` is set.
void check_cancellation(const std::atomic<bool>& is_cancelled);
// Throws 42601 unless libpq accepts `text`.
void check_connection_string(const std::string& text);

// A libpq connection with replication=database. Each function blocks until `is_cancelled` is set at
// the latest, and throws SqlException, after which the connection is unusable.
class PublisherConnection {
 public:
  PublisherConnection(const std::string& connection_string, const std::string& application_name,
                      const std::atomic<bool>& is_cancelled);

  // Throws unless each row of the last result has at least `column_count` values.
  TextRows run_query(const std::string& text, std::size_t column_count = 0);
  // Starts COPY TO or START_REPLICATION.
  void start_copy(const std::string& text);
  // Returns the next CopyData, which is valid until the next call, or nothing after `timeout` or at
  // the end of the COPY.
  std::optional<std::string_view> read_copy_data(Duration timeout);
  void send_copy_data(std::string_view body);

  [[nodiscard]] bool is_copying() const { return is_copying_; }
  [[nodiscard]] bool is_holdfast() const;
  [[nodiscard]] int get_major_version() const;
  [[nodiscard]] int get_process_id() const;

 private:
  using Result = std::unique_ptr<pg_result, void (*)(pg_result*)>;

  [[noreturn]] void throw_connection_error() const;
  // Returns whether the socket has one of the poll() `events` within `timeout`.
  bool wait_for_socket(short events, Duration timeout) const;
  void receive_input(Duration timeout);
  void send_query(const std::string& text);
  void flush_output();
  // Returns null after the last result of a query.
  Result take_result();

  const std::atomic<bool>& is_cancelled_;
  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::unique_ptr<char, void (*)(void*)> copy_data_;
  bool is_copying_ = false;
};

}  // namespace holdfast::subscriber

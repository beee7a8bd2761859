#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <string_view>

#include "common/event_loop.h"
#include "common/sql_error.h"
#include "io/input_buffer.h"
#include "io/tcp_socket.h"

namespace holdfast {

class ConnectionSet;

// One phase in the life of an application's socket: startup, session or closing. A phase ends by
// closing the socket or by passing it to the next one.
//
// Every event ends with a call to process_events(), the only function that destroys the object.
class ApplicationConnection : public boost::intrusive::list_base_hook<> {
 public:
  ApplicationConnection(const ApplicationConnection&) = delete;
  ApplicationConnection& operator=(const ApplicationConnection&) = delete;
  virtual ~ApplicationConnection() = default;

  // Adds `bytes` to the input, and does whatever the input and the state allow.
  void process_events(std::string_view bytes = {});
  // Sends `error` as FATAL, and ends the phase at the next process_events().
  void fail_connection(const SqlError& error);

 protected:
  ApplicationConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket);

  // A SqlException fails the connection.
  virtual void process_input(std::string_view& input) = 0;
  // Returns whether the phase continues, although the application has closed the socket.
  virtual bool outlives_socket(std::string_view /*input*/) { return false; }
  // Returns whether ending the connection now would interrupt no login, request or transaction.
  [[nodiscard]] virtual bool is_idle() const { return false; }

  // These three are valid also without a socket.
  void send_bytes(std::string_view bytes);
  [[nodiscard]] std::size_t get_unsent_size() const;
  void set_reading_paused(bool is_paused);

  // Ends the phase. Output that is still unsent is delivered first.
  void finish_phase() { is_finished_ = true; }
  // Ends the phase, and returns the socket for the next one.
  std::unique_ptr<TcpSocket> release_socket();
  // Closes the socket and ends the phase after `timeout`. Replaces an earlier timeout.
  void start_timeout(Duration timeout);

  // Precondition: has_socket().
  [[nodiscard]] TcpSocket& get_socket() const { return *socket_; }
  [[nodiscard]] bool has_socket() const { return socket_ != nullptr; }
  [[nodiscard]] ConnectionSet& get_owner() const { return owner_; }

 private:
  ConnectionSet& owner_;
  std::unique_ptr<TcpSocket> socket_;
  InputBuffer input_;
  std::unique_ptr<Timer> timeout_timer_;
  bool is_finished_ = false;
};

// Owns the connections of one thread.
class ConnectionSet {
 public:
  explicit ConnectionSet(EventLoop& loop) : loop_(loop) {}
  ConnectionSet(const ConnectionSet&) = delete;
  ConnectionSet& operator=(const ConnectionSet&) = delete;
  ~ConnectionSet() { connections_.clear_and_dispose(std::default_delete<ApplicationConnection>()); }

  template <typename Phase, typename... Arguments>
  Phase& add_connection(std::unique_ptr<TcpSocket> socket, Arguments&&... arguments) {
    auto* connection = new Phase(*this, std::move(socket), std::forward<Arguments>(arguments)...);
    connections_.push_back(*connection);
    return *connection;
  }
  void destroy_connection(ApplicationConnection& connection);
  void fail_all_connections(const SqlError& error);
  // From now on, fails each connection with `error` as soon as it is idle.
  void start_draining(SqlError error);

  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] const std::optional<SqlError>& get_drain_error() const { return drain_error_; }

 private:
  EventLoop& loop_;
  std::optional<SqlError> drain_error_;
  boost::intrusive::list<ApplicationConnection> connections_;
};

}  // namespace holdfast

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/check.h"
#include "common/event_loop.h"

namespace holdfast {

enum class CloseReason {
  kRefused,  // The host answered that nothing listens on the address.
  kClosed,   // The peer closed or reset the connection.
  kFailed,   // Any other error, such as an unreachable host or an oversized message.
};

// Handlers run on the event loop, never inside a call to the connection, and may destroy it.
struct ConnectionHandlers {
  // `message` is valid only during the call.
  std::function<void(std::string_view message)> on_message;
  // Called at most once. No message follows.
  std::function<void(CloseReason reason)> on_closed;
};

// An ordered, reliable sequence of messages in each direction. On TCP, each message is preceded by
// its size as a 32-bit big-endian integer. Destruction closes the connection, after a best-effort
// write of queued messages, and no handler runs afterwards.
class Connection {
 public:
  virtual ~Connection() = default;

  // Must be called once, before control returns to the event loop.
  virtual void set_handlers(ConnectionHandlers handlers) = 0;
  // A larger incoming message closes the connection. The initial limit is 4096 bytes, so that an
  // unauthenticated peer cannot claim memory.
  virtual void set_max_message_size(std::size_t size) = 0;
  // Queues `message`, also while connecting. The messages of one loop iteration share a write.
  virtual void send_message(std::string_view message) = 0;
  // Sends the concatenation of `parts` as one message. A socket copies them only once.
  virtual void send_message_parts(std::span<const std::string_view> parts) {
    std::string message;
    for (const std::string_view part : parts) message += part;
    send_message(message);
  }
  // Returns the bytes queued and not yet accepted by the operating system.
  [[nodiscard]] virtual std::size_t get_unsent_size() const = 0;
  // Returns when bytes last arrived, including part of a large message.
  [[nodiscard]] virtual TimePoint get_last_receive_time() const = 0;
  // Lets the process insert the notices of process_notice.h between outgoing messages. A simulated
  // process has none to send.
  virtual void enable_notices() {}
  // These pass an accepted connection to another thread of the process, which calls join_loop() and
  // then set_handlers(). In between, any thread may destroy it. Precondition: no handler is
  // running.
  virtual void leave_loop() { HOLDFAST_UNREACHABLE(); }
  virtual void join_loop(EventLoop& /*loop*/) { HOLDFAST_UNREACHABLE(); }
};

// Stops listening on destruction.
class Listener {
 public:
  virtual ~Listener() = default;
};

// Addresses have the form "host:port".
class Network {
 public:
  virtual ~Network() = default;

  // Returns at once; a failure is reported through on_closed.
  virtual std::unique_ptr<Connection> connect_to(const std::string& address) = 0;
  // Throws std::runtime_error, naming `address`, if it cannot be bound.
  virtual std::unique_ptr<Listener> listen_on(
      const std::string& address, std::function<void(std::unique_ptr<Connection>)> on_accept) = 0;
};

}  // namespace holdfast

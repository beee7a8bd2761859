#pragma once

#include <memory>

#include "io/tcp_network.h"

namespace holdfast {

// Runs the sockets of a TcpNetwork on a thread of their own, and exchanges batches of messages with
// `loop`. An experiment: after a process pause, a timer of `loop` may precede input that arrived
// during the pause, and get_unsent_size() misses bytes queued before the last message.
// Must outlive its connections and listeners.
class ThreadedNetwork final : public Network {
 public:
  // The other arguments are those of TcpNetwork.
  ThreadedNetwork(SystemEventLoop& loop, std::filesystem::path tls_directory,
                  std::string client_address);
  ~ThreadedNetwork() override;

  std::unique_ptr<Connection> connect_to(const std::string& address) override;
  std::unique_ptr<Listener> listen_on(
      const std::string& address,
      std::function<void(std::unique_ptr<Connection>)> on_accept) override;

 private:
  struct Threads;
  class ConnectionProxy;
  class ListenerProxy;

  std::unique_ptr<Threads> threads_;
};

}  // namespace holdfast

#include "io/threaded_network.h"

#include <future>
#include <limits>
#include <thread>

namespace holdfast {
namespace {

// Collects callbacks on one loop, and posts them to another when the first flushes its output.
class Mailbox final : private PolledDescriptor {
 public:
  Mailbox(SystemEventLoop& source, SystemEventLoop& target)
      : PolledDescriptor(source), target_(target) {}

  void add_callback(std::function<void()> callback) {
    callbacks_.push_back(std::move(callback));
    request_flush();
  }

 private:
  void handle_events(std::uint32_t /*events*/) override {}
  void flush_output() override {
    target_.post_callback([callbacks = std::exchange(callbacks_, {})] {
      for (const auto& callback : callbacks) callback();
    });
  }

  SystemEventLoop& target_;
  std::vector<std::function<void()>> callbacks_;
};

struct SharedConnection {
  std::unique_ptr<Connection> connection;              // Used on the network thread.
  std::shared_ptr<const ConnectionHandlers> handlers;  // Used on the main thread.
  std::atomic<TimePoint> last_receive_time;
  std::atomic<std::size_t> unsent_size = 0;
  // Checked on the main thread, because a new limit would reach the socket too late.
  std::size_t max_message_size = 4096;
};

}  // namespace

struct ThreadedNetwork::Threads {
  Threads(SystemEventLoop& loop, std::filesystem::path tls_directory, std::string client_address)
      : network_loop(loop.get_polling_mode()),
        network(network_loop, std::move(tls_directory), std::move(client_address)),
        to_network(loop, network_loop),
        to_main(network_loop, loop),
        thread([this] { network_loop.run_until_stopped(); }) {}

  // Runs on the network thread.
  void attach_connection(const std::shared_ptr<SharedConnection>& shared,
                         std::unique_ptr<Connection> connection) {
    const auto report_closure = [shared](CloseReason reason) {
      if (const auto handlers = std::exchange(shared->handlers, nullptr))
        handlers->on_closed(reason);
    };
    const auto handle_message = [this, shared, report_closure](std::string_view bytes) {
      shared->last_receive_time = shared->connection->get_last_receive_time();
      to_main.add_callback([shared, report_closure, message = std::string(bytes)] {
        if (message.size() > shared->max_message_size) report_closure(CloseReason::kFailed);
        if (const auto handlers = shared->handlers) handlers->on_message(message);
      });
    };
    connection->set_max_message_size(std::numeric_limits<std::uint32_t>::max());
    connection->set_handlers(
        {.on_message = handle_message, .on_closed = [this, report_closure](CloseReason reason) {
           to_main.add_callback([=] { report_closure(reason); });
         }});
    shared->last_receive_time = connection->get_last_receive_time();
    shared->connection = std::move(connection);
  }

  // Blocks the main thread until `function` has run on the network thread.
  void run_on_network_thread(const std::function<void()>& function) {
    const auto task = std::make_shared<std::packaged_task<void()>>(function);
    std::future<void> result = task->get_future();
    network_loop.post_callback([task] { (*task)(); });
    result.get();
  }

  SystemEventLoop network_loop;
  TcpNetwork network;
  Mailbox to_network;
  Mailbox to_main;
  std::jthread thread;
};

class ThreadedNetwork::ConnectionProxy final : public Connection {
 public:
  ConnectionProxy(Threads& threads, std::shared_ptr<SharedConnection> shared)
      : mailbox_(threads.to_network), shared_(std::move(shared)) {}

  ~ConnectionProxy() override {
    shared_->handlers.reset();
    mailbox_.add_callback([shared = shared_] { shared->connection.reset(); });
  }

  void set_handlers(ConnectionHandlers handlers) override {
    shared_->handlers = std::make_shared<const ConnectionHandlers>(std::move(handlers));
  }
  void set_max_message_size(std::size_t size) override { shared_->max_message_size = size; }
  void send_message(std::string_view bytes) override {
    // The destructor's callback follows this one, and keeps the state alive.
    mailbox_.add_callback([shared = shared_.get(), message = std::string(bytes)] {
      shared->unsent_size = shared->connection->get_unsent_size();
      shared->connection->send_message(message);
    });
  }
  [[nodiscard]] std::size_t get_unsent_size() const override {
    return shared_->unsent_size.exchange(0);
  }
  [[nodiscard]] TimePoint get_last_receive_time() const override {
    return shared_->last_receive_time;
  }
  void enable_notices() override {
    mailbox_.add_callback([shared = shared_] { shared->connection->enable_notices(); });
  }

 private:
  Mailbox& mailbox_;
  std::shared_ptr<SharedConnection> shared_;
};

class ThreadedNetwork::ListenerProxy final : public Listener {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  ListenerProxy(Threads& threads, const std::string& address, AcceptHandler on_accept)
      : threads_(threads), on_accept_(std::make_shared<AcceptHandler>(std::move(on_accept))) {
    const auto accept_connection =
        [&threads, handler = std::weak_ptr(on_accept_)](std::unique_ptr<Connection> connection) {
          const auto shared = std::make_shared<SharedConnection>();
          threads.attach_connection(shared, std::move(connection));
          threads.to_main.add_callback([&threads, handler, shared] {
            auto proxy = std::make_unique<ConnectionProxy>(threads, shared);
            if (const auto callback = handler.lock()) (*callback)(std::move(proxy));
          });
        };
    threads.run_on_network_thread(
        [&] { listener_ = threads.network.listen_on(address, accept_connection); });
  }

  ~ListenerProxy() override {
    threads_.run_on_network_thread([this] { listener_.reset(); });
  }

 private:
  Threads& threads_;
  std::shared_ptr<AcceptHandler> on_accept_;
  std::unique_ptr<Listener> listener_;
};

ThreadedNetwork::ThreadedNetwork(SystemEventLoop& loop, std::filesystem::path tls_directory,
                                 std::string client_address)
    : threads_(
          std::make_unique<Threads>(loop, std::move(tls_directory), std::move(client_address))) {}

ThreadedNetwork::~ThreadedNetwork() { threads_->network_loop.request_stop(); }

std::unique_ptr<Connection> ThreadedNetwork::connect_to(const std::string& address) {
  const auto shared = std::make_shared<SharedConnection>();
  shared->last_receive_time = threads_->network_loop.get_time();
  threads_->to_network.add_callback([&threads = *threads_, shared, address] {
    threads.attach_connection(shared, threads.network.connect_to(address));
  });
  return std::make_unique<ConnectionProxy>(*threads_, shared);
}

std::unique_ptr<Listener> ThreadedNetwork::listen_on(
    const std::string& address, std::function<void(std::unique_ptr<Connection>)> on_accept) {
  return std::make_unique<ListenerProxy>(*threads_, address, std::move(on_accept));
}

}  // namespace holdfast

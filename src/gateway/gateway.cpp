#include "gateway/gateway.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <thread>

#include "gateway/directory_watcher.h"
#include "gateway/gateway_worker.h"
#include "io/cpu_limits.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_acceptor.h"
#include "io/tcp_network.h"
#include "io/termination_signals.h"
#include "node/metrics_format.h"
#include "node/status_server.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxThreadCount = 256;
constexpr Duration kThreadStatusTimeout = std::chrono::milliseconds(250);
constexpr std::size_t kMaxDefaultThreadCount = 4;

void check_options(const GatewayOptions& options) {
  if (!SocketAddress(options.listen_address).is_loopback() &&
      options.application_tls_directory.empty()) {
    throw std::invalid_argument(fmt::format(
        "listen address {} is not a loopback address, so it requires TLS", options.listen_address));
  }
  if (options.thread_count < 1 || options.thread_count > kMaxThreadCount) {
    throw std::invalid_argument(fmt::format("thread count is {}, but must be between 1 and {}",
                                            options.thread_count, kMaxThreadCount));
  }
  if (options.cluster_secret.empty()) throw std::invalid_argument("the cluster secret is empty");
  if (options.etcd.endpoints.empty()) throw std::invalid_argument("there is no etcd endpoint");
}

// Listens from construction on. Destruction shuts the worker down and joins its thread.
class GatewayThread {
 public:
  // `on_stopped` is called on the thread when it has shut down.
  GatewayThread(const GatewayOptions& options, const PairAddresses& pairs,
                std::function<void()> on_stopped)
      : loop_(options.polling_mode),
        network_(loop_, options.tls_directory),
        worker_(loop_, network_, random_, options),
        acceptor_(std::in_place, loop_, options.listen_address, PortSharing::kShared,
                  [this](auto socket) { worker_.serve_socket(std::move(socket)); }),
        thread_([this, pairs, on_stopped = std::move(on_stopped)] {
          worker_.update_pairs(pairs);
          loop_.run_until_stopped();
          on_stopped();
        }) {}

  ~GatewayThread() { request_shutdown(Duration::zero()); }

  void update_pairs(const PairAddresses& pairs) {
    loop_.post_callback([this, pairs] { worker_.update_pairs(pairs); });
  }

  // The result never arrives if the thread has stopped.
  std::future<void> stop_accepting() {
    const auto promise = std::make_shared<std::promise<void>>();
    loop_.post_callback([this, promise] {
      acceptor_.reset();
      promise->set_value();
    });
    return promise->get_future();
  }

  void request_shutdown(Duration drain_timeout) {
    loop_.post_callback([this, drain_timeout] {
      acceptor_.reset();
      worker_.start_shutdown(drain_timeout, [this] { loop_.request_stop(); });
    });
  }

  // The result never arrives if the thread has stopped.
  std::future<WorkerStatus> request_status() {
    const auto promise = std::make_shared<std::promise<WorkerStatus>>();
    loop_.post_callback([this, promise] { promise->set_value(worker_.get_status()); });
    return promise->get_future();
  }

 private:
  SystemEventLoop loop_;
  TcpNetwork network_;
  SystemRandom random_;
  GatewayWorker worker_;
  std::optional<TcpAcceptor> acceptor_;
  std::jthread thread_;
};

// Every listener closes before any session does. Otherwise an application that reconnects at once
// could reach the listener of a slower thread, and get a reset instead of another gateway.
void shut_down_threads(std::deque<GatewayThread>& threads, Duration drain_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  for (GatewayThread& thread : threads) thread.stop_accepting().wait_until(deadline);
  for (GatewayThread& thread : threads) thread.request_shutdown(drain_timeout);
}

nlohmann::json collect_status(std::deque<GatewayThread>& threads) {
  const auto deadline = std::chrono::steady_clock::now() + kThreadStatusTimeout;
  std::vector<std::future<WorkerStatus>> futures;
  futures.reserve(threads.size());
  for (GatewayThread& thread : threads) futures.push_back(thread.request_status());
  std::vector<std::optional<WorkerStatus>> statuses(futures.size());
  for (std::size_t index = 0; index < futures.size(); ++index) {
    if (futures[index].wait_until(deadline) == std::future_status::ready) {
      statuses[index] = futures[index].get();
    }
  }
  return format_gateway_status(statuses);
}

}  // namespace

std::size_t choose_gateway_thread_count() {
  return std::clamp<std::size_t>(get_usable_core_count() / 2, 1, kMaxDefaultThreadCount);
}

void run_gateway(const GatewayOptions& options, const std::function<void()>& on_listening) {
  check_options(options);
  SystemEventLoop signal_loop;
  std::atomic<std::size_t> running_count = options.thread_count;
  std::deque<GatewayThread> threads;
  block_termination_signals();
  std::optional<StatusServer> status_server;
  if (!options.status_address.empty()) {
    status_server.emplace(
        signal_loop, options.status_address,
        load_tls_context(options.tls_directory, TlsPurpose::kAcceptClients),
        StatusHandlers{[&] { return collect_status(threads); }, format_gateway_metrics});
  }
  const TerminationSignals signals(signal_loop, [&](StopMode mode) {
    const Duration timeout = mode == StopMode::kGraceful ? options.drain_timeout : Duration::zero();
    spdlog::info("gateway is shutting down; open transactions have {} ms", timeout.count() / 1000);
    shut_down_threads(threads, timeout);
    if (threads.empty()) signal_loop.request_stop();
  });
  const auto handle_pairs = [&](const PairAddresses& pairs) {
    for (GatewayThread& thread : threads) thread.update_pairs(pairs);
    if (!threads.empty()) return;
    while (threads.size() < options.thread_count) {
      threads.emplace_back(options, pairs, [&] {
        if (--running_count == 0) signal_loop.request_stop();
      });
    }
    spdlog::info("gateway listens on {} with {} threads", options.listen_address,
                 options.thread_count);
    if (on_listening) on_listening();
  };
  const DirectoryWatcher watcher(options, [&](PairAddresses pairs) {
    signal_loop.post_callback([&, pairs = std::move(pairs)] { handle_pairs(pairs); });
  });
  signal_loop.run_until_stopped();
}

}  // namespace holdfast

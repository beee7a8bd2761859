#include "gateway/gateway.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <thread>

#include "coordination/metrics_format.h"
#include "coordination/status_server.h"
#include "gateway/directory_watcher.h"
#include "gateway/gateway_worker.h"
#include "gateway/listening_sockets.h"
#include "io/cpu_limits.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_network.h"
#include "io/termination_signals.h"

namespace holdfast {
namespace {

constexpr Duration kThreadStatusTimeout = std::chrono::milliseconds(250);
// Also the time that a TCP handshake has to reach a listener which is about to close.
constexpr Duration kSuccessorPollInterval = std::chrono::milliseconds(25);
// After SIGTERM, a gateway without sessions listens for this long, while its successor starts.
constexpr Duration kSuccessorStartTimeout = std::chrono::seconds(3);
constexpr Duration kStatusRetryInterval = std::chrono::milliseconds(250);
constexpr Duration kUpgradePollInterval = std::chrono::milliseconds(100);

void check_options(const GatewayOptions& options) {
  if (!SocketAddress(options.listen_address).is_loopback() &&
      options.application_tls_directory.empty()) {
    throw std::invalid_argument(fmt::format(
        "listen address {} is not a loopback address, so it requires TLS", options.listen_address));
  }
  if (options.thread_count < 1 || options.thread_count > kMaxGatewayThreadCount) {
    throw std::invalid_argument(fmt::format("thread count is {}, but must be between 1 and {}",
                                            options.thread_count, kMaxGatewayThreadCount));
  }
  if (options.cluster_secret.get_current().empty())
    throw std::invalid_argument("the cluster secret is empty");
  if (options.etcd.endpoints.empty()) throw std::invalid_argument("there is no etcd endpoint");
}

std::vector<std::unique_ptr<ListenEndpoint>> make_endpoints(const GatewayOptions& options) {
  std::vector<std::unique_ptr<ListenEndpoint>> endpoints;
  endpoints.push_back(make_tcp_endpoint(options.listen_address));
  if (!options.socket_directory.empty()) {
    const std::filesystem::path directory = std::filesystem::absolute(options.socket_directory);
    std::error_code error;  // The endpoint reports it.
    const std::filesystem::path resolved = std::filesystem::weakly_canonical(directory, error);
    endpoints.push_back(make_unix_endpoint(postgres::make_socket_path(
        error ? directory : resolved, SocketAddress(options.listen_address).get_port())));
  }
  return endpoints;
}

// Destruction shuts the worker down and joins its thread. Callbacks run on that thread.
class GatewayThread {
 public:
  GatewayThread(const GatewayOptions& options, BufferBudget& budget, CancelRegistry& cancels,
                std::size_t thread_index, std::function<void()> on_stopped)
      : loop_(options.polling_mode),
        network_(loop_, options.tls_directory),
        worker_(loop_, network_, random_, budget, cancels, options, thread_index),
        thread_([this, on_stopped = std::move(on_stopped)] {
          pthread_setname_np(pthread_self(), "gateway-worker");
          loop_.run_until_stopped();
          on_stopped();
        }) {}

  ~GatewayThread() { request_shutdown(Duration::zero()); }

  void apply_change(const DirectoryChange& change) {
    loop_.post_callback([this, change] {
      worker_.leave_drained_pairs(change.databases);
      for (const std::string& name : change.released_names) worker_.remove_pair(name);
      worker_.update_pairs(change.pairs);
      worker_.add_databases(change.databases);
    });
  }

  void set_directory_time(std::chrono::steady_clock::time_point time) {
    loop_.post_callback([this, time] { worker_.set_directory_time(time); });
  }

  void serve_descriptor(FileDescriptor descriptor) {
    ++posted_descriptor_count_;
    loop_.post_callback([this, shared = std::make_shared<FileDescriptor>(std::move(descriptor))] {
      if (auto socket = adopt_accepted_socket(loop_, std::move(*shared)))
        worker_.serve_socket(std::move(socket));
      --posted_descriptor_count_;
    });
  }

  void adopt_connection(FileDescriptor descriptor, ConnectionImage image) {
    loop_.post_callback(
        [this, shared = std::make_shared<FileDescriptor>(std::move(descriptor)),
         image = std::move(image)] { worker_.adopt_connection(std::move(*shared), image); });
  }

  [[nodiscard]] std::size_t count_application_descriptors() const {
    const std::size_t posted_count = posted_descriptor_count_;
    return posted_count + worker_.get_connection_count();
  }

  void start_journals(BlockPool& pool, std::size_t thread_index, InheritedConnections inherited) {
    journal_context_.emplace(pool, thread_index);
    loop_.post_callback([this, inherited = std::move(inherited)] {
      worker_.start_journals(*journal_context_, inherited);
    });
  }

  void request_release(int handover_channel,
                       const std::function<void(std::vector<FileDescriptor>)>& on_released) {
    loop_.post_callback([=, this] { worker_.start_release(handover_channel, on_released); });
  }

  void request_drain(Duration drain_timeout, const std::function<void()>& on_drained) {
    loop_.post_callback([=, this] { worker_.start_drain(drain_timeout, on_drained); });
  }

  void request_shutdown(Duration drain_timeout) {
    loop_.post_callback([this, drain_timeout] {
      worker_.start_shutdown(drain_timeout, [this] { loop_.request_stop(); });
    });
  }

  void request_shutdown_after_upgrade(Duration drain_timeout) {
    loop_.post_callback([this, drain_timeout] {
      worker_.start_shutdown_after_upgrade(drain_timeout, [this] { loop_.request_stop(); });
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
  std::optional<JournalContext> journal_context_;
  GatewayWorker worker_;
  std::atomic<std::size_t> posted_descriptor_count_ = 0;
  std::jthread thread_;
};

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

// The main thread. It accepts connections, gives them to the other threads in turn, and directs the
// shutdown.
class Gateway {
 public:
  Gateway(const GatewayOptions& options, const GatewayHandlers& handlers)
      : options_(options), handlers_(handlers) {
    if (options.shared_state != nullptr && options.shared_state->client_lineage == 0)
      options.shared_state->client_lineage = SystemRandom().generate_value<std::uint64_t>();
    if (!options.status_address.empty()) start_status_server();
  }

  void run_until_stopped() {
    const DirectoryWatcher watcher(
        options_,
        [this](DirectoryChange change) {
          loop_.post_callback([this, change = std::move(change)] { apply_change(change); });
        },
        [this](std::chrono::steady_clock::time_point time) {
          loop_.post_callback([this, time] {
            for (GatewayThread& thread : threads_) thread.set_directory_time(time);
          });
        });
    loop_.run_until_stopped();
  }

 private:
  enum class State : std::uint8_t {
    kStarting,
    kServing,
    kReleasing,
    kSignalled,
    kDraining,
    kShuttingDown
  };

  // Returns whether the process has a predecessor, whose connections would end if it exited.
  [[nodiscard]] bool is_restart() const { return start_count_ > 1; }

  // A predecessor keeps the status address until it exits.
  void start_status_server() try {
    status_server_.emplace(
        loop_, options_.status_address,
        load_tls_context(options_.tls_directory, TlsPurpose::kAcceptClients),
        StatusHandlers{[this] { return collect_status(threads_); }, format_gateway_metrics});
  } catch (const std::system_error& error) {
    if (!std::exchange(is_status_address_awaited_, true)) {
      if (error.code() != std::errc::address_in_use && !is_restart()) throw;
      spdlog::warn("{}; retrying until the other process has exited", error.what());
    }
    status_timer_.start_after(kStatusRetryInterval);
  }

  void apply_change(const DirectoryChange& change) {
    if (options_.shared_state != nullptr && state_ <= State::kServing)
      keep_directory(*options_.shared_state, change);
    while (state_ == State::kStarting && threads_.size() < options_.thread_count) {
      threads_.emplace_back(options_, budget_, cancels_, threads_.size(), [this] {
        loop_.post_callback([this] {
          if (++stopped_count_ == threads_.size()) loop_.request_stop();
        });
      });
    }
    for (GatewayThread& thread : threads_) thread.apply_change(change);
    limit_connection_count(change.pairs);
    if (state_ != State::kStarting) return;
    if (options_.shared_state != nullptr) resume_connections();
    start_listening();
    if (start_timer_.is_pending()) handle_signal(StopMode::kGraceful);
  }

  void resume_connections() {
    blocks_.emplace(*options_.shared_state, options_.memory_limit / 4);
    InheritedConnections all = recover_connections(*blocks_);
    if (!all.descriptors.empty() || !all.lost_sessions.empty())
      spdlog::info("resuming {} connections; {} are lost", all.descriptors.size(),
                   all.lost_sessions.size());
    std::ranges::move(take_pending_closures(*options_.shared_state),
                      std::back_inserter(all.lost_sessions));
    for (std::size_t thread_index = 0; thread_index < threads_.size(); ++thread_index) {
      InheritedConnections share{.lost_sessions = std::exchange(all.lost_sessions, {})};
      for (std::size_t index = thread_index; index < all.descriptors.size();
           index += threads_.size())
        share.descriptors.push_back(all.descriptors[index]);
      threads_[thread_index].start_journals(*blocks_, thread_index, std::move(share));
    }
    handover_.emplace(loop_, *options_.shared_state,
                      [this](FileDescriptor descriptor, ConnectionImage image) {
                        choose_thread().adopt_connection(std::move(descriptor), std::move(image));
                      });
    upgrade_timer_.start_soon();
  }

  void poll_upgrade() {
    const ReleasePhase phase = options_.shared_state->release_phase;
    if (state_ == State::kReleasing && options_.shared_state->start_count != start_count_) {
      // The supervisor now has a descriptor table of its own.
      released_descriptors_.clear();
      stop_accepting();
      for (GatewayThread& thread : threads_)
        thread.request_shutdown_after_upgrade(options_.drain_timeout);
      return;
    }
    if (state_ == State::kServing && phase == ReleasePhase::kRequested) start_release();
    upgrade_timer_.start_after(kUpgradePollInterval);
  }

  void start_release() {
    state_ = State::kReleasing;
    status_timer_.cancel();
    status_server_.reset();
    released_descriptors_.push_back(listeners_->release_listeners());
    released_descriptors_.back().push_back(handover_->release_channel());
    const int channel = handover_->get_send_descriptor();
    for (GatewayThread& thread : threads_) {
      thread.request_release(channel, [this](std::vector<FileDescriptor> descriptors) {
        loop_.post_callback(
            [this, shared = std::make_shared<std::vector<FileDescriptor>>(std::move(descriptors))] {
              released_descriptors_.push_back(std::move(*shared));
              if (released_descriptors_.size() > threads_.size())
                options_.shared_state->release_phase = ReleasePhase::kReleased;
            });
      });
    }
  }

  // Applications must leave the descriptors with which each thread reconnects to each node.
  void limit_connection_count(const PairRoutes& pairs) {
    constexpr std::size_t kOtherDescriptorCount = 48;  // etcd, listeners and the status endpoint.
    constexpr std::size_t kLoopDescriptorCount = 8;
    std::size_t node_count = 0;
    for (const auto& [name, route] : pairs) node_count += route.addresses.size();
    const auto limit = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX));
    const std::size_t reserved_count =
        kOtherDescriptorCount + threads_.size() * (kLoopDescriptorCount + node_count);
    max_connection_count_ = limit - std::min(reserved_count, limit - limit / 8);
  }

  [[nodiscard]] bool can_accept_connection() const {
    std::size_t count = 0;
    for (const GatewayThread& thread : threads_) count += thread.count_application_descriptors();
    return count < max_connection_count_;
  }

  GatewayThread& choose_thread() { return threads_[accepted_count_++ % threads_.size()]; }

  void start_listening() {
    listeners_.emplace(
        loop_, make_endpoints(options_),
        [this](FileDescriptor descriptor) {
          choose_thread().serve_descriptor(std::move(descriptor));
        },
        [this] { return can_accept_connection(); }, options_.shared_state);
    state_ = State::kServing;
    spdlog::info("gateway listens on {} with {} threads", options_.listen_address,
                 options_.thread_count);
    try {
      if (handlers_.on_listening) handlers_.on_listening();
    } catch (const std::exception& error) {
      if (!is_restart()) throw;
      spdlog::error("{}", error.what());
    }
  }

  void handle_signal(StopMode mode) {
    start_timer_.cancel();
    // The drain follows the release, and the resumption of the inherited connections.
    if (mode == StopMode::kGraceful && state_ == State::kReleasing) return;
    if (mode == StopMode::kGraceful && state_ == State::kStarting && is_restart())
      return start_timer_.start_after(options_.drain_timeout);
    const Duration timeout =
        mode == StopMode::kGraceful ? options_.drain_timeout : Duration::zero();
    spdlog::info("gateway is shutting down; open transactions have {} ms", timeout.count() / 1000);
    if (mode != StopMode::kGraceful || state_ != State::kServing) {
      start_shutdown(timeout);
      return;
    }
    state_ = State::kSignalled;
    successor_deadline_ = loop_.get_time() + std::min(kSuccessorStartTimeout, timeout);
    if (handlers_.on_draining) handlers_.on_draining();
    poll_successors();
  }

  // Sessions are closed only after a running successor has taken over, so that their applications
  // reconnect to it without a delay.
  void poll_successors() {
    const bool is_yielding = listeners_->yield_to_successors();
    const bool is_awaiting_successor =
        is_yielding || (loop_.get_time() < successor_deadline_ && !listeners_->are_all_stored());
    if (listeners_->is_empty() || (!is_awaiting_successor && drained_count_ == threads_.size())) {
      start_shutdown(options_.drain_timeout);
      return;
    }
    successor_timer_.start_after(kSuccessorPollInterval);
    if (is_yielding || state_ != State::kSignalled) return;
    state_ = State::kDraining;
    for (GatewayThread& thread : threads_) {
      thread.request_drain(options_.drain_timeout,
                           [this] { loop_.post_callback([this] { ++drained_count_; }); });
    }
  }

  void stop_accepting() {
    state_ = State::kShuttingDown;
    successor_timer_.cancel();
    if (listeners_) listeners_->close_listeners();
  }

  void start_shutdown(Duration drain_timeout) {
    stop_accepting();
    for (GatewayThread& thread : threads_) thread.request_shutdown(drain_timeout);
    if (threads_.empty()) loop_.request_stop();
  }

  const GatewayOptions& options_;
  const GatewayHandlers& handlers_;
  State state_ = State::kStarting;
  bool is_status_address_awaited_ = false;
  std::size_t accepted_count_ = 0;
  std::size_t max_connection_count_ = 0;
  // Numbers of threads.
  std::size_t drained_count_ = 0;
  std::size_t stopped_count_ = 0;
  TimePoint successor_deadline_;
  SystemEventLoop loop_;
  TerminationSignals signals_{loop_, [this](StopMode mode) { handle_signal(mode); }};
  Timer successor_timer_{loop_, [this] { poll_successors(); }};
  // Pending while a SIGTERM waits for the start.
  Timer start_timer_{loop_, [this] { start_shutdown(Duration::zero()); }};
  Timer status_timer_{loop_, [this] { start_status_server(); }};
  Timer upgrade_timer_{loop_, [this] { poll_upgrade(); }};
  std::uint64_t start_count_ =
      options_.shared_state != nullptr ? options_.shared_state->start_count.load() : 0;
  // Of the listeners, and of each thread that has finished its release.
  std::vector<std::vector<FileDescriptor>> released_descriptors_;
  std::optional<BlockPool> blocks_;
  CancelRegistry cancels_;
  BufferBudget budget_{options_.memory_limit};
  std::deque<GatewayThread> threads_;
  std::optional<ListeningSockets> listeners_;
  std::optional<HandoverReceiver> handover_;
  std::optional<StatusServer> status_server_;
};

}  // namespace

std::size_t choose_gateway_thread_count() {
  // One thread serves about 50,000 statements/s, and has its own connections to every node.
  const std::size_t core_count = get_usable_core_count();
  return core_count < 12 ? std::clamp<std::size_t>(core_count / 2, 1, 4)
                         : std::min<std::size_t>(core_count / 3, 10);
}

void check_gateway_start(const GatewayOptions& options) {
  check_options(options);
  for (const auto& endpoint : make_endpoints(options)) endpoint->check_availability();
}

void run_gateway(const GatewayOptions& options, const GatewayHandlers& handlers) {
  check_options(options);
  Gateway(options, handlers).run_until_stopped();
}

}  // namespace holdfast

#include "gateway/application_connection.h"

#include <spdlog/spdlog.h>

#include <string>
#include <utility>

#include "protocol/postgres_messages.h"
#include "protocol/session_messages.h"

namespace holdfast {
namespace {

constexpr Duration kFinalOutputTimeout = std::chrono::seconds(60);
constexpr Duration kInputSilenceTimeout = std::chrono::milliseconds(250);
// To an application, a connection that ends before its first statements is a refused one.
constexpr Duration kMinConnectionLifetime = std::chrono::seconds(1);
// TCP_USER_TIMEOUT would also close the connection of an application that merely does not read.
constexpr Duration kVanishedHostTimeout = std::chrono::seconds(60);
constexpr Duration kOutputCheckInterval = std::chrono::seconds(5);

// Delivers the last output of a socket, and discards its input. An application that is writing an
// oversized message reads the error only afterwards, so the socket stays open while input arrives.
class ClosingConnection final : public ApplicationConnection {
 public:
  ClosingConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket, bool is_input_expected)
      : ApplicationConnection(owner, std::move(socket), PollPriority::kBackground),
        is_input_expected_(is_input_expected) {
    set_reading_paused(false);
    start_timeout(kFinalOutputTimeout);
  }

  [[nodiscard]] bool is_closing() const override { return true; }

 private:
  void process_input(std::string_view& input) override {
    input = {};
    if (get_unsent_size() > 0) return;
    if (is_input_expected_ && get_owner().get_loop().get_time() < deadline_) {
      start_timeout(kInputSilenceTimeout);
    } else {
      finish_phase();
    }
  }

  bool is_input_expected_;
  TimePoint deadline_ = get_owner().get_loop().get_time() + kFinalOutputTimeout;
};

}  // namespace

SqlError make_shutdown_error() {
  return {sqlstate::kAdminShutdown, "terminating connection because the gateway is shutting down"};
}

ApplicationConnection::ApplicationConnection(ConnectionSet& owner,
                                             std::unique_ptr<TcpSocket> socket,
                                             PollPriority priority)
    : owner_(owner),
      socket_(std::move(socket)),
      start_time_(owner.get_loop().get_time()),
      precedes_drain_(owner.get_drain_scope() == DrainScope::kNone) {
  socket_->set_priority(priority);
  socket_->set_handlers({
      .on_data =
          [this](std::string_view bytes) {
            grouping_.update_group(*socket_);
            process_events(bytes);
          },
      .on_closed =
          [this](CloseReason) {
            socket_.reset();
            if (!outlives_socket(input_.get_bytes())) finish_phase();
            process_events();
          },
      .on_closing = [this] { prepare_closure(input_.get_bytes()); },
      .on_drained = [this] { process_events(); },
      // Closing a TLS socket takes about 50 microseconds, and thousands may close at once.
      .can_defer_closure = [this] { return is_idle(); },
      .reads_until_closure = true,
  });
}

void ApplicationConnection::process_events(std::string_view bytes) {
  bool is_input_rejected = account_ && account_->is_evicted();
  if (is_input_rejected) handle_eviction();
  if (!is_finished_) {
    record_input(bytes);
    input_.borrow_bytes(bytes);
    try {
      process_input(input_.get_bytes());
    } catch (const SqlException& exception) {
      fail_connection(exception.get_error());
      is_input_rejected = true;
    }
    if (!is_finished_ && input_.get_bytes().empty() && is_drained()) {
      fail_connection(make_shutdown_error());
    }
  }
  if (!is_finished_) {
    input_.retain_bytes();
    update_account();
    return;
  }
  if (get_unsent_size() > 0) {
    owner_.add_connection<ClosingConnection>(release_socket(), is_input_rejected).update_account();
  }
  owner_.destroy_connection(*this);
}

bool ApplicationConnection::awaits_handover() const {
  return owner_.get_handover_channel() && socket_ && socket_->get_tls_stream() == nullptr &&
         supports_handover();
}

bool ApplicationConnection::is_drained() const {
  const DrainScope needed_scope =
      precedes_drain_ ? DrainScope::kEarlierConnections : DrainScope::kAllConnections;
  if (owner_.get_drain_scope() < needed_scope || !is_idle() || awaits_handover()) return false;
  return (precedes_drain_ && has_been_used()) ||
         owner_.get_loop().get_time() - start_time_ >= kMinConnectionLifetime;
}

BufferAccount& ApplicationConnection::open_account() {
  if (!account_) {
    account_ = std::make_unique<BufferAccount>(owner_.get_budget(), owner_.get_loop(),
                                               [this] { process_events(); });
  }
  return *account_;
}

void ApplicationConnection::update_account() {
  const std::size_t input_size = input_.get_retained_size() + find_request_size().value_or(0);
  // A counted state makes its connection the oldest holder, so that of a usual one is left out.
  constexpr std::size_t kMaxFreeStateSize = std::size_t{1} << 20;
  const std::size_t state_size = get_state_size();
  const std::size_t size = input_size + (socket_ ? socket_->get_retained_size() : 0) +
                           (state_size > kMaxFreeStateSize ? state_size : 0);
  if (size <= BufferAccount::kSmallSize && input_size <= BufferAccount::kFreeInputSize &&
      announced_size_ == 0) {
    account_.reset();
    return;
  }
  open_account().set_held_size(size);
  // The read that completes the request may also return later input.
  if (announced_size_ > 0 && !account_->is_waiting() && !find_request_size()) {
    input_.reserve_size(announced_size_ + 2 * kChunkSize);
  }
}

bool ApplicationConnection::admit_request(std::size_t size) {
  announced_size_ = size;
  open_account().request_admission(size);
  return !account_->is_waiting();
}

void ApplicationConnection::finish_admitted_request() {
  if (std::exchange(announced_size_, 0) > 0) account_->finish_request();
}

void ApplicationConnection::handle_eviction() {
  const std::string message = fmt::format(
      "terminating connection because the gateway's buffers exceed memory_limit ({} bytes)",
      owner_.get_budget().get_limit());
  spdlog::warn("{}", message);
  // An error cannot overtake the output that has to be freed.
  if (get_unsent_size() > BufferAccount::kSmallSize) release_socket();
  fail_connection(
      {find_request_size() ? sqlstate::kTransactionResolutionUnknown : sqlstate::kOutOfMemory,
       message});
}

void ApplicationConnection::fail_connection(const SqlError& error) {
  record_failure(error);
  std::string output;
  postgres::append_error(output, error, postgres::Severity::kFatal);
  send_bytes(output);
  finish_phase();
}

void ApplicationConnection::send_bytes(std::string_view bytes) {
  if (!socket_) return;
  socket_->send_bytes(bytes);
  owner_.watch_output(*this);
}

void ApplicationConnection::send_large_bytes(std::string bytes) {
  if (!socket_) return;
  socket_->send_large_bytes(std::move(bytes));
  owner_.watch_output(*this);
}

std::size_t ApplicationConnection::get_unsent_size() const {
  return socket_ ? socket_->get_unsent_size() : 0;
}

void ApplicationConnection::set_reading_paused(bool is_paused) {
  if (!socket_) return;
  if (is_paused) {
    socket_->pause_reading();
  } else {
    socket_->resume_reading();
  }
}

std::unique_ptr<TcpSocket> ApplicationConnection::release_socket() {
  finish_phase();
  if (socket_) socket_->set_recorder(nullptr);
  return std::move(socket_);
}

void ApplicationConnection::start_timeout(Duration timeout) {
  timeout_timer_ = std::make_unique<Timer>(owner_.get_loop(), [this] {
    release_socket();
    process_events();
  });
  timeout_timer_->start_after(timeout);
}

void ConnectionSet::destroy_connection(ApplicationConnection& connection) {
  connections_.erase_and_dispose(connections_.iterator_to(connection),
                                 std::default_delete<ApplicationConnection>());
  connection_count_ = connections_.size();
}

void ConnectionSet::watch_output(ApplicationConnection& connection) {
  if (connection.output_hook_.is_linked()) return;
  connection.output_check_time_ = loop_.get_time() + kOutputCheckInterval;
  watched_connections_.push_back(connection);
  if (!output_timer_.is_pending()) output_timer_.start_at(connection.output_check_time_);
}

void ConnectionSet::check_outputs() {
  constexpr int kMaxCheckCount = 256;
  const TimePoint now = loop_.get_time();
  for (int count = 0; count < kMaxCheckCount && !watched_connections_.empty() &&
                      watched_connections_.front().output_check_time_ <= now;
       ++count) {
    ApplicationConnection& connection = watched_connections_.front();
    watched_connections_.pop_front();
    if (!connection.socket_) continue;
    const std::optional<Duration> unanswered_time = connection.socket_->measure_unanswered_time();
    if (unanswered_time >= kVanishedHostTimeout) {
      connection.release_socket();
      connection.process_events();
    } else if (unanswered_time || connection.get_unsent_size() > 0) {
      watch_output(connection);
    }
  }
  if (watched_connections_.empty()) return;
  output_timer_.start_at(std::max(watched_connections_.front().output_check_time_,
                                  now + std::chrono::milliseconds(5)));
}

void ConnectionSet::drain_connections(DrainScope scope) {
  drain_scope_ = scope;
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    ApplicationConnection& connection = *entry++;
    if (connection.is_drained() || connection.awaits_handover()) connection.process_events();
  }
}

bool ConnectionSet::has_logins() const {
  return std::any_of(connections_.begin(), connections_.end(),
                     std::mem_fn(&ApplicationConnection::is_logging_in));
}

std::vector<FileDescriptor> ConnectionSet::release_connections() {
  journal_context_ = nullptr;
  std::vector<FileDescriptor> descriptors;
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    ApplicationConnection& connection = *entry++;
    if (FileDescriptor descriptor = connection.release_to_successor(); descriptor.is_valid()) {
      descriptors.push_back(std::move(descriptor));
      destroy_connection(connection);
    }
  }
  return descriptors;
}

void ConnectionSet::fail_connections_if(
    const SqlError& error, absl::FunctionRef<bool(const ApplicationConnection&)> should_fail) {
  // A failure removes the connection, and may add a closing one at the end.
  auto entry = connections_.begin();
  for (std::size_t count = connections_.size(); count > 0; --count) {
    ApplicationConnection& connection = *entry++;
    if (!should_fail(connection)) continue;
    connection.fail_connection(error);
    connection.process_events();
  }
}

}  // namespace holdfast

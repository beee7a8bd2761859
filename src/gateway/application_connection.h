#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <string_view>

#include "common/event_loop.h"
#include "common/sql_error.h"
#include "gateway/buffer_budget.h"
#include "gateway/reply_grouping.h"
#include "io/input_buffer.h"
#include "io/tcp_socket.h"

namespace holdfast {

class ConnectionSet;
class PairClient;
struct JournalContext;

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

  [[nodiscard]] virtual bool uses_client(const PairClient& /*client*/) const { return false; }
  [[nodiscard]] virtual bool is_logging_in() const { return false; }
  // Returns whether the application has already had its last message.
  [[nodiscard]] virtual bool is_closing() const { return false; }
  // Ends the phase and returns the socket's descriptor, if the next serving process can continue
  // it.
  virtual FileDescriptor release_to_successor() { return {}; }
  // Returns whether the connection has missed the release, and is to follow the released ones.
  [[nodiscard]] bool awaits_handover() const;
  // Returns whether the phase began before the gateway started to drain.
  [[nodiscard]] bool precedes_drain() const { return precedes_drain_; }
  // Returns whether the drain may end the connection now.
  [[nodiscard]] bool is_drained() const;

 protected:
  ApplicationConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket,
                        PollPriority priority);

  // Called before each process_input(), with the bytes that it gets for the first time.
  virtual void record_input(std::string_view /*bytes*/) {}
  // A SqlException fails the connection.
  virtual void process_input(std::string_view& input) = 0;
  // Called for the error of fail_connection().
  virtual void record_failure(const SqlError& /*error*/) {}
  // Called before outlives_socket(), while the socket still has its descriptor.
  virtual void prepare_closure(std::string_view /*input*/) {}
  // Returns whether the phase continues, although the application has closed the socket.
  virtual bool outlives_socket(std::string_view /*input*/) { return false; }
  // Returns whether ending the connection now would interrupt no login, request or transaction.
  [[nodiscard]] virtual bool is_idle() const { return false; }
  // Returns whether this phase or the next passes the socket on; see connection_handover.h.
  [[nodiscard]] virtual bool supports_handover() const { return false; }
  // Returns whether the application has had a reply since its login.
  [[nodiscard]] virtual bool has_been_used() const { return false; }
  // Returns the size of the unanswered request, or nothing if there is none.
  [[nodiscard]] virtual std::optional<std::size_t> find_request_size() const {
    return std::nullopt;
  }
  // Of the settings and statements that the gateway keeps for a distributed database.
  [[nodiscard]] virtual std::size_t get_state_size() const { return 0; }

  // Returns whether the input may grow to a request of `size` bytes. If not, an event follows.
  [[nodiscard]] bool admit_request(std::size_t size);
  void finish_admitted_request();

  [[nodiscard]] std::size_t get_input_size() { return input_.get_bytes().size(); }
  void restore_input(std::string_view bytes) {
    input_.borrow_bytes(bytes);
    input_.retain_bytes();
  }
  // See InputBuffer::take_bytes().
  [[nodiscard]] std::string take_input(std::string_view bytes) { return input_.take_bytes(bytes); }

  // These four are valid also without a socket.
  void send_bytes(std::string_view bytes);
  void send_large_bytes(std::string bytes);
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
  friend class ConnectionSet;

  BufferAccount& open_account();
  void update_account();
  void handle_eviction();

  ConnectionSet& owner_;
  std::unique_ptr<TcpSocket> socket_;
  ReplyGrouping grouping_{*socket_};
  InputBuffer input_;
  std::unique_ptr<Timer> timeout_timer_;
  std::unique_ptr<BufferAccount> account_;  // Only while the buffers are large.
  std::size_t announced_size_ = 0;          // Of the request that admit_request() was called for.
  TimePoint start_time_;
  // Linked from a write until the application has acknowledged it.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      output_hook_;
  TimePoint output_check_time_;
  bool precedes_drain_;
  bool is_finished_ = false;
};

// Which connections end with 57P01 as soon as they are idle.
enum class DrainScope : std::uint8_t { kNone, kEarlierConnections, kAllConnections };

SqlError make_shutdown_error();

// Owns the connections of one thread.
class ConnectionSet {
 public:
  ConnectionSet(SystemEventLoop& loop, BufferBudget& budget) : loop_(loop), budget_(budget) {}
  ConnectionSet(const ConnectionSet&) = delete;
  ConnectionSet& operator=(const ConnectionSet&) = delete;
  ~ConnectionSet() { connections_.clear_and_dispose(std::default_delete<ApplicationConnection>()); }

  template <typename Phase, typename... Arguments>
  Phase& add_connection(std::unique_ptr<TcpSocket> socket, Arguments&&... arguments) {
    auto* connection = new Phase(*this, std::move(socket), std::forward<Arguments>(arguments)...);
    if (connection->socket_)
      connection->socket_->set_owner_memory(std::as_bytes(std::span(connection, 1)));
    connections_.push_back(*connection);
    connection_count_ = connections_.size();
    return *connection;
  }
  void destroy_connection(ApplicationConnection& connection);
  void fail_connections_if(const SqlError& error,
                           absl::FunctionRef<bool(const ApplicationConnection&)> should_fail);
  // Call periodically, because a new connection is spared for a while.
  void drain_connections(DrainScope scope);

  [[nodiscard]] bool has_logins() const;
  // Calls ApplicationConnection::release_to_successor() for each, and starts no further journal.
  std::vector<FileDescriptor> release_connections();
  // The first argument of send_connection(), from the release on and while there is a successor.
  [[nodiscard]] std::optional<int> get_handover_channel() const { return handover_channel_; }
  void set_handover_channel(std::optional<int> channel) { handover_channel_ = channel; }
  // Null if sessions do not outlive the process.
  [[nodiscard]] JournalContext* get_journal_context() const { return journal_context_; }
  void set_journal_context(JournalContext& context) { journal_context_ = &context; }
  // Closes `connection` if its host stops acknowledging the output.
  void watch_output(ApplicationConnection& connection);

  // Thread-safe.
  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_; }
  [[nodiscard]] bool has_earlier_connections() const {
    return !connections_.empty() && connections_.front().precedes_drain();
  }
  [[nodiscard]] SystemEventLoop& get_loop() const { return loop_; }
  [[nodiscard]] BufferBudget& get_budget() const { return budget_; }
  [[nodiscard]] DrainScope get_drain_scope() const { return drain_scope_; }

 private:
  void check_outputs();

  SystemEventLoop& loop_;
  BufferBudget& budget_;
  JournalContext* journal_context_ = nullptr;
  std::optional<int> handover_channel_;
  DrainScope drain_scope_ = DrainScope::kNone;
  // Oldest first.
  boost::intrusive::list<ApplicationConnection> connections_;
  std::atomic<std::size_t> connection_count_ = 0;
  // In the order of their `output_check_time_`.
  boost::intrusive::list<ApplicationConnection,
                         boost::intrusive::member_hook<
                             ApplicationConnection, decltype(ApplicationConnection::output_hook_),
                             &ApplicationConnection::output_hook_>,
                         boost::intrusive::constant_time_size<false>>
      watched_connections_;
  Timer output_timer_{loop_, [this] { check_outputs(); }};
};

}  // namespace holdfast

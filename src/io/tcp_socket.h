#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/network.h"
#include "io/remote_endpoint.h"
#include "io/send_thread.h"
#include "io/socket_address.h"
#include "io/socket_recorder.h"
#include "io/system_event_loop.h"
#include "io/tls_stream.h"

namespace holdfast {

// Handlers run on the event loop, never inside a call to the socket, and may destroy it.
struct SocketHandlers {
  // `bytes` is in a buffer that all sockets of the thread share, and is valid only during the call.
  std::function<void(std::string_view bytes)> on_data;
  // Called at most once. No handler follows.
  std::function<void(CloseReason reason)> on_closed;
  // Optional. Precedes on_closed, and may take the socket's descriptor and recorder. It must not
  // destroy the socket.
  std::function<void()> on_closing;
  // Optional. Called whenever a write reduces get_unsent_size() to 0.
  std::function<void()> on_drained;
  // Optional. Returns whether the remaining input and the closure of a socket that the peer has
  // closed may wait at PollPriority::kBackground.
  std::function<bool()> can_defer_closure;
  // Whether input that precedes the peer's closure is delivered even while reading is paused.
  bool reads_until_closure = false;
};

// A byte stream: TCP with TCP_NODELAY, or a Unix socket. A request and its reply cost one recv and
// one send, and an idle socket holds no buffer. Destruction closes the socket after a best-effort
// write of the unsent bytes, and no handler runs afterwards.
class TcpSocket final : private PolledDescriptor {
 public:
  // Adopts a connected, non-blocking socket.
  TcpSocket(SystemEventLoop& loop, FileDescriptor descriptor);
  // Starts to connect; a failure is reported through on_closed. An `address` that starts with a
  // slash is the path of a Unix socket. `source_host` is a numeric IPv4 address of this machine, or
  // empty to let the operating system choose.
  TcpSocket(SystemEventLoop& loop, const std::string& address, const std::string& source_host = {});
  ~TcpSocket() override;

  // Must be called before control returns to the event loop. A handler may call it again.
  void set_handlers(SocketHandlers handlers);

  // Queues `bytes`, also while connecting. Consecutive calls share one write. Has no effect once
  // the socket has failed.
  void send_bytes(std::string_view bytes);
  // The same, but one loop iteration copies and encrypts only a part of `bytes`.
  void send_large_bytes(std::string bytes);
  // Returns the bytes queued and not yet accepted by the operating system.
  [[nodiscard]] std::size_t get_unsent_size() const {
    return get_output_size() + (tls_ ? tls_->get_queued_size() : 0) + deferred_size_;
  }
  // Includes the sent bytes of a large output that are not yet freed.
  [[nodiscard]] std::size_t get_retained_size() const {
    return get_unsent_size() + deferred_offset_ + sent_size_;
  }
  // Returns for how long the peer has answered none of several retransmissions or window probes:
  // zero if it merely reads slowly. Returns nothing if it has acknowledged all output. One system
  // call.
  [[nodiscard]] std::optional<Duration> measure_unanswered_time() const;

  // Encrypts everything from here on; bytes that are already queued stay plaintext. `input` is what
  // on_data has already delivered of the peer's handshake. A failure is logged, and reported
  // through on_closed as kFailed.
  void start_tls(const TlsContext& context, std::string_view input = {});
  [[nodiscard]] bool is_unix_socket() const;
  [[nodiscard]] std::optional<RemoteEndpoint> find_peer_endpoint() const {
    return find_remote_endpoint(get_descriptor());
  }
  // Returns null on a plaintext socket.
  [[nodiscard]] const TlsStream* get_tls_stream() const { return tls_.get(); }

  // While reading is paused, on_data is not called. If the peer closes the connection meanwhile,
  // on_closed is called and the unread input is discarded, unless the handlers ask for it. A change
  // costs one system call.
  void pause_reading();
  void resume_reading();

  using PolledDescriptor::get_descriptor;
  using PolledDescriptor::set_flush_group;
  using PolledDescriptor::set_priority;
  // `memory` is prefetched before the handlers run.
  void set_owner_memory(std::span<const std::byte> memory) { owner_memory_ = memory; }
  // Passes the socket to another thread, which calls join_loop() before it uses it. Only
  // set_handlers() may be called in between.
  void leave_loop();
  void join_loop(SystemEventLoop& loop);
  // Unless the socket is encrypted, `recorder` makes its reads and writes. It may be null.
  void set_recorder(std::unique_ptr<SocketRecorder> recorder) { recorder_ = std::move(recorder); }
  [[nodiscard]] SocketRecorder* get_recorder() const { return recorder_.get(); }
  std::unique_ptr<SocketRecorder> release_recorder() { return std::move(recorder_); }
  // Precondition: the socket is not encrypted, and has less than 1 MiB of them.
  [[nodiscard]] std::string_view get_unsent_bytes() const {
    return std::string_view(output_).substr(sent_size_);
  }
  // Afterwards the socket neither writes nor closes the descriptor.
  using PolledDescriptor::release_descriptor;

  // Lets `thread`, which must outlive the socket, make its writes.
  // Precondition: there is no on_drained handler.
  void set_send_thread(SendThread& thread) { send_thread_ = &thread; }

 private:
  void handle_events(std::uint32_t events) override;
  void flush_output() override;
  void prefetch_state() const override;

  void adopt_descriptor(FileDescriptor descriptor);
  void start_connecting(const SocketAddress& address, const std::string& source_host);
  void finish_connecting();
  [[nodiscard]] bool is_recorded() const { return recorder_ && !tls_; }
  std::optional<std::string_view> receive_bytes();
  void read_input();
  std::string_view decrypt_input(std::string_view ciphertext);
  void start_handshake_step(std::string_view ciphertext);
  void finish_handshake_step();
  void handle_tls_progress();
  void queue_bytes(std::string_view bytes);
  void queue_deferred_fragment();
  void append_output(std::string_view bytes);
  [[nodiscard]] std::size_t get_output_size() const {
    return delegated_output_.size() + output_.size() - sent_size_ + later_output_size_;
  }
  void write_output();
  void record_write(std::size_t size);
  // Returns whether the send thread has a write of this socket, and should finish it soon.
  [[nodiscard]] bool is_delegated_write_prompt() const;
  bool try_delegate_write();
  // Precedes every other write.
  void finish_delegated_write();
  void release_output();
  void update_polled_events();
  void report_closure(CloseReason reason);

  // Shared with a running call, so that a handler outlives the socket that it destroys.
  std::shared_ptr<const SocketHandlers> handlers_;
  std::string output_;
  std::size_t sent_size_ = 0;  // The prefix of output_ that was written.
  // What follows a large output_, which appending would copy.
  std::list<std::string> later_outputs_;
  std::size_t later_output_size_ = 0;
  // Plaintext that follows all other output.
  std::list<std::string> deferred_outputs_;
  std::size_t deferred_offset_ = 0;  // In the first.
  std::size_t deferred_size_ = 0;
  std::optional<CloseReason> pending_closure_;  // Reported by the next flush.
  std::shared_ptr<TlsStream> tls_;
  std::shared_ptr<HandshakeQueue::Step> handshake_step_;  // The socket is not polled meanwhile.
  std::span<const std::byte> owner_memory_;
  std::unique_ptr<SocketRecorder> recorder_;
  SendThread* send_thread_ = nullptr;
  SendThread::Slot* delegated_write_ = nullptr;
  std::string delegated_output_;  // The bytes of `delegated_write_`, which precede `output_`.
  bool is_connecting_ = false;
  bool has_seen_hangup_ = false;
  bool is_reading_paused_ = false;
  bool has_postponed_input_ = false;
  bool is_send_buffer_full_ = false;
};

}  // namespace holdfast

#include "io/tcp_socket.h"

#include <arpa/inet.h>
#include <linux/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <vector>

#include "common/large_strings.h"
#include "common/prefetch.h"

namespace holdfast {
namespace {

constexpr std::size_t kReadBufferSize = std::size_t{256} << 10;
constexpr std::size_t kLargeOutputSize = std::size_t{1} << 20;
constexpr std::size_t kMaxSpareBufferCount = 64;
constexpr std::size_t kMaxSpareBufferSize = std::size_t{1} << 20;

// The buffers that the sockets of one thread share.
struct SharedBuffers {
  std::vector<char> input = std::vector<char>(kReadBufferSize);
  std::vector<std::string> spare_outputs;
};

SharedBuffers& get_shared_buffers() {
  thread_local SharedBuffers buffers;
  return buffers;
}

void recycle_buffer(std::string buffer) {
  buffer.clear();
  auto& spare_outputs = get_shared_buffers().spare_outputs;
  if (spare_outputs.size() < kMaxSpareBufferCount && buffer.capacity() <= kMaxSpareBufferSize) {
    spare_outputs.push_back(std::move(buffer));
  }
}

CloseReason get_close_reason(int error_number) {
  if (error_number == ECONNREFUSED) return CloseReason::kRefused;
  if (error_number == ECONNRESET || error_number == EPIPE) return CloseReason::kClosed;
  return CloseReason::kFailed;
}

void bind_source_host(const FileDescriptor& descriptor, const std::string& host) {
  sockaddr_in address{.sin_family = AF_INET};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) {
    throw std::invalid_argument("source_host \"" + host + "\" is not a numeric IPv4 address");
  }
  // connect() then chooses the port, which has to be unique only for its destination.
  const int enabled = 1;
  setsockopt(descriptor.get_value(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled,
             sizeof(enabled));
  if (bind(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
      0) {
    throw_system_error("cannot bind to " + host);
  }
}

}  // namespace

TcpSocket::TcpSocket(SystemEventLoop& loop, FileDescriptor descriptor) : PolledDescriptor(loop) {
  adopt_descriptor(std::move(descriptor));
}

TcpSocket::TcpSocket(SystemEventLoop& loop, const std::string& address,
                     const std::string& source_host)
    : PolledDescriptor(loop) {
  try {
    start_connecting(
        address.starts_with('/') ? SocketAddress::from_path(address) : SocketAddress(address),
        source_host);
  } catch (const std::system_error& error) {
    pending_closure_ = get_close_reason(error.code().value());
  } catch (const std::invalid_argument& error) {
    spdlog::error("cannot connect: {}", error.what());
    pending_closure_ = CloseReason::kFailed;
  }
  if (pending_closure_) request_flush();
}

TcpSocket::~TcpSocket() {
  recorder_.reset();
  finish_delegated_write();
  if (tls_ && is_open()) tls_->close_stream();
  for (std::size_t count = later_outputs_.size() + 1; count > 0; --count) {
    if (is_open() && get_output_size() > 0) write_output();
  }
}

void TcpSocket::set_handlers(SocketHandlers handlers) {
  handlers_ = std::make_shared<const SocketHandlers>(std::move(handlers));
}

void TcpSocket::send_bytes(std::string_view bytes) {
  if (!is_open() || bytes.empty()) return;
  if (deferred_size_ > 0) return send_large_bytes(std::string(bytes));
  if (is_recorded()) recorder_->record_output(bytes);

  if (get_unsent_size() == 0 && !is_connecting_) request_flush();
  queue_bytes(bytes);
}

void TcpSocket::send_large_bytes(std::string bytes) {
  if (!is_open() || bytes.empty()) return;
  if (!is_connecting_) request_flush();
  if (is_recorded()) recorder_->record_output(bytes);
  deferred_size_ += bytes.size();
  deferred_outputs_.push_back(std::move(bytes));
}

void TcpSocket::queue_deferred_fragment() {
  const std::string_view bytes = deferred_outputs_.front();
  const std::string_view fragment = bytes.substr(deferred_offset_, kFragmentSize);
  queue_bytes(fragment);
  deferred_size_ -= fragment.size();
  deferred_offset_ += fragment.size();
  if (deferred_offset_ < bytes.size()) return;
  deferred_outputs_.pop_front();
  deferred_offset_ = 0;
}

void TcpSocket::queue_bytes(std::string_view bytes) {
  if (!tls_) {
    append_output(bytes);
    return;
  }
  tls_->queue_plaintext(bytes);
}

bool TcpSocket::is_unix_socket() const {
  int domain = 0;
  socklen_t size = sizeof(domain);
  return getsockopt(get_descriptor(), SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 &&
         domain == AF_UNIX;
}

std::optional<Duration> TcpSocket::measure_unanswered_time() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0)) {
    return std::nullopt;
  }
  // The answer to the latest one may be in transit.
  const bool is_unanswered = info.tcpi_retransmits > 2 || info.tcpi_probes > 1;
  return std::chrono::milliseconds(is_unanswered ? info.tcpi_last_ack_recv : 0);
}

void TcpSocket::start_tls(const TlsContext& context, std::string_view input) {
  if (!is_open()) return;
  tls_ = std::make_shared<TlsStream>(context, [this](auto bytes) { append_output(bytes); });
  // Deferred while connecting, so that a refused attempt costs no key generation.
  if (!is_connecting_ && (!context.is_server() || !input.empty())) start_handshake_step(input);
}

std::string_view TcpSocket::decrypt_input(std::string_view ciphertext) {
  if (tls_->get_state() == TlsStream::State::kHandshake) {
    start_handshake_step(ciphertext);
    return {};
  }
  const std::string_view plaintext = tls_->decrypt_input(ciphertext);
  handle_tls_progress();
  return plaintext;
}

void TcpSocket::start_handshake_step(std::string_view ciphertext) {
  detach_from_loop();
  handshake_step_ = std::make_shared<HandshakeQueue::Step>(HandshakeQueue::Step{
      tls_, std::string(ciphertext), [this] { finish_handshake_step(); },
      tls_->awaits_client_hello() && tls_->get_purpose() != TlsPurpose::kAcceptPeers});
  get_loop().get_handshakes().queue_step(handshake_step_);
}

void TcpSocket::finish_handshake_step() {
  handshake_step_.reset();
  attach_to_loop(get_loop());
  const std::string ciphertext = tls_->finish_handshake_step();
  if (ciphertext.empty()) return handle_tls_progress();
  if (const std::string_view bytes = decrypt_input(ciphertext); !bytes.empty())
    std::shared_ptr(handlers_)->on_data(bytes);
}

void TcpSocket::handle_tls_progress() {
  if (tls_->get_state() == TlsStream::State::kFailed) {
    log_tls_failure(*tls_, get_descriptor());
    pending_closure_ = CloseReason::kFailed;
  } else if (tls_->get_state() == TlsStream::State::kClosedByPeer) {
    pending_closure_ = CloseReason::kClosed;
  }
  if (pending_closure_ || get_unsent_size() > 0) request_flush();
}

void TcpSocket::append_output(std::string_view bytes) {
  if (output_.empty()) {
    if (auto& spare_outputs = get_shared_buffers().spare_outputs; !spare_outputs.empty()) {
      output_ = std::move(spare_outputs.back());
      spare_outputs.pop_back();
    }
  }
  if (later_outputs_.empty() && output_.size() < kLargeOutputSize) {
    output_.append(bytes);
    return;
  }
  if (later_outputs_.empty() || later_outputs_.back().size() >= kLargeOutputSize) {
    later_outputs_.emplace_back();
  }
  later_outputs_.back().append(bytes);
  later_output_size_ += bytes.size();
}

void TcpSocket::pause_reading() {
  is_reading_paused_ = true;
  update_polled_events();
}

void TcpSocket::resume_reading() {
  is_reading_paused_ = false;
  update_polled_events();
}

void TcpSocket::leave_loop() {
  finish_delegated_write();
  send_thread_ = nullptr;
  detach_from_loop();
}

void TcpSocket::join_loop(SystemEventLoop& loop) {
  attach_to_loop(loop);
  request_flush();
}

void TcpSocket::handle_events(std::uint32_t events) {
  if (is_connecting_) {
    finish_connecting();
    return;
  }
  if ((events & EPOLLRDHUP) != 0 && !std::exchange(has_seen_hangup_, true) &&
      handlers_->can_defer_closure && handlers_->can_defer_closure()) {
    return set_priority(PollPriority::kBackground);
  }
  if ((events & EPOLLOUT) != 0) request_flush();
  if (!is_reading_paused_) {
    if ((events & ~EPOLLOUT) != 0) read_input();
  } else if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    handlers_->reads_until_closure ? read_input() : report_closure(CloseReason::kClosed);
  }
}

void TcpSocket::prefetch_state() const {
  prefetch_memory(handlers_.get(), sizeof(SocketHandlers));
  prefetch_memory(owner_memory_.data(), owner_memory_.size());
  constexpr std::size_t kRecorderSize = 256;
  if (recorder_) prefetch_memory(recorder_.get(), kRecorderSize);
  if (tls_) prefetch_memory(tls_.get(), sizeof(TlsStream));
}

void TcpSocket::flush_output() {
  if (delegated_write_ != nullptr && !delegated_write_->is_finished()) {
    if (!get_loop().has_due_work() && delegated_write_->is_overdue())
      delegated_write_->expedite_call();
    if (!delegated_write_->is_finished()) return request_flush();
  }
  finish_delegated_write();
  if (pending_closure_) {
    if (is_open() && get_output_size() > 0) write_output();  // A TLS alert.
    report_closure(*pending_closure_);
    return;
  }
  // Continuous output must not starve the input.
  if (has_postponed_input_ && !is_reading_paused_) return request_flush();
  if (deferred_size_ > 0 && get_output_size() == 0) queue_deferred_fragment();
  if (tls_ && tls_->get_queued_size() > 0) tls_->flush_plaintext();
  if (get_output_size() == 0) return;
  if (try_delegate_write()) return request_flush();
  write_output();
  update_polled_events();
  if (get_unsent_size() == 0 && handlers_->on_drained) std::shared_ptr(handlers_)->on_drained();
}

void TcpSocket::adopt_descriptor(FileDescriptor descriptor) {
  const int enabled = 1;
  setsockopt(descriptor.get_value(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  start_polling(std::move(descriptor), EPOLLIN | EPOLLRDHUP);
}

void TcpSocket::start_connecting(const SocketAddress& address, const std::string& source_host) {
  FileDescriptor descriptor(
      socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) throw_system_error("cannot create a socket");
  if (!source_host.empty()) bind_source_host(descriptor, source_host);
  if (connect(descriptor.get_value(), address.get_native_address(), address.get_native_size()) !=
          0 &&
      errno != EINPROGRESS) {
    throw_system_error("cannot connect");
  }
  adopt_descriptor(std::move(descriptor));
  is_connecting_ = true;
  update_polled_events();
}

void TcpSocket::finish_connecting() {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(get_descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) {
    report_closure(get_close_reason(error_number));
    return;
  }
  is_connecting_ = false;
  if (tls_) start_handshake_step({});
  update_polled_events();
  request_flush();
}

std::optional<std::string_view> TcpSocket::receive_bytes() {
  if (is_recorded()) return recorder_->receive_bytes();
  std::vector<char>& buffer = get_shared_buffers().input;
  const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
  if (size < 0) return std::nullopt;
  return std::string_view(buffer.data(), size);
}

// Reads once: polling is level-triggered, so remaining input is reported again.
void TcpSocket::read_input() {
  // recv() would sleep on the socket's lock, which the send thread holds during its call.
  has_postponed_input_ = is_delegated_write_prompt();
  if (has_postponed_input_) return;
  const std::optional<std::string_view> input = receive_bytes();
  if (input && !input->empty()) {
    const std::string_view bytes = tls_ ? decrypt_input(*input) : *input;
    if (!bytes.empty()) std::shared_ptr(handlers_)->on_data(bytes);
  } else if (input) {
    report_closure(CloseReason::kClosed);
  } else if (errno != EAGAIN && errno != EINTR) {
    report_closure(get_close_reason(errno));
  }
}

void TcpSocket::write_output() {
  const std::string_view bytes = std::string_view(output_).substr(sent_size_);
  record_write(is_recorded() ? recorder_->send_bytes(bytes)
                             : SendCall{get_descriptor(), bytes}.run_call());
}

bool TcpSocket::is_delegated_write_prompt() const {
  return delegated_write_ != nullptr && !delegated_write_->is_finished() &&
         !delegated_write_->is_overdue();
}

bool TcpSocket::try_delegate_write() {
  if (send_thread_ == nullptr || is_send_buffer_full_ || !later_outputs_.empty()) return false;

  delegated_output_.swap(output_);
  delegated_write_ = send_thread_->start_call({get_descriptor(), delegated_output_});
  if (delegated_write_ == nullptr) delegated_output_.swap(output_);
  return delegated_write_ != nullptr;
}

void TcpSocket::finish_delegated_write() {
  if (delegated_write_ == nullptr) return;
  const std::size_t size = std::exchange(delegated_write_, nullptr)->finish_call();
  is_send_buffer_full_ = size < delegated_output_.size();
  if (is_send_buffer_full_) output_.insert(0, delegated_output_, size);
  recycle_buffer(std::exchange(delegated_output_, {}));
  update_polled_events();
}

void TcpSocket::record_write(std::size_t size) {
  sent_size_ += size;
  is_send_buffer_full_ = get_output_size() > 0;
  if (!is_send_buffer_full_) {
    release_output();
    if (deferred_size_ > 0) request_flush();
  } else if (sent_size_ == output_.size()) {
    sent_size_ = 0;
    output_.swap(later_outputs_.front());
    later_outputs_.pop_front();
    later_output_size_ -= output_.size();
  }
}

void TcpSocket::release_output() {
  sent_size_ = 0;
  later_outputs_.clear();
  later_output_size_ = 0;
  recycle_buffer(std::exchange(output_, {}));
}

void TcpSocket::update_polled_events() {
  std::uint32_t events = is_reading_paused_ ? EPOLLRDHUP : EPOLLIN | EPOLLRDHUP;
  if (is_connecting_ || is_send_buffer_full_) events |= EPOLLOUT;
  set_polled_events(events);
}

void TcpSocket::report_closure(CloseReason reason) {
  if (handlers_->on_closing) handlers_->on_closing();
  recorder_.reset();
  finish_delegated_write();
  tls_.reset();
  handshake_step_.reset();
  pending_closure_.reset();
  close_descriptor();
  deferred_outputs_.clear();
  deferred_size_ = deferred_offset_ = 0;
  release_output();
  std::shared_ptr(handlers_)->on_closed(reason);
}

}  // namespace holdfast

#include "io/tcp_network.h"

#include <absl/cleanup/cleanup.h>

#include <boost/endian/buffers.hpp>
#include <cstring>
#include <limits>

#include "common/check.h"
#include "common/encoding.h"
#include "io/cpu_limits.h"
#include "io/notice_thread.h"
#include "io/paced_acceptor.h"
#include "io/tcp_acceptor.h"
#include "io/tcp_socket.h"

namespace holdfast {
namespace {

using SizePrefix = boost::endian::big_uint32_buf_t;

constexpr std::size_t kPrefixSize = sizeof(SizePrefix);
constexpr std::size_t kInitialMaxMessageSize = 4096;

std::size_t read_size_prefix(std::string_view bytes) {
  SizePrefix prefix;
  std::memcpy(prefix.data(), bytes.data(), kPrefixSize);
  return prefix.value();
}

std::string encode_size_prefix(std::span<const std::string_view> parts) {
  std::size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  HOLDFAST_CHECK(size <= std::numeric_limits<std::uint32_t>::max());
  const SizePrefix prefix(static_cast<std::uint32_t>(size));
  return {reinterpret_cast<const char*>(prefix.data()), kPrefixSize};
}

std::string add_size_prefix(std::span<const std::string_view> parts) {
  std::string bytes = encode_size_prefix(parts);
  for (const std::string_view part : parts) bytes += part;
  return bytes;
}

class TcpConnection final : public Connection {
 public:
  TcpConnection(SystemEventLoop& loop, std::unique_ptr<TcpSocket> socket)
      : loop_(&loop), socket_(std::move(socket)), last_receive_time_(loop.get_time()) {
    socket_->set_handlers(make_socket_handlers());
  }

  ~TcpConnection() override {
    if (destruction_flag_ != nullptr) *destruction_flag_ = true;
  }

  void set_handlers(ConnectionHandlers handlers) override {
    handlers_ = std::make_shared<const ConnectionHandlers>(std::move(handlers));
  }

  void set_max_message_size(std::size_t size) override { max_message_size_ = size; }

  void send_message(std::string_view message) override { send_message_parts({&message, 1}); }

  void send_message_parts(std::span<const std::string_view> parts) override {
    if (notice_socket_) notice_socket_->send_bytes(add_size_prefix(parts));
    if (!socket_) return;
    socket_->send_bytes(encode_size_prefix(parts));
    for (const std::string_view part : parts) socket_->send_bytes(part);
  }

  [[nodiscard]] std::size_t get_unsent_size() const override {
    if (notice_socket_) return notice_socket_->get_unsent_size();
    return socket_ ? socket_->get_unsent_size() : 0;
  }

  [[nodiscard]] TimePoint get_last_receive_time() const override { return last_receive_time_; }

  void enable_notices() override {
    if (socket_) notice_socket_.emplace(*loop_, std::move(socket_), make_socket_handlers());
  }

  void leave_loop() override { socket_->leave_loop(); }

  void join_loop(EventLoop& loop) override {
    loop_ = &dynamic_cast<SystemEventLoop&>(loop);
    socket_->join_loop(*loop_);
  }

 private:
  SocketHandlers make_socket_handlers() {
    return {.on_data = [this](std::string_view bytes) { handle_data(bytes); },
            .on_closed = [this](CloseReason reason) { report_closure(reason); }};
  }

  // Whole messages are delivered from the shared read buffer; only a split message is copied.
  void handle_data(std::string_view bytes) {
    last_receive_time_ = loop_->get_time();
    while (!bytes.empty()) {
      if (!split_message_.empty() || bytes.size() < kPrefixSize) {
        fill_split_message(bytes, kPrefixSize);
        if (split_message_.size() < kPrefixSize) return;
      }
      const std::size_t size = read_size_prefix(split_message_.empty() ? bytes : split_message_);
      if (size > max_message_size_) {
        report_closure(CloseReason::kFailed);
        return;
      }
      const std::size_t prefixed_size = kPrefixSize + size;
      if (split_message_.empty() && bytes.size() >= prefixed_size) {
        if (!deliver_message(bytes.substr(kPrefixSize, size))) return;
        bytes.remove_prefix(prefixed_size);
      } else {
        split_message_.reserve(prefixed_size);
        fill_split_message(bytes, prefixed_size);
        if (split_message_.size() < prefixed_size) return;
        const std::string message = std::exchange(split_message_, {});
        if (!deliver_message(std::string_view(message).substr(kPrefixSize))) return;
      }
    }
  }

  // Moves the front of `bytes` to split_message_, until that has at least `target_size` bytes.
  void fill_split_message(std::string_view& bytes, std::size_t target_size) {
    if (split_message_.size() >= target_size) return;
    const std::string_view part = bytes.substr(0, target_size - split_message_.size());
    split_message_.append(part);
    bytes.remove_prefix(part.size());
  }

  // Returns false if the handler destroyed the connection.
  bool deliver_message(std::string_view message) {
    bool is_destroyed = false;
    destruction_flag_ = &is_destroyed;
    const auto reset_flag = absl::MakeCleanup([&] {
      if (!is_destroyed) destruction_flag_ = nullptr;
    });
    std::shared_ptr(handlers_)->on_message(message);
    return !is_destroyed;
  }

  void report_closure(CloseReason reason) {
    socket_.reset();
    notice_socket_.reset();
    std::shared_ptr(handlers_)->on_closed(reason);
  }

  SystemEventLoop* loop_;
  std::unique_ptr<TcpSocket> socket_;          // Null after closure.
  std::optional<NoticeSocket> notice_socket_;  // Replaces `socket_` in enable_notices().
  std::shared_ptr<const ConnectionHandlers> handlers_;
  std::string split_message_;  // With its size prefix.
  std::size_t max_message_size_ = kInitialMaxMessageSize;
  TimePoint last_receive_time_;
  bool* destruction_flag_ = nullptr;
};

}  // namespace

TcpNetwork::TcpNetwork(SystemEventLoop& loop, std::filesystem::path tls_directory,
                       std::string client_address)
    : loop_(loop),
      tls_directory_(std::move(tls_directory)),
      client_address_(std::move(client_address)),
      connecting_context_(load_tls_context(tls_directory_, TlsPurpose::kConnectToNode)) {}

std::unique_ptr<Connection> TcpNetwork::connect_to(const std::string& address) {
  auto socket = std::make_unique<TcpSocket>(loop_, address);
  if (connecting_context_) socket->start_tls(*connecting_context_);
  return std::make_unique<TcpConnection>(loop_, std::move(socket));
}

std::unique_ptr<Listener> TcpNetwork::listen_on(
    const std::string& address, std::function<void(std::unique_ptr<Connection>)> on_accept) {
  const std::optional<TlsContext> context =
      load_tls_context(tls_directory_, address == client_address_ ? TlsPurpose::kAcceptClients
                                                                  : TlsPurpose::kAcceptPeers);
  if (!send_thread_ && loop_.get_polling_mode() == PollingMode::kAdaptive &&
      has_cores_for_io_threads()) {
    send_thread_ = std::make_unique<SendThread>();
  }
  TcpAcceptor::AcceptHandler adopt_socket =
      [&loop = loop_, context, send_thread = send_thread_.get(),
       on_accept = std::move(on_accept)](std::unique_ptr<TcpSocket> socket) {
        if (context) socket->start_tls(*context);
        if (send_thread != nullptr) socket->set_send_thread(*send_thread);
        on_accept(std::make_unique<TcpConnection>(loop, std::move(socket)));
      };
  if (context) return std::make_unique<PacedAcceptor>(loop_, address, std::move(adopt_socket));
  return std::make_unique<TcpAcceptor>(loop_, address, PortSharing::kExclusive,
                                       std::move(adopt_socket));
}

std::string encode_notice(const NoticeOrMessage<std::monostate>& notice) {
  return add_size_prefix(std::array<std::string_view, 1>{encode_value(notice)});
}

}  // namespace holdfast

#include "io/notice_thread.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <mutex>

namespace holdfast {
namespace {

// The sending end of the mailbox, or -1. Global, because a signal handler reads it.
std::atomic<int> mailbox_descriptor = -1;

}  // namespace

// Receives each notice as a datagram. An empty one is answered once the earlier ones are written.
class NoticeThread::Mailbox final : private PolledDescriptor {
 public:
  explicit Mailbox(NoticeThread& owner) : PolledDescriptor(owner.loop_), owner_(owner) {
    std::array<int, 2> descriptors{};
    if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, descriptors.data()) !=
        0) {
      throw_system_error("cannot create a socket pair");
    }
    sending_end_ = FileDescriptor(descriptors[0]);
    start_polling(FileDescriptor(descriptors[1]), EPOLLIN);
    mailbox_descriptor = sending_end_.get_value();
  }
  ~Mailbox() override { mailbox_descriptor = -1; }

 private:
  void handle_events(std::uint32_t /*events*/) override {
    std::array<char, 256> notice{};
    const ssize_t size = recv(get_descriptor(), notice.data(), notice.size(), 0);
    if (size < 0) return;
    // Follows the callbacks that add the sockets which existed when the notice was sent.
    owner_.loop_.post_callback(
        [this, bytes = std::string(notice.data(), size)] { send_notice(bytes); });
  }

  void send_notice(std::string_view bytes) {
    if (bytes.empty()) {
      request_flush();
      return;
    }
    for (const std::shared_ptr<Entry>& entry : owner_.entries_) {
      if (entry->socket->get_unsent_size() < kMaxUnsentSize) entry->socket->send_bytes(bytes);
    }
  }

  void flush_output() override { send(get_descriptor(), "", 0, MSG_NOSIGNAL); }

  static constexpr std::size_t kMaxUnsentSize = std::size_t{1} << 20;

  NoticeThread& owner_;
  FileDescriptor sending_end_;
};

NoticeThread::NoticeThread()
    : mailbox_(std::make_unique<Mailbox>(*this)), thread_([this] {
        pthread_setname_np(pthread_self(), "peer-status");
        loop_.run_until_stopped();
      }) {}

NoticeThread::~NoticeThread() { loop_.request_stop(); }

std::shared_ptr<NoticeThread> NoticeThread::get_instance() {
  static std::mutex mutex;
  static std::weak_ptr<NoticeThread> instance;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<NoticeThread> thread = instance.lock();
  if (!thread) instance = thread = std::make_shared<NoticeThread>();
  return thread;
}

NoticeSocket::NoticeSocket(SystemEventLoop& loop, std::unique_ptr<TcpSocket> socket,
                           SocketHandlers handlers)
    : handlers_(std::make_shared<const SocketHandlers>(std::move(handlers))) {
  const auto post_call = [&loop, weak_handlers = std::weak_ptr(handlers_)](auto handler,
                                                                           const auto& argument) {
    loop.post_callback([=] {
      if (const auto live_handlers = weak_handlers.lock()) ((*live_handlers).*handler)(argument);
    });
  };
  socket->leave_loop();
  socket->set_handlers(
      {.on_data =
           [=](std::string_view bytes) { post_call(&SocketHandlers::on_data, std::string(bytes)); },
       .on_closed = [=](CloseReason reason) { post_call(&SocketHandlers::on_closed, reason); },
       .on_drained = [entry = entry_.get()] { entry->unsent_size = 0; }});
  entry_->socket = std::move(socket);
  thread_->loop_.post_callback([thread = thread_.get(), entry = entry_] {
    entry->socket->join_loop(thread->loop_);
    thread->entries_.insert(entry);
  });
}

NoticeSocket::~NoticeSocket() {
  thread_->loop_.post_callback([thread = thread_.get(), entry = entry_] {
    entry->socket.reset();
    thread->entries_.erase(entry);
  });
}

void NoticeSocket::send_bytes(std::string bytes) {
  entry_->posted_size += bytes.size();
  thread_->loop_.post_callback([entry = entry_, bytes = std::move(bytes)] {
    entry->socket->send_bytes(bytes);
    entry->unsent_size = entry->socket->get_unsent_size();
    entry->posted_size -= bytes.size();
  });
}

void broadcast_notice(std::string_view bytes) {
  send(mailbox_descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void broadcast_final_notice(std::string_view bytes, std::chrono::milliseconds timeout) {
  pollfd answer{.fd = mailbox_descriptor, .events = POLLIN};
  if (answer.fd < 0) return;
  broadcast_notice(bytes);
  broadcast_notice("");
  poll(&answer, 1, static_cast<int>(timeout.count()));
}

}  // namespace holdfast

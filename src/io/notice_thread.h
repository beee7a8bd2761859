#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <set>
#include <string_view>
#include <thread>

#include "io/tcp_socket.h"

namespace holdfast {

// The only owner of the sockets that carry the notices of process_notice.h, and of their TLS state.
// It keeps running while another thread is in a long step or in a signal handler.
class NoticeThread {
 public:
  NoticeThread();
  // Closes the sockets that have been released.
  ~NoticeThread();

  // Returns the thread of this process, which runs for as long as a pointer to it exists.
  static std::shared_ptr<NoticeThread> get_instance();

 private:
  friend class NoticeSocket;
  class Mailbox;

  struct Entry {
    std::unique_ptr<TcpSocket> socket;
    std::atomic<std::size_t> posted_size = 0;  // Not yet given to `socket`.
    std::atomic<std::size_t> unsent_size = 0;  // Of `socket`.
  };

  SystemEventLoop loop_;
  std::set<std::shared_ptr<Entry>> entries_;
  std::unique_ptr<Mailbox> mailbox_;
  std::jthread thread_;
};

// Gives a socket to the NoticeThread, and stands for it on the loop that it came from.
class NoticeSocket {
 public:
  // `handlers` run on `loop`, which must outlive the NoticeThread. There is no on_drained.
  NoticeSocket(SystemEventLoop& loop, std::unique_ptr<TcpSocket> socket, SocketHandlers handlers);
  NoticeSocket(const NoticeSocket&) = delete;
  NoticeSocket& operator=(const NoticeSocket&) = delete;
  ~NoticeSocket();

  // A notice may precede or follow `bytes`, so they must be whole messages.
  void send_bytes(std::string bytes);
  [[nodiscard]] std::size_t get_unsent_size() const {
    return entry_->posted_size + entry_->unsent_size;
  }

 private:
  std::shared_ptr<NoticeThread> thread_ = NoticeThread::get_instance();
  std::shared_ptr<NoticeThread::Entry> entry_ = std::make_shared<NoticeThread::Entry>();
  std::shared_ptr<const SocketHandlers> handlers_;
};

// Has `bytes` written to every NoticeSocket whose peer is reading. Both are async-signal-safe.
void broadcast_notice(std::string_view bytes);
// Returns once the operating system has the bytes, or after `timeout`.
void broadcast_final_notice(std::string_view bytes, std::chrono::milliseconds timeout);

}  // namespace holdfast

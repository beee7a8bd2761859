#pragma once

#include <cstddef>
#include <string_view>

namespace holdfast {

class TlsStream;

// Registers a connected socket for broadcast_notice(), which may write to it from any thread. The
// owner excludes notices from the start of a write until it has written a whole number of messages.
class NoticeSocket {
 public:
  // Notices are excluded at first. `descriptor` must stay open until destruction. Notices are
  // encrypted by `tls`, if given, so the owner also excludes them while it encrypts or decrypts.
  explicit NoticeSocket(int descriptor, TlsStream* tls = nullptr);
  NoticeSocket(const NoticeSocket&) = delete;
  NoticeSocket& operator=(const NoticeSocket&) = delete;
  ~NoticeSocket();

  // Both are idempotent.
  void exclude_notices();
  void allow_notices();

 private:
  std::size_t slot_index_ = 0;
  bool are_notices_excluded_ = true;
};

// Writes `bytes` to each registered socket that allows notices. Never blocks on a peer.
// A signal handler must first call use_static_memory_for_openssl().
void broadcast_notice(std::string_view bytes);

}  // namespace holdfast

#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace holdfast {

// Makes the reads and writes of a plaintext TcpSocket, so that another process can continue its
// byte streams. The socket destroys it before it closes the descriptor.
class SocketRecorder {
 public:
  virtual ~SocketRecorder() = default;

  // Like recv(): returns nothing and sets errno on a failure. The result is valid until the next
  // read of this thread.
  virtual std::optional<std::string_view> receive_bytes() = 0;
  // Called with all output when it is queued.
  virtual void record_output(std::string_view bytes) = 0;
  // Like SendCall::run_call().
  virtual std::size_t send_bytes(std::string_view bytes) = 0;
};

}  // namespace holdfast

#pragma once

// Passes a connection to the current serving process after an upgrade, if it had no complete
// checkpoint at the release: it was logging in, or its bytes did not fit into the shared memory.
// The two processes no longer share descriptors then, so they use a Unix socket pair.

#include <functional>
#include <string>

#include "gateway/shared_state.h"
#include "io/system_event_loop.h"

namespace holdfast {

// The state of a connection, from which another process continues it.
struct ConnectionImage {
  SavedSession session;
  // A RoutedSessionImage. Both are empty on a single pair.
  std::string routed_login;
  std::string routed_progress;
  std::string input;
};

enum class HandoverResult : std::uint8_t { kSent, kRetryLater, kNoSuccessor };

// `channel` is a result of HandoverReceiver::get_send_descriptor(). Does not block.
HandoverResult send_connection(int channel, int descriptor, const ConnectionImage& image);

// Returns whether a serving process, or the supervisor for its next one, still receives `channel`.
bool has_successor(int channel);

class HandoverReceiver final : public PolledDescriptor {
 public:
  using Handler = std::function<void(FileDescriptor, ConnectionImage)>;

  // Uses the socket pair that `state` keeps, or creates it.
  HandoverReceiver(SystemEventLoop& loop, SharedGatewayState& state, Handler on_connection);
  HandoverReceiver(const HandoverReceiver&) = delete;
  HandoverReceiver& operator=(const HandoverReceiver&) = delete;
  ~HandoverReceiver() override;

  [[nodiscard]] int get_send_descriptor() const { return send_descriptor_; }
  // Stops receiving. Until the result is closed, no sender gets kNoSuccessor.
  FileDescriptor release_channel() { return release_descriptor(); }

 private:
  void handle_events(std::uint32_t events) override;

  SharedGatewayState& state_;
  Handler on_connection_;
  int send_descriptor_;
};

}  // namespace holdfast

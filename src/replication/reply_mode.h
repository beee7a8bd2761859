#pragma once

#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace holdfast {

// Alternatives to the reply rule, for measurement only; see journal/reply-release.md.
enum class ReplyMode : std::uint8_t {
  kPipelined,
  // Each client message has its own frame, and the next one runs when that frame is sealed.
  kFramePerRequest,
  // Each client message has its own frame, and the next one runs when the standby has that frame.
  kStopAndWait,
  // Replies leave at once, and the client holds them until the standby reports their frame.
  kClientRelease,
};

inline ReplyMode read_reply_mode() {
  const char* variable = std::getenv("HOLDFAST_REPLY_MODE");
  const std::string_view name = variable == nullptr ? "" : variable;
  if (name == "frame-per-request") return ReplyMode::kFramePerRequest;
  if (name == "stop-and-wait") return ReplyMode::kStopAndWait;
  if (name == "client-release") return ReplyMode::kClientRelease;
  return ReplyMode::kPipelined;
}

}  // namespace holdfast

#include "gateway/connection_handover.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <type_traits>
#include <utility>

#include "common/encoding.h"
#include "gateway/memory_file.h"

namespace holdfast {
namespace {

constexpr const char* kSendDescriptorName = "handover-send";
constexpr const char* kReceiveDescriptorName = "handover-receive";

// The application's socket, and a memory file with the ImageBytes.
using PassedDescriptors = std::array<int, 2>;

struct ImageBytes {
  std::string_view routed_login;
  std::string_view routed_progress;
  std::string_view input;
};

// Its body is a SavedSession.
struct HandoverMessage {
  static_assert(std::is_trivially_copyable_v<SavedSession>);

  explicit HandoverMessage(SavedSession& session) : body{&session, sizeof(session)} {}
  HandoverMessage(const HandoverMessage&) = delete;
  HandoverMessage& operator=(const HandoverMessage&) = delete;
  ~HandoverMessage() = default;

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(PassedDescriptors))> control{};
  msghdr header{.msg_iov = &body,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

HandoverResult send_connection(int channel, int descriptor, const ConnectionImage& image) try {
  const FileDescriptor file = create_memory_file(
      encode_value(ImageBytes{image.routed_login, image.routed_progress, image.input}));
  SavedSession session = image.session;
  HandoverMessage message(session);
  const PassedDescriptors descriptors{descriptor, file.get_value()};
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_len = CMSG_LEN(sizeof(descriptors));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), descriptors.data(), sizeof(descriptors));
  if (sendmsg(channel, &message.header, MSG_NOSIGNAL) >= 0) return HandoverResult::kSent;
  return errno == EPIPE || errno == ECONNRESET ? HandoverResult::kNoSuccessor
                                               : HandoverResult::kRetryLater;
} catch (const std::system_error&) {
  return HandoverResult::kRetryLater;
}

bool has_successor(int channel) {
  pollfd entry{.fd = channel};
  return poll(&entry, 1, 0) <= 0;
}

HandoverReceiver::HandoverReceiver(SystemEventLoop& loop, SharedGatewayState& state,
                                   Handler on_connection)
    : PolledDescriptor(loop), state_(state), on_connection_(std::move(on_connection)) {
  std::map<std::string, int> kept = state.list_kept_descriptors();
  std::array<int, 2> ends{kept[kSendDescriptorName], kept[kReceiveDescriptorName]};
  if ((ends[0] == 0 || ends[1] == 0) &&
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw_system_error("cannot create a socket pair");
  state.keep_descriptor(kSendDescriptorName, send_descriptor_ = ends[0]);
  state.keep_descriptor(kReceiveDescriptorName, ends[1]);
  start_polling(FileDescriptor(ends[1]), EPOLLIN);
}

HandoverReceiver::~HandoverReceiver() {
  if (is_open()) state_.forget_descriptor(kReceiveDescriptorName);
}

void HandoverReceiver::handle_events(std::uint32_t /*events*/) {
  SavedSession session;
  HandoverMessage message(session);
  if (recvmsg(get_descriptor(), &message.header, MSG_CMSG_CLOEXEC) <= 0) return;
  PassedDescriptors descriptors{-1, -1};
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message.header))
    std::memcpy(descriptors.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
  FileDescriptor socket(descriptors[0]);
  const FileDescriptor file(descriptors[1]);
  if (!file.is_valid())
    return spdlog::warn("closing a connection of a former serving process: too many open files");
  const std::string content = read_memory_file(file.get_value());
  const auto bytes = decode_value<ImageBytes>(content);
  on_connection_(std::move(socket), {session, std::string(bytes.routed_login),
                                     std::string(bytes.routed_progress), std::string(bytes.input)});
}

}  // namespace holdfast

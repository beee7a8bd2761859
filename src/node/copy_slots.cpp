#include "node/copy_slots.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "io/file_descriptor.h"
#include "protocol/digest.h"

namespace holdfast {

// A slot is an abstract Unix socket name.
std::shared_ptr<void> try_acquire_copy_slot(const std::string& machine,
                                            const std::string& cluster_secret) {
  for (const char* slot_name : {"first copy slot of ", "second copy slot of "}) {
    sockaddr_un address{.sun_family = AF_UNIX};
    compute_hmac(cluster_secret, slot_name + machine).copy(address.sun_path + 1, kDigestSize);
    auto slot = std::make_shared<FileDescriptor>(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    // Any other failure must not prevent the copy.
    if (bind(slot->get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
            0 ||
        errno != EADDRINUSE)
      return slot;
  }
  return nullptr;
}

}  // namespace holdfast

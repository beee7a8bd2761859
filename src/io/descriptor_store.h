#pragma once

// systemd's file descriptor store, which keeps sockets open while a service restarts. sd_notify(3)
// and sd_listen_fds(3) specify the protocol. Outside systemd the store is always empty.

#include <map>
#include <string>

#include "io/file_descriptor.h"

namespace holdfast {

// Returns, by name, what the previous process of the service left. Call at most once.
std::map<std::string, FileDescriptor> take_stored_descriptors();
// Returns whether the service manager got the request. `name` is printable ASCII without a colon.
bool store_descriptor(const std::string& name, int descriptor);
void remove_stored_descriptor(const std::string& name);

}  // namespace holdfast

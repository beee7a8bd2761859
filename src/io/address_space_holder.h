#pragma once

namespace holdfast {

// Makes the sockets of this process close as soon as it is killed, so that its peers learn of it.
//
// Linux frees a dying process's memory before it closes the descriptors, which takes tens of
// milliseconds per GiB. This starts a child that shares the address space and no descriptor, and
// exits after the process, so the memory is freed last. Throws std::system_error.
void start_address_space_holder();

}  // namespace holdfast

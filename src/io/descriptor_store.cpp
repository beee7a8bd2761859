#include "io/descriptor_store.h"

#include <fcntl.h>
#include <systemd/sd-daemon.h>

#include <cstdlib>
#include <memory>

namespace holdfast {

std::map<std::string, FileDescriptor> take_stored_descriptors() {
  char** names = nullptr;
  const int descriptor_count = sd_listen_fds_with_names(/*unset_environment=*/1, &names);
  const std::unique_ptr<char*, decltype(&std::free)> names_owner(names, &std::free);
  std::map<std::string, FileDescriptor> descriptors;
  for (int index = 0; index < descriptor_count; ++index) {
    const std::unique_ptr<char, decltype(&std::free)> name(names[index], &std::free);
    const int descriptor = SD_LISTEN_FDS_START + index;
    fcntl(descriptor, F_SETFL, O_NONBLOCK);  // systemd clears it.
    descriptors[name.get()] = FileDescriptor(descriptor);
  }
  return descriptors;
}

bool store_descriptor(const std::string& name, int descriptor) {
  const std::string state = "FDSTORE=1\nFDNAME=" + name;
  return sd_pid_notify_with_fds(/*pid=*/0, /*unset_environment=*/0, state.c_str(), &descriptor, 1) >
         0;
}

void remove_stored_descriptor(const std::string& name) {
  sd_notify(/*unset_environment=*/0, ("FDSTOREREMOVE=1\nFDNAME=" + name).c_str());
}

}  // namespace holdfast

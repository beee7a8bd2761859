#include "gateway/shared_state.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/check.h"

namespace holdfast {

void SharedGatewayState::keep_descriptor(const std::string& name, int descriptor) {
  const std::map<std::string, int> descriptors = list_kept_descriptors();
  if (descriptors.contains(name) && descriptors.at(name) == descriptor) return;
  forget_descriptor(name);
  auto* entry = std::ranges::find_if(
      kept_descriptors, [](const KeptDescriptor& kept) { return kept.descriptor == 0; });
  HOLDFAST_CHECK(entry != kept_descriptors.end() && name.size() < entry->name.size());
  entry->name = {};
  name.copy(entry->name.data(), name.size());
  entry->descriptor = descriptor;
}

void SharedGatewayState::forget_descriptor(const std::string& name) {
  for (KeptDescriptor& entry : kept_descriptors) {
    if (entry.name.data() == name) entry.descriptor = 0;
  }
}

std::map<std::string, int> SharedGatewayState::list_kept_descriptors() const {
  std::map<std::string, int> descriptors;
  for (const KeptDescriptor& entry : kept_descriptors) {
    if (entry.descriptor != 0) descriptors[entry.name.data()] = entry.descriptor;
  }
  return descriptors;
}

FileDescriptor create_shared_state_file() {
  FileDescriptor file(memfd_create("holdfast-gateway", MFD_CLOEXEC));
  if (!file.is_valid() || ftruncate(file.get_value(), sizeof(SharedGatewayState)) != 0)
    throw_system_error("cannot create the shared memory of the gateway");
  return file;
}

SharedGatewayState& map_shared_state(int descriptor) {
  void* address = mmap(nullptr, sizeof(SharedGatewayState), PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_NORESERVE, descriptor, 0);
  if (address == MAP_FAILED) throw_system_error("cannot map the shared memory of the gateway");
  // Writing a core file would allocate every page, and delay the next serving process.
  madvise(address, sizeof(SharedGatewayState), MADV_DONTDUMP);
  return *static_cast<SharedGatewayState*>(address);
}

}  // namespace holdfast

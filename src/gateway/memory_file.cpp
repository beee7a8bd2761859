#include "gateway/memory_file.h"

#include <sys/mman.h>

namespace holdfast {

FileDescriptor create_memory_file(std::string_view content) {
  FileDescriptor file(memfd_create("holdfast-gateway-data", MFD_CLOEXEC));
  if (!file.is_valid() ||
      write(file.get_value(), content.data(), content.size()) != std::ssize(content))
    throw_system_error("cannot create a file in memory");
  return file;
}

std::string read_memory_file(int descriptor) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  std::string content(size > 0 ? size : 0, '\0');
  if (pread(descriptor, content.data(), content.size(), 0) != size)
    throw_system_error("cannot read a file in memory");
  return content;
}

}  // namespace holdfast

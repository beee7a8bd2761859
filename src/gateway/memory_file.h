#pragma once

// Files in memory, with which a serving process passes bytes to a later one.

#include <string>
#include <string_view>

#include "io/file_descriptor.h"

namespace holdfast {

// Both throw std::system_error.
FileDescriptor create_memory_file(std::string_view content);
std::string read_memory_file(int descriptor);

}  // namespace holdfast

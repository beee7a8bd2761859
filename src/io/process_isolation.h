#pragma once

#include <sys/prctl.h>

#include "io/file_descriptor.h"

namespace holdfast {

// Keeps other processes of the same user from this one's memory, descriptors and view of the file
// system, which /proc would otherwise show them. It also disables core files.
inline void deny_process_inspection() {
  if (prctl(PR_SET_DUMPABLE, 0) != 0) throw_system_error("cannot clear PR_SET_DUMPABLE");
}

}  // namespace holdfast

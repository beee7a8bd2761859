#pragma once

#include "common/check.h"
#include "common/disk.h"
#include "common/sql_error.h"
#include "storage/storage_error.h"

namespace holdfast {

inline bool is_storage_failure(const std::exception& exception) {
  return dynamic_cast<const DiskError*>(&exception) != nullptr ||
         dynamic_cast<const CorruptionError*>(&exception) != nullptr;
}

// Called in a handler for `exception`, which is no SqlException. Rethrows a storage failure. After
// any other, a tree or the stream may be half changed, so the standby's state is better.
[[noreturn]] inline void handle_unexpected_exception(const std::exception& exception) {
  if (is_storage_failure(exception)) throw;
  abort_on_failed_check(exception.what(), __FILE__, __LINE__);
}

}  // namespace holdfast

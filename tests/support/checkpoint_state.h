#pragma once

#include <string>

#include "storage/page_store.h"

namespace holdfast::testing {

// Returns the whole output of `serialize`. Must be called from a task.
inline std::string collect_metadata(const MetadataSerializer& serialize) {
  std::string metadata;
  serialize([&](std::string_view bytes) { metadata.insert(0, bytes); });
  return metadata;
}

}  // namespace holdfast::testing

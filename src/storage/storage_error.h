#pragma once

#include <stdexcept>
#include <string>

#include "storage/page.h"

namespace holdfast {

// Stored data failed verification. The message names the file and the offset.
class CorruptionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A page of the data file failed verification.
class PageCorruptionError : public CorruptionError {
 public:
  PageCorruptionError(const std::string& message, storage::PageLocation location)
      : CorruptionError(message), location_(location) {}

  [[nodiscard]] storage::PageLocation get_location() const { return location_; }

 private:
  storage::PageLocation location_;
};

// A file is intact but has a format version that this release cannot read. It is never repaired or
// overwritten.
class FormatVersionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace holdfast

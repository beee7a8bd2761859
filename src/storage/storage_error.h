#pragma once

#include <stdexcept>

namespace holdfast {

// Stored data failed verification. The message names the file and the offset.
class CorruptionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A file is intact but has a format version that this release cannot read. It is never repaired or
// overwritten.
class FormatVersionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace holdfast

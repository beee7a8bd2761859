#pragma once

#include <string>

#include "io/file_descriptor.h"

namespace holdfast {

// A loopback port that is free, lies below the ephemeral range, and is given to no other test
// process while this object exists. python/holdfast_tools/ports.py uses the same reservations.
class ReservedPort {
 public:
  ReservedPort();

  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  FileDescriptor reservation_;
  std::string address_;
};

}  // namespace holdfast

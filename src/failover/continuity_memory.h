#pragma once

#include <cstddef>
#include <span>
#include <string>

namespace holdfast {

// Memory that outlives the process but not the running kernel: files in a tmpfs, mapped shared.
// Unlike a disk, it never returns to an earlier state. No two nodes may share it, and a copy of a
// data directory counts as another node.
class ContinuityMemory {
 public:
  virtual ~ContinuityMemory() = default;

  // Returns the region `name`, which is valid until this object is destroyed. A new region is
  // filled with zeros. Does not suspend. Throws std::runtime_error if it cannot be allocated.
  virtual std::span<std::byte> map_region(const std::string& name, std::size_t size) = 0;
};

}  // namespace holdfast

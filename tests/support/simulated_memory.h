#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "failover/continuity_memory.h"

namespace holdfast::testing {

// The tmpfs of one machine. A reboot is `regions.clear()`.
struct SimulatedMemory final : ContinuityMemory {
  std::span<std::byte> map_region(const std::string& name, std::size_t size) override {
    return regions.try_emplace(name, size).first->second;
  }

  std::map<std::string, std::vector<std::byte>> regions;
};

}  // namespace holdfast::testing

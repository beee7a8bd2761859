#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>

#include "failover/continuity_memory.h"
#include "io/file_descriptor.h"

namespace holdfast {

inline constexpr const char* kDefaultRuntimeDirectory = "/dev/shm";

// Returns the name of a node's ContinuityDirectory. No other node has it, not even one that runs on
// a copy of `data_directory`.
std::string make_continuity_name(const std::string& peer_address,
                                 const std::filesystem::path& data_directory);

// A private, locked directory in a tmpfs, with one mapped file for each region.
class ContinuityDirectory final : public ContinuityMemory {
 public:
  // Creates `path` if it is missing. Throws std::runtime_error if it is not in a tmpfs, belongs to
  // another user, or is used by another process.
  explicit ContinuityDirectory(std::filesystem::path path);
  ContinuityDirectory(const ContinuityDirectory&) = delete;
  ContinuityDirectory& operator=(const ContinuityDirectory&) = delete;
  ~ContinuityDirectory() override;

  std::span<std::byte> map_region(const std::string& name, std::size_t size) override;

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::map<std::string, std::span<std::byte>> regions_by_name_;
};

}  // namespace holdfast

#pragma once

#include <cstdint>
#include <string>

#include "common/ids.h"

namespace holdfast {

enum class BackupId : std::uint64_t {};

// Asks for the bytes of a backup from `offset` on. Offset 0 starts one; every other request
// continues where the previous piece ended.
struct BackupRequest {
  BackupId backup_id{};  // Random.
  std::uint64_t offset = 0;
  Lsn min_published_lsn{};  // The backup must hold the commits up to here.
};

struct BackupPiece {
  std::string bytes;  // May be empty, if the node is still waiting for something.
  std::uint64_t estimated_total_size = 0;
  bool is_last = false;
};

}  // namespace holdfast

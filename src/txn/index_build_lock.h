#pragma once

// The locks of kIndexBuildLockSpace. See index_build_gate.h.

#include <string>

#include "common/encoding.h"
#include "txn/lock_request.h"
#include "txn/system_trees.h"

namespace holdfast {

struct IndexBuildId {
  TreeId table_id;
  TreeId index_tree_id;

  friend bool operator==(const IndexBuildId&, const IndexBuildId&) = default;
};

inline constexpr LockMode kIndexMarkMode = LockMode::kAccessShare;  // Conflicts with neither other.
inline constexpr LockMode kIndexCommitMode = LockMode::kRowShare;
inline constexpr LockMode kIndexGateMode = LockMode::kExclusive;

inline std::string make_index_build_key(IndexBuildId build_id) { return encode_value(build_id); }

}  // namespace holdfast

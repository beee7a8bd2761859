#pragma once

#include "sql/catalog/definitions.h"
#include "txn/commit_sequence.h"

namespace holdfast::sql {

// A pair's part of a concurrent index build between two stages; see ddl/index_build_stages.h. The
// session mirrors it, and keeps `indexed_sequence` pinned.
struct StagedIndexBuild {
  ObjectId table_id{};
  ObjectId index_id{};
  CommitSequence indexed_sequence{};  // The index has the rows of this snapshot.

  friend bool operator==(const StagedIndexBuild&, const StagedIndexBuild&) = default;
};

}  // namespace holdfast::sql

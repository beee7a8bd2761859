#pragma once

// The mirrored state of portals and cursors. Field order is part of the stream format.

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/postgres_messages.h"
#include "session/mirrored.h"
#include "session/staged_strings.h"
#include "session/statement_pool.h"
#include "sql/open_query.h"
#include "sql/statement_result.h"

namespace holdfast {

// What a query sees.
struct ReadView {
  sql::ConcurrencyMode mode;
  CommitSequence snapshot_sequence;
  WriteId write_id_limit;
};

// A protocol portal or a SQL cursor. These fields never change once it has a position.
struct Portal {
  StatementPointer source;
  std::string parameters;  // sql/types/storage_encoding.h
  std::vector<postgres::Format> result_formats;
  bool is_held = false;
  // The value of SessionCounters::savepoint_count when the portal was created.
  std::uint64_t savepoint_serial = 0;
  std::vector<TreeId> read_object_ids;  // Of its StatementDescription.
  sql::OpenQuery query;                 // Its plan is null until the portal gets a ReadView.
  // The portal has started on this other pair, which has its query and its position.
  std::optional<PairIndex> remote_pair;
  // In a distributed database: of the settings with which it was opened before its first row.
  std::optional<std::uint64_t> settings_hash;
  // Of the custom settings with which other pairs have computed its rows. Reset by its first fetch.
  std::optional<std::uint64_t> custom_settings_hash;
};

// Numbers the queries of a session that have written a segment, from 1.
using QueryNumber = std::uint64_t;
// The segments of a session's paused queries.
using RowSegments = MirroredMap<std::pair<QueryNumber, sql::SegmentId>, sql::SharedBytes>;

// The undelivered rows of a statement that has run to its end, as chunks in
// SessionState::row_chunks: those of a write, a utility statement or a cursor WITH HOLD.
struct StoredRows {
  std::uint64_t first_chunk_id = 0;
  std::uint64_t end_chunk_id = 0;
  std::uint64_t offset = 0;  // In the first chunk.
  std::vector<sql::ResultColumn> columns;
  std::optional<sql::CopyFormat> copy_format;
};

// A portal without a position has not started.
struct PortalPosition {
  // Present while Portal::query has more rows to compute.
  std::optional<ReadView> view;
  sql::QueryState query_state;
  QueryNumber query_number = 0;  // 0 if it has written no segment.
  std::optional<StoredRows> stored_rows;
  // For a FETCH that has paused: the rows that it has moved over.
  std::optional<std::uint64_t> fetched_row_count;
  std::string command_tag;
  bool has_row_count = false;
  bool returns_rows = false;

  [[nodiscard]] bool is_finished() const {
    return !view && !fetched_row_count &&
           (!stored_rows || stored_rows->first_chunk_id == stored_rows->end_chunk_id);
  }
};

template <>
inline constexpr bool kHasLargeStrings<StatementSource> = true;
template <>
inline constexpr bool kHasLargeStrings<sql::QueryState> = true;
template <>
inline constexpr bool kHasLargeStrings<PortalPosition> = true;

}  // namespace holdfast

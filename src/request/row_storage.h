#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "request/row_consumer.h"
#include "session/session.h"

namespace holdfast {

// Passes rows to a consumer until it is full, and stores the rest in the session's row chunks.
class StoringSink final : public sql::RowSink {
 public:
  enum class Pausing : std::uint8_t { kWhenFull, kNever };

  StoringSink(SessionEnvironment& environment, Session& session, RowConsumer& consumer,
              sql::ExecutionContext& context, Pausing pausing)
      : environment_(environment),
        session_(session),
        consumer_(consumer),
        context_(context),
        pausing_(pausing) {}

  // The result must have the columns that `source` promised.
  void expect_columns_of(const StatementSource& source) { source_ = &source; }
  // For a portal that the session will store if the consumer becomes full.
  void stage_when_full(const Portal& portal) { unstaged_portal_ = &portal; }

  void start_result(const DescriptionPointer& description) override;
  bool write_row(std::span<const sql::Value> row) override;

  [[nodiscard]] bool returns_rows() const {
    return description_ && (description_->columns || description_->copy_format);
  }
  // Makes the stored rows part of the session. Returns nothing if the consumer took every row,
  // unless `must_keep_columns`, as for a held cursor, which can outlive its table.
  [[nodiscard]] std::optional<StoredRows> finish_storing(bool must_keep_columns);
  // Must be the last call.
  [[nodiscard]] DescriptionPointer take_description() { return std::move(description_); }

 private:
  void store_row(std::span<const sql::Value> row);
  void store_chunk();

  SessionEnvironment& environment_;
  Session& session_;
  RowConsumer& consumer_;
  sql::ExecutionContext& context_;
  Pausing pausing_;
  const StatementSource* source_ = nullptr;
  const Portal* unstaged_portal_ = nullptr;
  DescriptionPointer description_;
  bool is_consumer_full_ = false;
  std::string chunk_;
  std::uint64_t chunk_count_ = 0;
  std::size_t stored_size_ = 0;
};

// The segments of one query in SessionState::row_segments, during one step.
class SessionSegmentStorage final : public sql::SegmentStorage {
 public:
  // `query_number` is that of the query's position.
  SessionSegmentStorage(SessionEnvironment& environment, Session& session, DataAccess& access,
                        QueryNumber query_number)
      : environment_(environment),
        session_(session),
        access_(access),
        query_number_(query_number) {}

  void write_segment(sql::SegmentId id, sql::SharedBytes bytes) override;
  std::vector<sql::SharedBytes> read_segments(std::span<const sql::SegmentRange> ranges) override;
  // Erases the segments that `state` does not need, and returns the number for the new position.
  // Does not suspend.
  [[nodiscard]] QueryNumber finish_step(const std::optional<sql::QueryState>& state);

 private:
  SessionEnvironment& environment_;
  Session& session_;
  DataAccess& access_;
  QueryNumber query_number_;
  std::size_t unpaced_size_ = 0;  // Written since the last wait for the stream.
};

// Passes rows of `rows` to `consumer` until it is full, then erases the chunks that were read.
// Returns what remains. May suspend before the erasure.
StoredRows read_stored_rows(Session& session, StoredRows rows, RowConsumer& consumer,
                            sql::ExecutionContext& context);

}  // namespace holdfast

#pragma once

#include <map>
#include <optional>
#include <string>

#include "request/row_consumer.h"
#include "session/session.h"
#include "sql/executor/locked_rows.h"

namespace holdfast {

// Passes rows to a consumer until it is full, and stores the rest in the session's row chunks.
class StoringSink final : public sql::DeferringRowSink {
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
  // For a query that resumes from the spools that an earlier step has stored.
  void set_spools(const Spools& spools) {
    for (const auto& [id, rows] : spools) input_spools_[id] = {rows, rows.first_chunk_id};
  }

  void start_result(const DescriptionPointer& description) override;
  void set_locked_rows(std::string_view locked_rows) override { locked_rows_ = locked_rows; }
  bool write_row(std::span<const sql::Value> row) override;
  [[nodiscard]] bool has_row_limit() const override { return consumer_.has_row_limit(); }
  void append_spooled_row(sql::SpoolId spool_id, std::string_view row) override;
  void keep_spool(sql::SpoolId spool_id) override;
  void rewind_spool(sql::SpoolId spool_id) override;
  std::optional<std::string_view> read_spooled_row(sql::SpoolId spool_id) override;

  [[nodiscard]] bool returns_rows() const {
    return description_ && (description_->columns || description_->copy_format);
  }
  // Makes the stored rows part of the session. Returns nothing if the consumer took every row,
  // unless `must_keep_columns`, as for a held cursor, which can outlive its table.
  [[nodiscard]] std::optional<StoredRows> finish_storing(bool must_keep_columns);
  // Makes the new spools part of the session, and erases what is not kept of the earlier ones.
  // Returns both kinds. Must precede finish_storing(), and does not suspend.
  [[nodiscard]] Spools finish_spools();
  // Must be the last call.
  [[nodiscard]] DescriptionPointer take_description() { return std::move(description_); }

 private:
  struct InputSpool {
    SpooledRows unread_rows;
    std::uint64_t first_chunk_id = 0;  // At the start of the step.
    std::string_view chunk;            // That of `unread_rows.first_chunk_id`, or empty.
    bool is_kept = false;
  };

  void finish_output_spool();
  void store_row(std::span<const sql::Value> row);
  void store_chunk_if_full();
  void store_chunk();
  void run_on_owner(absl::FunctionRef<void()> function);

  SessionEnvironment& environment_;
  Session& session_;
  RowConsumer& consumer_;
  sql::ExecutionContext& context_;
  Pausing pausing_;
  const StatementSource* source_ = nullptr;
  const Portal* unstaged_portal_ = nullptr;
  DescriptionPointer description_;
  bool is_consumer_full_ = false;
  std::string_view locked_rows_;  // Of the next row.
  std::string chunk_;
  std::uint64_t chunk_count_ = 0;
  std::size_t stored_size_ = 0;
  std::map<sql::SpoolId, InputSpool> input_spools_;
  Spools output_spools_;
  std::optional<sql::SpoolId> output_spool_id_;  // Of the rows in `chunk_`.
};

// Passes rows of `rows` to `consumer` until it is full, then erases the chunks that were read.
// Returns what remains. May suspend before the erasure.
StoredRows read_stored_rows(Session& session, StoredRows rows, RowConsumer& consumer,
                            sql::ExecutionContext& context);

}  // namespace holdfast

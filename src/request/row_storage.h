#pragma once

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
  // For a query that resumes from the candidates that an earlier step has stored.
  void set_candidates(const std::optional<StoredRows>& candidates) {
    candidates_ = candidates;
    if (candidates) first_candidate_chunk_id_ = candidates->first_chunk_id;
  }

  void start_result(const DescriptionPointer& description) override;
  void set_locked_rows(std::string_view locked_rows) override { locked_rows_ = locked_rows; }
  bool write_row(std::span<const sql::Value> row) override;
  [[nodiscard]] bool has_row_limit() const override { return consumer_.has_row_limit(); }
  void store_candidate(std::string_view candidate) override;
  std::optional<std::string_view> read_candidate() override;

  [[nodiscard]] bool returns_rows() const {
    return description_ && (description_->columns || description_->copy_format);
  }
  // Makes the stored rows part of the session. Returns nothing if the consumer took every row,
  // unless `must_keep_columns`, as for a held cursor, which can outlive its table.
  [[nodiscard]] std::optional<StoredRows> finish_storing(bool must_keep_columns);
  // Erases the chunks of set_candidates() from the session. Does not suspend.
  void erase_candidates(bool keeps_unread);
  // Returns those that have not been read.
  [[nodiscard]] const std::optional<StoredRows>& get_candidates() const { return candidates_; }
  // Must be the last call.
  [[nodiscard]] DescriptionPointer take_description() { return std::move(description_); }

 private:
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
  std::optional<StoredRows> candidates_;
  std::uint64_t first_candidate_chunk_id_ = 0;  // At the start of the step.
  std::string_view candidate_chunk_;            // That of `candidates_->first_chunk_id`, or empty.
};

// Passes rows of `rows` to `consumer` until it is full, then erases the chunks that were read.
// Returns what remains. May suspend before the erasure.
StoredRows read_stored_rows(Session& session, StoredRows rows, RowConsumer& consumer,
                            sql::ExecutionContext& context);

}  // namespace holdfast

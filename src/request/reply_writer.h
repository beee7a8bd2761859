#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "request/row_consumer.h"
#include "session/session.h"

namespace holdfast {

// Appends a NoticeResponse to the reply, unless client_min_messages suppresses it.
void append_notice(Session& session, const Settings& settings, postgres::Severity severity,
                   const SqlError& notice);
inline void append_notice(Session& session, postgres::Severity severity, const SqlError& notice) {
  append_notice(session, *session.settings, severity, notice);
}

// Appends a RowDescription, or NoData if `description` has no columns.
void append_result_description(std::string& output, const sql::StatementDescription& description,
                               std::span<const postgres::Format> formats);

// Writes the rows of an Execution into the session's reply, as DataRow or CopyData.
class ReplyWriter final : public RowConsumer {
 public:
  ReplyWriter(SessionEnvironment& environment, Session& session, ReplyBuffer& reply,
              const Execution& execution, std::span<const postgres::Format> formats);

  void start_result(const DescriptionPointer& description, sql::ExecutionContext& context) override;
  bool add_row(std::span<const sql::Value> row) override;
  [[nodiscard]] bool is_full() const override { return is_at_row_limit() || is_reply_full(); }
  [[nodiscard]] bool has_row_limit() const override { return max_row_count_ != 0; }

  // Answers the Describe of a statement that has not called start_result().
  void finish_description();

  [[nodiscard]] bool is_at_row_limit() const {
    return max_row_count_ != 0 && row_count_ >= max_row_count_;
  }
  [[nodiscard]] bool is_copy() const { return description_ && description_->copy_format; }
  // Includes the rows of earlier replies.
  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }
  // Returns the offset of this step's first DataRow in the reply.
  [[nodiscard]] std::size_t get_rows_offset() const { return rows_offset_; }
  [[nodiscard]] std::span<const postgres::Format> get_formats() const { return formats_; }

 private:
  // How a column's values become bytes. All but the last two write into the DataRowBuilder's
  // buffer.
  enum class Encoding : std::uint8_t {
    kDecimal,
    kString,
    kDateTimeText,
    kNumericText,
    kBinaryInt32,
    kBinaryInt64,
    kOtherText,
    kOtherBinary,
  };

  static Encoding choose_encoding(sql::TypeId type, postgres::Format format);
  void append_copy_data(std::span<const sql::Value> row);
  void append_data_row(std::span<const sql::Value> row);
  // Every step delivers a row, so that a request with a long reply before it still advances.
  [[nodiscard]] bool is_reply_full() const {
    return has_added_row_ && earlier_size_ + output_.size() >= kChunkSize;
  }

  SessionEnvironment& environment_;
  Session& session_;
  ReplyBuffer& reply_;
  std::string& output_;
  std::size_t earlier_size_;  // Of the reply before `output_`.
  std::span<const postgres::Format> formats_;
  DescriptionPointer description_;
  sql::ExecutionContext* context_ = nullptr;
  std::uint64_t max_row_count_;
  std::uint64_t row_count_ = 0;
  std::size_t rows_offset_ = 0;
  bool needs_copy_header_;
  DescriptionKind pending_description_;
  bool has_added_row_ = false;
  absl::InlinedVector<Encoding, 32> encodings_;  // One for each column.
};

}  // namespace holdfast

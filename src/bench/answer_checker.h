#pragma once

#include <bitset>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/workload.h"
#include "protocol/postgres_messages.h"

namespace holdfast::bench {

// The progress of checking the answer to one statement.
struct Answer {
  std::int64_t row_count = 0;
  bool has_tag = false;
  std::int64_t max_free_seat_count = 0;   // For kSearch.
  std::int64_t booking_id = 0;            // Of the latest row.
  std::int64_t loaded_booking_count = 0;  // The rows so far that load.sql inserted.
  std::string defect;                     // The first one found; empty if the answer is correct.
};

// Checks answers against the data of load.sql and against the commits that this process has seen
// acknowledged. Sales by other processes are unknown, so any free seat may appear as sold.
class AnswerChecker {
 public:
  explicit AnswerChecker(std::int64_t service_count);

  // Call when the statement is sent.
  [[nodiscard]] Answer start_answer(const Transaction& transaction) const;
  // Both take the body of the message, and throw SqlException if it is malformed.
  void check_row(const Transaction& transaction, std::string_view body, Answer& answer);
  static void check_tag(const Transaction& transaction, std::string_view body, Answer& answer);
  // Call for the ReadyForQuery of a statement that did not fail. Records the sale of a kCommit.
  void finish_answer(const Transaction& transaction, postgres::TransactionStatus status,
                     Answer& answer);

 private:
  class Row;

  void check_seat_row(const Transaction& transaction, std::int64_t row_index, Row& row) const;
  void check_lookup_row(std::int64_t customer_id, Row& row, Answer& answer) const;
  [[nodiscard]] std::int64_t get_loaded_booking_count() const;

  std::int64_t service_count_;
  std::vector<std::bitset<kSeatCount>> sold_seats_;  // By service, coach and leg.
  std::vector<postgres::FieldValue> fields_;
};

}  // namespace holdfast::bench

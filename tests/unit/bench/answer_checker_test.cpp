#include "bench/answer_checker.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include "protocol/data_row_builder.h"

namespace holdfast::bench {
namespace {

using enum StatementKind;
using postgres::TransactionStatus;
// Each row is its comma-separated columns.
using Rows = std::vector<std::string>;

constexpr Variables kVariables{.service_id = 3,
                               .coach = 2,
                               .first_seat = 26,
                               .last_seat = 50,
                               .seat = 27,
                               .leg = 2,
                               .leg_count = 2,
                               .first_leg = 1,
                               .last_leg = 2,
                               .customer_id = 1};

class AnswerCheckerTest : public testing::Test {
 protected:
  std::string find_defect(StatementKind kind, const Rows& rows, std::string_view tag,
                          std::optional<TransactionStatus> status = std::nullopt) {
    const Transaction transaction{kind, kVariables};
    Answer answer = checker_.start_answer(transaction);
    for (const std::string& row : rows) {
      const std::vector<std::string> columns = absl::StrSplit(row, ',');
      std::string message;
      postgres::DataRowBuilder::Buffer buffer;
      postgres::DataRowBuilder builder(message, buffer, columns.size());
      for (const std::string& column : columns)
        builder.append_field([&](std::string& field) { field += column; });
      builder.finish();
      checker_.check_row(transaction, message.substr(postgres::kHeaderSize), answer);
    }
    if (!tag.empty()) AnswerChecker::check_tag(transaction, std::string(tag) + '\0', answer);
    checker_.finish_answer(transaction,
                           status.value_or(kind < kCommit ? TransactionStatus::kInTransaction
                                                          : TransactionStatus::kIdle),
                           answer);
    return answer.defect;
  }

 private:
  AnswerChecker checker_{10};
};

Rows make_loaded_seat_rows(int first_seat, int last_seat) {
  Rows rows;
  for (int seat = first_seat; seat <= last_seat; ++seat) {
    for (int leg = 1; leg <= kLegCount; ++leg) {
      rows.push_back(
          absl::StrCat(seat, ",", leg, seat % 2 == 0 && leg <= 5 ? ",sold" : ",free", ",1300"));
    }
  }
  return rows;
}

TEST_F(AnswerCheckerTest, ChecksTagsAndTransactionStatus) {
  EXPECT_EQ(find_defect(kUpdateSeats, {}, "UPDATE 2"), "");
  EXPECT_EQ(find_defect(kUpdateSeats, {}, "UPDATE 1"), "the tag is UPDATE 1, expected UPDATE 2");
  EXPECT_EQ(find_defect(kCommit, {}, "ROLLBACK"), "the tag is ROLLBACK, expected COMMIT");
  EXPECT_EQ(find_defect(kDeclare, {}, ""), "CommandComplete is missing");
  EXPECT_EQ(find_defect(kInsertTicket, {}, "INSERT 0 1", TransactionStatus::kIdle),
            "the transaction status is I, expected T");
}

TEST_F(AnswerCheckerTest, ChecksSingleRows) {
  const std::string service = "Station 3,Station 43,2030-01-01 00:15:00+00,13.00";
  EXPECT_EQ(find_defect(kSelectService, {service}, "SELECT 1"), "");
  EXPECT_EQ(find_defect(kSelectService, {service + ",1"}, "SELECT 1"),
            "the column count of row 1 is 5, expected 4");
  EXPECT_EQ(find_defect(kSelectService, {"Station 3"}, "SELECT 1"),
            "destination of row 1 is NULL or missing, expected a value");
  EXPECT_EQ(find_defect(kSelectService, {service, service}, "SELECT 1"),
            "the row count is 2, expected 1");
  EXPECT_EQ(find_defect(kInsertBooking, {"4001"}, "INSERT 0 1"), "");
  EXPECT_NE(find_defect(kInsertBooking, {"4000"}, "INSERT 0 1"), "");
}

TEST_F(AnswerCheckerTest, ChecksCursorPositionAndOrder) {
  EXPECT_EQ(find_defect(kFetchSecond, make_loaded_seat_rows(36, 45), "FETCH 100"), "");
  EXPECT_EQ(find_defect(kFetchSecond, make_loaded_seat_rows(26, 35), "FETCH 100"),
            "seat of row 1 is 26, expected 36");
  EXPECT_EQ(find_defect(kFetchRest, make_loaded_seat_rows(46, 49), "FETCH 40"),
            "the row count is 40, expected 50");
  Rows rows = make_loaded_seat_rows(46, 50);
  std::swap(rows[6], rows[7]);
  EXPECT_EQ(find_defect(kFetchRest, rows, "FETCH 50"), "leg of row 7 is 8, expected 7");
}

TEST_F(AnswerCheckerTest, DetectsTheLossOfAnAcknowledgedCommit) {
  const Rows rows = make_loaded_seat_rows(26, 35);
  EXPECT_EQ(find_defect(kRollback, {}, "ROLLBACK"), "");
  EXPECT_EQ(find_defect(kFetchFirst, rows, "FETCH 100"), "");
  EXPECT_EQ(find_defect(kSearch, {"50"}, "SELECT 1"), "");
  EXPECT_EQ(find_defect(kCommit, {}, "COMMIT"), "");
  EXPECT_EQ(find_defect(kFetchFirst, rows, "FETCH 100"), "status of row 11 is free, expected sold");
  EXPECT_EQ(find_defect(kSearch, {"50"}, "SELECT 1"), "count of row 1 is 50, expected 0 to 49");
}

TEST_F(AnswerCheckerTest, ChecksLookups) {
  const Rows loaded{"3001,time,90.00,8,5,2,1,5,Passenger 1",
                    "2001,time,80.00,6,1,2,1,5,Passenger 1",
                    "1001,time,65.00,3,5,2,1,5,Passenger 1", "1,time,55.00,1,1,2,1,5,Passenger 1"};
  const std::string added = "5000,time,26.00,3,2,27,1,2,Passenger 1";
  EXPECT_EQ(find_defect(kLookup, loaded, "SELECT 4"), "");
  EXPECT_EQ(find_defect(kLookup, {added, loaded[0], loaded[1], loaded[2], loaded[3]}, "SELECT 5"),
            "");
  EXPECT_EQ(find_defect(kLookup, {added, loaded[0], loaded[1], loaded[2]}, "SELECT 4"),
            "the row count is 4, expected 5");
  EXPECT_EQ(find_defect(kLookup, {loaded[0], loaded[2]}, "SELECT 2"),
            "booking_id of row 2 is 1001, expected 2001");
  EXPECT_EQ(find_defect(kLookup, {added, added}, "SELECT 2"),
            "booking_id of row 2 is 5000, expected 1 to 4999");
  EXPECT_EQ(find_defect(kLookup, {"5000,time,27.00,3,2,27,1,2,Passenger 1"}, "SELECT 1"),
            "total of row 1 is 27, expected 26");
}

}  // namespace
}  // namespace holdfast::bench

#include "bench/answer_checker.h"

#include <absl/time/civil_time.h>
#include <fmt/format.h>

#include <charconv>
#include <limits>
#include <optional>

namespace holdfast::bench {
namespace {

using enum StatementKind;

// load.sql sells legs 1 to 5 of each even seat, and gives each customer 4 of these bookings.
constexpr int kLastLoadedLeg = 5;
constexpr int kLoadedBookingsPerCustomer = kLoadedBookingsPerService / kCustomersPerService;
constexpr int kFetchSize = 100;
constexpr int kLookupLimit = 5;
constexpr std::int64_t kMaxBookingId = std::numeric_limits<std::int64_t>::max();

std::size_t get_leg_index(const Variables& variables, std::int64_t leg) {
  return ((variables.service_id - 1) * kCoachCount + variables.coach - 1) * kLegCount + leg - 1;
}

void report_defect(Answer& answer, std::string defect) {
  if (answer.defect.empty()) answer.defect = std::move(defect);
}

std::int64_t get_expected_row_count(StatementKind kind, const Answer& answer) {
  switch (kind) {
    case kSelectService:
    case kInsertBooking:
    case kTicketLookup:
    case kSearch:
      return 1;
    case kFetchFirst:
    case kFetchSecond:
      return kFetchSize;
    case kFetchRest:
      return kSeatsPerBlock * kLegCount - 2 * kFetchSize;
    case kLookup:
      return answer.row_count > answer.loaded_booking_count ? kLookupLimit
                                                            : kLoadedBookingsPerCustomer;
    default:
      return 0;
  }
}

std::string format_departure_time(std::int64_t service_id) {
  const absl::CivilMinute time = absl::CivilMinute(2030, 1, 1, 0, 0) + 5 * service_id;
  return fmt::format("{}-{:02}-{:02} {:02}:{:02}:00+00", time.year(), time.month(), time.day(),
                     time.hour(), time.minute());
}

}  // namespace

// Reads the columns of a row from left to right, and reports the first mismatch.
class AnswerChecker::Row {
 public:
  Row(const std::vector<postgres::FieldValue>& fields, Answer& answer)
      : fields_(fields), answer_(answer) {}

  std::string_view read_text(std::string_view column) {
    const std::size_t index = next_index_++;
    if (index < fields_.size() && fields_[index]) return *fields_[index];
    report_mismatch(column, "NULL or missing", "a value");
    return {};
  }

  void expect_text(std::string_view column, std::string_view expected) {
    if (const std::string_view text = read_text(column); text != expected)
      report_mismatch(column, text, expected);
  }

  // The text must be an integer followed by `suffix`. Returns `minimum` after a mismatch.
  std::int64_t read_integer(std::string_view column, std::int64_t minimum, std::int64_t maximum,
                            std::string_view suffix = {}) {
    const std::string_view text = read_text(column);
    std::int64_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error == std::errc() && text.substr(end - text.data()) == suffix && value >= minimum &&
        value <= maximum) {
      return value;
    }
    report_mismatch(column, text,
                    minimum == maximum ? fmt::format("{}{}", minimum, suffix)
                                       : fmt::format("{} to {}", minimum, maximum));
    return minimum;
  }

  void expect_integer(std::string_view column, std::int64_t expected,
                      std::string_view suffix = {}) {
    read_integer(column, expected, expected, suffix);
  }

  void expect_end() {
    if (next_index_ != fields_.size()) {
      report_mismatch("the column count", std::to_string(fields_.size()),
                      std::to_string(next_index_));
    }
  }

  void report_mismatch(std::string_view column, std::string_view actual,
                       std::string_view expected) {
    report_defect(answer_, fmt::format("{} of row {} is {}, expected {}", column,
                                       answer_.row_count + 1, actual, expected));
  }

 private:
  const std::vector<postgres::FieldValue>& fields_;
  Answer& answer_;
  std::size_t next_index_ = 0;
};

AnswerChecker::AnswerChecker(std::int64_t service_count)
    : service_count_(service_count), sold_seats_(service_count * kCoachCount * kLegCount) {
  std::bitset<kSeatCount> even_seats;
  for (int seat = 2; seat <= kSeatCount; seat += 2) even_seats.set(seat - 1);
  for (std::size_t index = 0; index < sold_seats_.size(); ++index) {
    if (index % kLegCount < kLastLoadedLeg) sold_seats_[index] = even_seats;
  }
}

Answer AnswerChecker::start_answer(const Transaction& transaction) const {
  if (transaction.statement != kSearch) return {};
  const auto& seats = sold_seats_[get_leg_index(transaction.variables, transaction.variables.leg)];
  return {.max_free_seat_count = kSeatCount - static_cast<std::int64_t>(seats.count())};
}

void AnswerChecker::check_row(const Transaction& transaction, std::string_view body,
                              Answer& answer) {
  postgres::decode_data_row(body, fields_);
  Row row(fields_, answer);
  const std::int64_t service_id = transaction.variables.service_id;
  switch (transaction.statement) {
    case kSelectService:
      row.expect_text("origin", fmt::format("Station {}", service_id % 40));
      row.expect_text("destination", fmt::format("Station {}", 40 + service_id % 37));
      row.expect_text("departs_at", format_departure_time(service_id));
      row.expect_integer("base_fare", get_base_fare(service_id), ".00");
      break;
    case kFetchFirst:
      check_seat_row(transaction, answer.row_count, row);
      break;
    case kFetchSecond:
      check_seat_row(transaction, kFetchSize + answer.row_count, row);
      break;
    case kFetchRest:
      check_seat_row(transaction, 2 * kFetchSize + answer.row_count, row);
      break;
    case kInsertBooking:
      answer.booking_id =
          row.read_integer("booking_id", get_loaded_booking_count() + 1, kMaxBookingId);
      break;
    case kSearch:
      row.read_integer("count", 0, answer.max_free_seat_count);
      break;
    case kTicketLookup:
      row.expect_integer("customer_id", transaction.variables.customer_id);
      row.expect_integer("total", kLastLoadedLeg * get_base_fare(service_id), ".00");
      row.expect_integer("coach", transaction.variables.coach);
      row.expect_integer("seat", transaction.variables.seat);
      row.expect_text("passenger", fmt::format("Passenger {}", transaction.variables.customer_id));
      break;
    case kLookup:
      check_lookup_row(transaction.variables.customer_id, row, answer);
      break;
    default:
      break;
  }
  row.expect_end();
  ++answer.row_count;
}

void AnswerChecker::check_tag(const Transaction& transaction, std::string_view body,
                              Answer& answer) {
  const StatementKind kind = transaction.statement;
  std::int64_t row_count = get_expected_row_count(kind, answer);
  if (answer.row_count != row_count) {
    report_defect(answer,
                  fmt::format("the row count is {}, expected {}", answer.row_count, row_count));
  }
  if (kind == kUpdateSeats) row_count = transaction.variables.leg_count;
  if (kind == kInsertTicket) row_count = 1;
  std::string expected_tag(get_definition(kind).tag);
  if (row_count > 0) expected_tag.append(" ").append(std::to_string(row_count));
  if (const std::string_view tag = postgres::decode_command_complete(body); tag != expected_tag) {
    report_defect(answer, fmt::format("the tag is {}, expected {}", tag, expected_tag));
  }
  if (std::exchange(answer.has_tag, true)) report_defect(answer, "CommandComplete is repeated");
}

void AnswerChecker::finish_answer(const Transaction& transaction,
                                  postgres::TransactionStatus status, Answer& answer) {
  if (!answer.has_tag) report_defect(answer, "CommandComplete is missing");
  const auto expected_status = transaction.statement < kCommit || transaction.statement == kClose
                                   ? postgres::TransactionStatus::kInTransaction
                                   : postgres::TransactionStatus::kIdle;
  if (status != expected_status) {
    report_defect(
        answer, fmt::format("the transaction status is {}, expected {}", static_cast<char>(status),
                            static_cast<char>(expected_status)));
  }
  if (!answer.defect.empty()) return;
  for (const Variables& booking : list_committed_bookings(transaction)) {
    for (std::int64_t leg = booking.first_leg; leg <= booking.last_leg; ++leg) {
      sold_seats_[get_leg_index(booking, leg)].set(booking.seat - 1);
    }
  }
}

// The row is locked, so every acknowledged sale of it precedes this read.
void AnswerChecker::check_seat_row(const Transaction& transaction, std::int64_t row_index,
                                   Row& row) const {
  const Variables& booking = transaction.variables;
  const std::int64_t seat = booking.first_seat + row_index / kLegCount;
  const std::int64_t leg = 1 + row_index % kLegCount;
  row.expect_integer("seat", seat);
  row.expect_integer("leg", leg);
  const bool is_sold = seat <= kSeatCount && sold_seats_[get_leg_index(booking, leg)][seat - 1];
  if (const std::string_view status = row.read_text("status");
      status != "sold" && (is_sold || status != "free")) {
    row.report_mismatch("status", status, is_sold ? "sold" : "free or sold");
  }
  row.expect_integer("fare_cents", 100 * get_base_fare(booking.service_id));
}

// New bookings come first, and then the loaded ones without a gap.
void AnswerChecker::check_lookup_row(std::int64_t customer_id, Row& row, Answer& answer) const {
  const std::int64_t next_loaded_id =
      customer_id + (kLoadedBookingsPerCustomer - 1 - answer.loaded_booking_count) *
                        kCustomersPerService * service_count_;
  answer.booking_id = row.read_integer(
      "booking_id", 1, answer.row_count == 0 ? kMaxBookingId : answer.booking_id - 1);
  row.read_text("created_at");
  const std::int64_t total = row.read_integer("total", 1, kMaxBookingId, ".00");
  const bool is_loaded = answer.booking_id <= get_loaded_booking_count();
  const auto read_column = [&](std::string_view column, std::int64_t loaded_value,
                               std::int64_t minimum, std::int64_t maximum) {
    return row.read_integer(column, is_loaded ? loaded_value : minimum,
                            is_loaded ? loaded_value : maximum);
  };
  if (is_loaded) {
    ++answer.loaded_booking_count;
    if (answer.booking_id != next_loaded_id) {
      row.report_mismatch("booking_id", std::to_string(answer.booking_id),
                          std::to_string(next_loaded_id));
    }
  }
  const std::int64_t index = answer.booking_id - 1;
  const std::int64_t service_id =
      read_column("service_id", 1 + index / kLoadedBookingsPerService, 1, service_count_);
  read_column("coach", 1 + index / kLoadedBookingsPerCoach % kCoachCount, 1, kCoachCount);
  read_column("seat", 2 + index % kLoadedBookingsPerCoach * 2, 1, kSeatCount);
  const std::int64_t first_leg = read_column("first_leg", 1, 1, kLegCount);
  const std::int64_t last_leg = read_column("last_leg", kLastLoadedLeg, first_leg, kLegCount);
  row.expect_text("passenger", fmt::format("Passenger {}", customer_id));
  if (const std::int64_t expected_total = get_base_fare(service_id) * (last_leg - first_leg + 1);
      total != expected_total) {
    row.report_mismatch("total", std::to_string(total), std::to_string(expected_total));
  }
}

std::int64_t AnswerChecker::get_loaded_booking_count() const {
  return kLoadedBookingsPerService * service_count_;
}

}  // namespace holdfast::bench

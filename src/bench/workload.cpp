#include "bench/workload.h"

#include <array>
#include <numbers>
#include <numeric>
#include <utility>

namespace holdfast::bench {
namespace {

constexpr double kZipfExponent = 1.01;

constexpr std::array<StatementDefinition, kStatementKindCount> kDefinitions{{
    {"begin", "BEGIN ISOLATION LEVEL SERIALIZABLE", "BEGIN"},
    {"select service",
     "SELECT origin, destination, departs_at, base_fare FROM services WHERE service_id = "
     ":service_id",
     "SELECT"},
    {"declare",
     "DECLARE seat_map CURSOR FOR SELECT seat, leg, status, fare_cents FROM seat_legs "
     "WHERE service_id = :service_id AND coach = :coach AND seat BETWEEN :first_seat AND "
     ":last_seat "
     "ORDER BY seat, leg FOR UPDATE",
     "DECLARE CURSOR"},
    {"first fetch", "FETCH 100 FROM seat_map", "FETCH", true},
    {"second fetch", "FETCH 100 FROM seat_map", "FETCH", true},
    {"fetch all", "FETCH ALL FROM seat_map", "FETCH"},
    {"insert booking",
     "INSERT INTO bookings (customer_id, service_id, total) "
     "VALUES (:customer_id, :service_id, CAST(:base_fare AS numeric) * CAST(:leg_count AS int)) "
     "RETURNING booking_id",
     "INSERT 0"},
    {"update seats",
     "UPDATE seat_legs SET status = 'sold', booking_id = :booking_id, sale_count = sale_count + 1 "
     "WHERE service_id = :service_id AND coach = :coach AND seat = :seat "
     "AND leg BETWEEN :first_leg AND :last_leg",
     "UPDATE"},
    {"insert ticket",
     "INSERT INTO tickets "
     "(booking_id, ticket_no, service_id, coach, seat, first_leg, last_leg, passenger) "
     "VALUES (:booking_id, 1, :service_id, :coach, :seat, :first_leg, :last_leg, "
     "'Passenger ' || CAST(:customer_id AS text))",
     "INSERT 0", true},
    {"commit", "COMMIT", "COMMIT"},
    {"rollback", "ROLLBACK", "ROLLBACK"},
    {"search",
     "SELECT count(*) FROM seat_legs "
     "WHERE service_id = :service_id AND coach = :coach AND leg = :leg AND status = 'free'",
     "SELECT"},
    {"lookup",
     "SELECT b.booking_id, b.created_at, b.total, t.service_id, t.coach, t.seat, t.first_leg, "
     "t.last_leg, t.passenger FROM bookings b JOIN tickets t ON t.booking_id = b.booking_id "
     "WHERE b.customer_id = :customer_id ORDER BY b.booking_id DESC LIMIT 5",
     "SELECT"},
    {"ticket lookup",
     "SELECT b.customer_id, b.total, t.coach, t.seat, t.passenger FROM bookings b JOIN tickets t "
     "USING (booking_id, service_id) WHERE service_id = :service_id AND booking_id = :booking_id",
     "SELECT"},
    {"close", "CLOSE seat_map", "CLOSE CURSOR"},
    {"journey commit", "COMMIT", "COMMIT"},
}};

std::int64_t find_rank_stride(std::int64_t service_count) {
  auto stride = static_cast<std::int64_t>(static_cast<double>(service_count) / std::numbers::phi);
  while (std::gcd(stride, service_count) != 1) ++stride;
  return stride;
}

}  // namespace

const StatementDefinition& get_definition(StatementKind kind) {
  return kDefinitions[static_cast<std::size_t>(kind)];
}

std::vector<Variables> list_committed_bookings(const Transaction& transaction) {
  if (transaction.statement == StatementKind::kCommit) return {transaction.variables};
  if (transaction.statement != StatementKind::kJourneyCommit) return {};
  return {*transaction.other_booking, transaction.variables};
}

TransactionGenerator::TransactionGenerator(std::int64_t service_count, std::uint64_t seed,
                                           std::optional<std::uint64_t> journey_percent)
    : service_count_(service_count),
      journey_percent_(journey_percent),
      rank_stride_(find_rank_stride(service_count)),
      random_(seed),
      search_ranks_(service_count - 1, kZipfExponent) {}

Transaction TransactionGenerator::generate_transaction() {
  switch (generate_integer(1, 6)) {
    case 1: {
      Transaction transaction{StatementKind::kBegin, generate_booking()};
      if (!journey_percent_ || std::cmp_greater(generate_integer(1, 100), *journey_percent_))
        return transaction;
      Variables& second = transaction.other_booking.emplace(transaction.variables);
      while (second.service_id == transaction.variables.service_id) second = generate_booking();
      // Journeys that lock their services in one order cannot deadlock.
      if (second.service_id < transaction.variables.service_id)
        std::swap(second, transaction.variables);
      return transaction;
    }
    case 2:
      return {StatementKind::kSearch,
              {.service_id = get_service_id(search_ranks_(random_)),
               .coach = generate_integer(1, kCoachCount),
               .leg = generate_integer(1, kLegCount)}};
    default:
      if (journey_percent_) {
        const std::int64_t index =
            generate_integer(0, kLoadedBookingsPerService * service_count_ - 1);
        return {StatementKind::kTicketLookup,
                {.service_id = 1 + index / kLoadedBookingsPerService,
                 .coach = 1 + index / kLoadedBookingsPerCoach % kCoachCount,
                 .seat = 2 + index % kLoadedBookingsPerCoach * 2,
                 .customer_id = 1 + index % (kCustomersPerService * service_count_),
                 .booking_id = 1 + index}};
      }
      return {StatementKind::kLookup,
              {.customer_id = generate_integer(1, kCustomersPerService * service_count_)}};
  }
}

std::int64_t TransactionGenerator::generate_integer(std::int64_t minimum, std::int64_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random_);
}

Variables TransactionGenerator::generate_booking() {
  // The hot set is 10% of the services and receives 20% of the bookings.
  const std::int64_t hot_count = service_count_ / 10;
  const bool is_hot = generate_integer(1, 100) <= 20;
  Variables booking;
  booking.service_id = get_service_id(is_hot ? generate_integer(0, hot_count - 1)
                                             : generate_integer(hot_count, service_count_ - 1));
  booking.coach = generate_integer(1, kCoachCount);
  booking.first_seat = 1 + kSeatsPerBlock * generate_integer(0, kSeatCount / kSeatsPerBlock - 1);
  booking.last_seat = booking.first_seat + kSeatsPerBlock - 1;
  booking.seat = generate_integer(booking.first_seat, booking.last_seat);
  booking.leg_count = generate_integer(1, kLegCount);
  booking.first_leg = generate_integer(1, kLegCount + 1 - booking.leg_count);
  booking.last_leg = booking.first_leg + booking.leg_count - 1;
  booking.customer_id = generate_integer(1, kCustomersPerService * service_count_);
  booking.base_fare = get_base_fare(booking.service_id);
  return booking;
}

std::int64_t TransactionGenerator::get_service_id(std::int64_t rank) const {
  return 1 + (rank + 1) * rank_stride_ % service_count_;
}

}  // namespace holdfast::bench

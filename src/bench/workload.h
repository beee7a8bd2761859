#pragma once

// The statements and the random choices of the pgbench scripts in bench/workload.

#include <absl/random/zipf_distribution.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <string_view>
#include <vector>

namespace holdfast::bench {

inline constexpr int kMinServiceCount = 10;
inline constexpr int kCoachCount = 8;
inline constexpr int kSeatCount = 100;
inline constexpr int kLegCount = 10;
inline constexpr int kSeatsPerBlock = 25;
inline constexpr int kCustomersPerService = 100;
inline constexpr int kLoadedBookingsPerCoach = kSeatCount / 2;
inline constexpr int kLoadedBookingsPerService = kCoachCount * kLoadedBookingsPerCoach;
// A booking, a search and four lookups are 15 statements.
inline constexpr double kStatementsPerTransaction = 2.5;
// One transaction in six is a booking, and the second booking of a journey has 9 statements.
inline constexpr double kStatementsPerJourneyPercent = 9.0 / 6 / 100;

// A booking runs kBegin to kInsertTicket in this order, and then kCommit or kRollback.
enum class StatementKind : std::uint8_t {
  kBegin,
  kSelectService,
  kDeclare,
  kFetchFirst,  // Waits while another booking holds the block.
  kFetchSecond,
  kFetchRest,
  kInsertBooking,
  kUpdateSeats,
  kInsertTicket,
  kCommit,
  kRollback,
  kSearch,
  kLookup,
  // Only with --journeys.
  kTicketLookup,  // Replaces kLookup, which has no shard key.
  kClose,         // Between the two bookings of a journey.
  kJourneyCommit,
};
inline constexpr std::size_t kStatementKindCount =
    static_cast<std::size_t>(StatementKind::kJourneyCommit) + 1;

struct StatementDefinition {
  std::string_view name;
  std::string_view text;  // With pgbench variables, such as :service_id.
  std::string_view tag;   // Without the row count.
  bool is_followed_by_think_time = false;
};

const StatementDefinition& get_definition(StatementKind kind);

// The pgbench variables of one transaction. Those that its statements do not use are 0.
struct Variables {
  std::int64_t service_id = 0;
  std::int64_t coach = 0;
  std::int64_t first_seat = 0;
  std::int64_t last_seat = 0;
  std::int64_t seat = 0;
  std::int64_t leg = 0;
  std::int64_t leg_count = 0;
  std::int64_t first_leg = 0;
  std::int64_t last_leg = 0;
  std::int64_t customer_id = 0;
  std::int64_t base_fare = 0;
  std::int64_t booking_id = 0;  // Set from the answer to kInsertBooking.

  friend bool operator==(const Variables&, const Variables&) = default;
};

struct Transaction {
  StatementKind statement = StatementKind::kBegin;  // The one in progress, or the next.
  Variables variables;
  // Of a journey: the booking that follows, or once that has started, the one before it.
  std::optional<Variables> other_booking;
  bool is_second_booking = false;
};

// Returns the bookings that the success of the current statement commits.
std::vector<Variables> list_committed_bookings(const Transaction& transaction);

// As assigned by load.sql.
inline std::int64_t get_base_fare(std::int64_t service_id) { return 10 + service_id % 50; }

// Equal arguments give equal sequences.
class TransactionGenerator {
 public:
  // Precondition: `service_count` is at least kMinServiceCount.
  TransactionGenerator(std::int64_t service_count, std::uint64_t seed,
                       std::optional<std::uint64_t> journey_percent = std::nullopt);

  Transaction generate_transaction();

 private:
  std::int64_t generate_integer(std::int64_t minimum, std::int64_t maximum);
  Variables generate_booking();
  // Scatters the popular services over the key space. Rank 0 is the most popular.
  [[nodiscard]] std::int64_t get_service_id(std::int64_t rank) const;

  std::int64_t service_count_;
  std::optional<std::uint64_t> journey_percent_;
  std::int64_t rank_stride_;  // Coprime to service_count_.
  std::mt19937_64 random_;
  absl::zipf_distribution<std::int64_t> search_ranks_;
};

}  // namespace holdfast::bench

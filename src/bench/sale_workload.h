#pragma once

// What the buyers of a sale opening send to the tables of bench/workload/sale.sql.

#include <array>
#include <compare>
#include <cstdint>
#include <string_view>

namespace holdfast::bench {

inline constexpr int kSaleTrainCount = 8;
inline constexpr int kSaleSeatCount = 1000;  // Of each train.

enum class BuyerStep : std::uint8_t {
  kLogIn,
  kPrepare,
  kSearch,
  kBegin,
  kLockChosenSeat,
  kLockAnySeat,
  kUpdateSeat,
  kInsertTicket,
  kSetIdleTimeout,
  kCommit,
  kRollback,
};

struct BuyerStepDefinition {
  std::string_view name;
  std::string_view text;  // Its parameters are a prefix of the train, the seat and the buyer.
  int parameter_count = 0;
  std::string_view tag;  // Empty if the row count varies.
};

// By BuyerStep.
inline constexpr auto kBuyerSteps = std::to_array<BuyerStepDefinition>({
    {"login"},
    {"prepare"},
    {"search", "SELECT count(*) FROM sale_seats WHERE train = $1 AND buyer_id IS NULL", 1,
     "SELECT 1"},
    {"begin", "", 0, "BEGIN"},  // The text depends on the isolation level.
    {"lock chosen seat",
     "SELECT seat FROM sale_seats WHERE train = $1 AND seat = $2 AND buyer_id IS NULL "
     "FOR UPDATE NOWAIT",
     2},
    {"lock any seat",
     "SELECT seat FROM sale_seats WHERE train = $1 AND buyer_id IS NULL ORDER BY seat LIMIT 1 "
     "FOR UPDATE SKIP LOCKED",
     1},
    {"update seat", "UPDATE sale_seats SET buyer_id = $3 WHERE train = $1 AND seat = $2", 3,
     "UPDATE 1"},
    {"insert ticket", "INSERT INTO sale_tickets (train, seat, buyer_id) VALUES ($1, $2, $3)", 3,
     "INSERT 0 1"},
    {"set idle timeout", "SET LOCAL idle_in_transaction_session_timeout = '3s'", 0, "SET"},
    {"commit", "COMMIT", 0, "COMMIT"},
    {"rollback", "ROLLBACK", 0, "ROLLBACK"},
});

struct Purchase {
  std::int64_t train = 0;
  std::int64_t seat = 0;
  std::int64_t buyer_id = 0;

  friend auto operator<=>(const Purchase&, const Purchase&) = default;
};

}  // namespace holdfast::bench

#pragma once

#include "simulation/journey_workload.h"

namespace holdfast::testing {

// Moves shards beside a JourneyWorkload. The database starts with two of the world's three pairs,
// gains the third, and then loses the second. Its functions suspend a task of the connection's
// gateway, which may be cancelled at any point.
class ShardMapWorkload {
 public:
  static constexpr std::size_t kInitialPairCount = 2;

  ShardMapWorkload(SimulatedWorld& world, JourneyWorkload& journeys)
      : world_(world), journeys_(journeys) {}

  void create_tables(DatabaseConnection& connection);
  void change_map(DatabaseConnection& connection);
  // Inserts one row for each key, in one statement.
  void insert_events(DatabaseConnection& connection);
  // Precondition: no transaction is running.
  void check_events(DatabaseConnection& connection);

  enum class Stage : std::uint8_t { kInitial, kReserved, kActivated, kRemoved };
  [[nodiscard]] Stage get_stage() const { return stage_; }

 private:
  bool run_change(DatabaseConnection& connection, const std::string& call);

  SimulatedWorld& world_;
  JourneyWorkload& journeys_;
  Stage stage_ = Stage::kInitial;
  std::int64_t started_insert_count_ = 0;
  std::int64_t acknowledged_insert_count_ = 0;
};

}  // namespace holdfast::testing

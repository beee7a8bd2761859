#pragma once

#include <deque>
#include <map>
#include <string>

#include "simulation/journey_history.h"
#include "simulation/simulated_database.h"

namespace holdfast::testing {

// Transactions that append to and read lists on several pairs, beside schema changes and writes of
// a copied table. Its functions suspend a task of the connection's gateway.
class JourneyWorkload {
 public:
  explicit JourneyWorkload(SimulatedWorld& world);

  void create_tables(DatabaseConnection& connection);
  // The task may be cancelled at any point.
  void run_transaction(DatabaseConnection& connection);
  // Precondition of both: no transaction is running.
  void check_history(DatabaseConnection& connection);
  // Returns a description of the pair's catalog and copied table.
  std::vector<std::vector<std::int64_t>> read_copied_state(DatabaseConnection& pair_connection);
  // Records the error, if any. Returns whether there is none.
  bool check_result(const QueryResult& result);

  std::uint64_t commit_count = 0;
  std::map<std::string, std::string> messages_by_sqlstate;  // Of the errors so far.

 private:
  std::vector<std::int64_t> choose_keys();
  bool read_length(DatabaseConnection& connection, ListTransaction& transaction, std::int64_t key);
  bool read_all_lengths(DatabaseConnection& connection, ListTransaction& transaction);
  bool append_to_list(DatabaseConnection& connection, std::size_t id, std::int64_t key);
  bool run_block(DatabaseConnection& connection, std::size_t id);
  void finish_transaction(ListTransaction& transaction, bool is_committed);

  SimulatedWorld& world_;
  std::int64_t key_count_;
  std::deque<ListTransaction> history_;
};

}  // namespace holdfast::testing

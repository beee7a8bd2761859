#pragma once

#include <functional>
#include <string>
#include <vector>

#include "simulation/sql_connection.h"

namespace holdfast::testing {

// Each probe has tables of its own, so nothing but its own sessions may make it wait or fail.
// A probe calls `pause` between statements.
std::vector<std::string> make_probe_schema();

// Queues sessions for one row in a known order, and checks that they get it in that order.
class QueueProbe {
 public:
  QueueProbe(SimulatedWorld& world, ClientProcess& process, PauseFunction pause);

  void run_round();

 private:
  // Returns false if a session ended first.
  bool wait_until_queued(int waiter_id, const Task& waiter_task);

  SimulatedWorld& world_;
  ClientProcess& process_;
  PauseFunction pause_;
  SqlConnection holder_;
  SqlConnection observer_;
  std::vector<std::unique_ptr<SqlConnection>> waiters_;
};

// Runs statements that span many frames, so that takeovers land inside them, and checks that each
// has its whole effect once.
class BulkProbe {
 public:
  BulkProbe(SimulatedWorld& world, ClientProcess& process, PauseFunction pause);

  void run_round();

 private:
  // Returns false if the session has ended.
  bool expect_rows(const std::string& text,
                   const std::vector<std::vector<std::int64_t>>& rows = {});

  SimulatedWorld& world_;
  ClientProcess& process_;
  PauseFunction pause_;
  SqlConnection connection_;
  std::int64_t committed_value_ = 0;
};

// Sends several statements before one Sync: as an implicit transaction, with or without an error,
// or as explicit transactions. Checks every row, and that the replies tell which ones committed.
class PipelineProbe {
 public:
  PipelineProbe(SimulatedWorld& world, ClientProcess& process, PauseFunction pause);

  void run_round();

 private:
  struct Pipeline;

  void append_statements(Pipeline& pipeline);
  void check_pipeline(const Pipeline& pipeline, const QueryResult& result);

  SimulatedWorld& world_;
  ClientProcess& process_;
  PauseFunction pause_;
  SqlConnection connection_;
  std::int64_t committed_value_ = 0;
};

}  // namespace holdfast::testing

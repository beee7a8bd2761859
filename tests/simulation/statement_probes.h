#pragma once

#include <functional>
#include <string>
#include <vector>

#include "simulation/sql_connection.h"

namespace holdfast::testing {

// Each probe has tables of its own, so nothing but its own sessions may make it wait or fail.
std::vector<std::string> make_probe_schema();

// Called between statements. It sleeps, for as long as the workload is held.
using PauseFunction = std::function<void()>;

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

}  // namespace holdfast::testing

#pragma once

#include <fmt/core.h>

#include <map>
#include <set>

#include "common/sql_error.h"
#include "support/virtual_event_loop.h"
#include "txn/lock_table.h"
#include "txn/system_trees.h"

namespace holdfast::testing {

// The keys from `first` to `last`, inclusive.
struct NumberedLock {
  LockMode mode;
  std::uint64_t first;
  std::uint64_t last;
};

// Sessions that use one LockTable, each from a task of its own.
class LockClients : public TaskRunner {
 public:
  explicit LockClients(std::uint64_t seed = 1) : TaskRunner(seed) { take_over(); }

  // The request is made when the loop runs next.
  void start_request(std::uint32_t session, NumberedLock lock,
                     WaitPolicy policy = WaitPolicy::kWait) {
    Signal& signal = signals_.try_emplace(session, scheduler).first->second;
    tasks_[session] = scheduler.start_task([this, session, lock, policy, &signal] {
      const KeyRange range{fmt::format("{:07}", lock.first), fmt::format("{:07}", lock.last + 1)};
      const LockTarget target = lock.first == lock.last ? LockTarget::make_key(range.begin)
                                                        : LockTarget::make_range(range);
      try {
        std::ignore = table->acquire_lock(
            SessionId{session}, {kFirstUserTree, lock.mode, LockScope::kTransaction, target},
            policy, signal);
      } catch (const SqlException&) {
        victims.insert(session);
      }
    });
  }
  void request_lock(std::uint32_t session, NumberedLock lock,
                    WaitPolicy policy = WaitPolicy::kWait) {
    start_request(session, lock, policy);
    run_until_idle();
  }
  void end_transaction(std::uint32_t session) {
    tasks_.erase(session);
    table->release_all_locks(SessionId{session});
    record_step();
  }
  void run_until_idle() {
    loop.run_until(
        [this] {
          record_step();
          return false;
        },
        std::chrono::seconds(1));
  }
  // Replaces the table with one that is built from the records alone.
  void take_over() {
    tasks_.clear();
    table = std::make_unique<LockTable>(scheduler);
    for (Decoder decoder(writer.get_records()); !decoder.is_at_end();) {
      table->get_state().apply_record(decode_value<LockRecord>(decoder.read_value<Record>().body));
    }
    table->set_record_writer(writer);
    recorded_visit_count_ = get_visit_count();
  }
  [[nodiscard]] bool is_waiting(std::uint32_t session) const {
    return table->get_state().find_waiter(SessionId{session}) != nullptr;
  }
  [[nodiscard]] bool is_requesting(std::uint32_t session) const {
    return tasks_.contains(session) && tasks_.at(session).is_active();
  }
  [[nodiscard]] std::uint64_t get_visit_count() const {
    return table->get_state().get_visit_count();
  }

  RecordWriter writer{[] {}};
  std::unique_ptr<LockTable> table;
  std::set<std::uint32_t> victims;  // The sessions that got 40P01.
  std::uint64_t max_step_visit_count = 0;

 private:
  void record_step() {
    const std::uint64_t previous_count = std::exchange(recorded_visit_count_, get_visit_count());
    max_step_visit_count = std::max(max_step_visit_count, recorded_visit_count_ - previous_count);
  }

  std::uint64_t recorded_visit_count_ = 0;
  std::map<std::uint32_t, Signal> signals_;
  std::map<std::uint32_t, Task> tasks_;
};

}  // namespace holdfast::testing

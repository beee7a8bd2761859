#include "txn/statement_task.h"

#include <absl/cleanup/cleanup.h>

#include "txn/transaction_handle.h"

namespace holdfast {

StatementTask::StatementTask(TransactionHandle& handle)
    : StatementTask(handle.get_link().get_manager(), handle.get_session_id(),
                    handle.get_interrupts()) {
  session_handle_ = &handle;
  if (!handle.get_link().has_thread()) return;
  handle.abandon_write_list();
  thread_.handle = &handle;
  thread_.scheduler = &handle.get_link().get_scheduler();
}

void StatementTask::pace_round_trips() {
  constexpr std::uint32_t kRoundTripsPerYield = 16;
  if (!is_on_write_thread() && find_worker_link()->has_thread() && find_write_list() == nullptr &&
      ++round_trip_count_ % kRoundTripsPerYield == 0)
    get_scheduler().yield_now();
}

void StatementTask::call_write_thread(absl::FunctionRef<void()> function) {
  pace_round_trips();
  thread_.handle->call_write_thread([&](Interrupts& interrupts) {
    // The worker's pin is at most as new as any snapshot that the call takes.
    std::optional<Snapshot> snapshot_pin;
    const ThreadResources worker =
        std::exchange(thread_, {nullptr, &manager_.scheduler, &interrupts, &snapshot_pin});
    const absl::Cleanup restore_thread = [&] {
      thread_ = worker;
      point_lookup_ = {};
    };
    function();
  });
}

WorkerLink* StatementTask::find_worker_link() const {
  return is_on_write_thread() ? nullptr : &thread_.handle->get_link();
}

WriteList* StatementTask::find_write_list() const {
  return is_on_write_thread() ? nullptr : thread_.handle->find_write_list();
}

void StatementTask::abandon_write_list() const {
  if (!is_on_write_thread()) thread_.handle->abandon_write_list();
}

CommitSequence StatementTask::get_published_sequence() const {
  return is_on_write_thread() ? manager_.versions.get_published_sequence()
                              : thread_.handle->get_link().get_view().published_sequence;
}

WriteId StatementTask::get_next_write_id() const {
  if (const WriteList* list = find_write_list()) return list->get_next_write_id();
  return is_on_write_thread() ? manager_.versions.get_next_write_id()
                              : thread_.handle->get_next_write_id();
}

void StatementTask::pin_snapshot(CommitSequence sequence) {
  *thread_.snapshot_pin = is_on_write_thread() ? manager_.versions.restore_snapshot(sequence)
                                               : thread_.handle->get_link().pin_snapshot(sequence);
}

void StatementTask::check_long_wait() const {
  get_scheduler().check_stack_for_long_wait();
  if (get_heap_pressure() < HeapPressure::kCritical || session_id_ == SessionId{}) return;
  throw SqlException(
      {.sqlstate = sqlstate::kOutOfMemory,
       .message = "out of memory: the node is at the bound of its resident memory",
       .detail = "The statement would keep its memory while it waits.",
       .hint = "Retry later, or end the transactions that other statements wait for."});
}

void StatementTask::sleep_for(Duration duration) {
  abandon_write_list();
  check_long_wait();
  const TimePoint deadline = get_scheduler().get_loop().get_time() + duration;
  do {
    thread_.interrupts->throw_if_raised();
  } while (thread_.interrupts->get_signal().wait_until_deadline(deadline));
}

}  // namespace holdfast

#include "logical/sender.h"

namespace holdfast::logical {
namespace {

// The commits of this interval share a reply.
constexpr Duration kBatchInterval = std::chrono::milliseconds(5);
// The client's messages wait for the reply.
constexpr Duration kMaxWaitTime = std::chrono::milliseconds(100);
// After the changes are read, this covers their formatting, the reply and the next request.
constexpr Duration kPriorityTime = std::chrono::milliseconds(100);
constexpr Duration kPingInterval = std::chrono::seconds(10);

}  // namespace

ChangeBatch Sender::read_batch(const SenderState& state, const std::optional<StatusUpdate>& update,
                               StatementTask& task) {
  is_keepalive_requested_ = update && update->requests_reply;
  ChangeBatch batch;
  task.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    SlotManager& slots = SlotManager::get_instance(task);
    if (!slots.get_slot(state.slot_name).retains_wal())
      SlotManager::throw_lost_slot(state.slot_name);
    SlotActivity& activity = slots.edit_activity(state.slot_name);
    if (!std::exchange(has_reader_, true))
      activity.reader =
          std::make_shared<ChangeReader>(task, slots, state.slot_name, state.position);
    const auto reader = std::static_pointer_cast<ChangeReader>(activity.reader);
    reader->confirm_position(update ? update->flushed_position : LogPosition{});
    if (update) {
      activity.written_position = update->written_position;
      activity.applied_position = update->applied_position;
      activity.reply_time = update->send_time;
    }

    EventLoop& loop = task.get_scheduler().get_loop();
    const auto extend_priority = [&] {
      if (reader->is_falling_behind(loop.get_time())) slots.extend_sender_priority(kPriorityTime);
    };
    extend_priority();

    const TimePoint deadline = loop.get_time() + kMaxWaitTime;
    const bool may_wait = is_at_end_ && !is_keepalive_requested_;
    do {
      if (is_at_end_) task.sleep_for(kBatchInterval);
      reader->extend_batch(batch, task);
      is_at_end_ = batch.is_at_end;
    } while (may_wait && batch.parts.empty() && loop.get_time() < deadline);

    activity.is_caught_up |= is_at_end_;
    activity.sent_position = batch.end_position.commit_position;
    activity.transaction_count += std::ranges::count_if(batch.parts, &TransactionPart::is_last);
    activity.decoded_size += batch.changes.size();
    activity.spilled_size += reader->take_spilled_size();
    if (is_at_end_) return;
    extend_priority();
    // The reply is mirrored, so a stream that catches up is a bulk writer.
    task.wait_for_stream_capacity();
    extend_priority();
  });
  return batch;
}

void Sender::append_messages(std::string& output, ChangeBatch batch, SenderState& state,
                             sql::ExecutionContext& context) {
  state.position = batch.end_position;
  writer_.append_batch(output, std::move(batch), state.has_sent_begin, context);

  const TimePoint now = context.loop.get_time();
  const bool is_ping_due = next_ping_time_ && now >= *next_ping_time_;
  if (is_ping_due || !next_ping_time_) next_ping_time_ = now + kPingInterval;
  const bool has_advanced = is_at_end_ && state.position.commit_position > keepalive_position_;
  if (!is_ping_due && !has_advanced && !is_keepalive_requested_) return;
  keepalive_position_ = state.position.commit_position;
  postgres::build_message(output, postgres::BackendType::kCopyData, [&] {
    append_keepalive(output, {keepalive_position_, context.loop.get_wall_time(), is_ping_due});
  });
}

}  // namespace holdfast::logical

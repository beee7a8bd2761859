#include "sql/notifications.h"

#include <absl/container/flat_hash_set.h>

#include "common/encoding.h"
#include "sql/distribution/distribution_context.h"
#include "sql/executor/deferred_checks.h"
#include "sql/functions/function_builder.h"
#include "sql/types/key_encoding.h"
#include "storage/disk_space.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxPayloadSize = 7999;
constexpr std::size_t kBatchSize = std::size_t{32} << 10;

// The value of a slot is the number of its batch, and then the Notifications.
std::string make_slot_key(std::int64_t batch_number) {
  std::string key;
  append_key_value(key, TypeId::kInt8, Value::from_integer(batch_number % kNotificationRingSize));
  return key;
}

std::int64_t get_last_batch_number(DataAccess& access) {
  return access.get_reader().get_counter(kNotificationTree).value_or(0);
}

Value evaluate_notify(Arguments arguments, const CallContext& context) {
  const auto get_text = [&](std::size_t index) {
    return arguments[index].is_null() ? "" : arguments[index].get_string();
  };
  send_notification(get_text(0), get_text(1), *context.execution);
  return Value::from_string("");
}

std::unique_ptr<RowGenerator> list_channels(Arguments /*arguments*/, const CallContext& context) {
  return make_row_generator([channels = context.execution->session.list_channels(),
                             index = std::size_t{0}](std::span<Value> row) mutable {
    if (index == channels.size()) return false;
    row[0] = Value::from_string(channels[index++]);
    return true;
  });
}

}  // namespace

void send_notification(std::string_view channel, std::string_view payload,
                       ExecutionContext& context) {
  if (channel.empty())
    throw_sql_error(sqlstate::kInvalidParameterValue, "channel name cannot be empty");
  if (channel.size() > kMaxNameSize)
    throw_sql_error(sqlstate::kInvalidParameterValue, "channel name too long");
  if (payload.size() > kMaxPayloadSize)
    throw_sql_error(sqlstate::kInvalidParameterValue, "payload string too long");
  DataAccess& access = context.access;
  if (DistributionContext* distribution = context.distribution) {
    if (context.is_read_only) throw_not_distributable("NOTIFY in a read-only transaction");
    if (distribution->get_own_pair() != kFirstPair) {
      access.abandon_write_list();
      distribution->lock_pair_list(context);  // This pair must stay until it has committed.
      return distribution->add_operation(
          kFirstPair, ForwardedNotification{std::string(channel), std::string(payload)});
    }
  }
  const std::string entry = encode_value(
      Notification{std::string(channel), std::string(payload), access.get_session_id()});
  access.run_on_write_thread([&] {
    access.assert_write_thread();
    access.get_manager().versions.get_pages().get_disk_space().check_level(SpaceLevel::kFull);
    store_pending_notification(entry, access);
  });
}

void start_listening(std::string_view channel, ExecutionContext& context) {
  if (context.distribution != nullptr) {
    context.distribution->require_pair(kFirstPair);
    // A session without a lock would be rolled back if the transaction continued elsewhere.
    context.distribution->lock_pair_list(context);
  }
  context.session.add_channel(channel, find_listening_position(context.access));
}

// The writer of a batch locks its slot until its transaction ends.
std::int64_t find_listening_position(DataAccess& access) {
  return access.run_on_write_thread([&] {
    const auto visit_writers = [&](LockTarget target, absl::FunctionRef<bool(SessionId)> visit) {
      return access.get_locks().get_lock_state().find_conflicting_holders(
          access.get_session_id(),
          {kNotificationTree, LockMode::kForShare, LockScope::kTransaction, target}, visit);
    };
    std::set<SessionId> unvisited_writers;
    visit_writers(LockTarget::make_range({}), [&](SessionId id) {
      unvisited_writers.insert(id);
      return false;
    });
    const auto is_pending = [&](std::int64_t number) {
      return visit_writers(LockTarget::make_key(make_slot_key(number)), [&](SessionId id) {
        unvisited_writers.erase(id);
        return true;
      });
    };
    const std::int64_t last_number = get_last_batch_number(access);
    is_pending(last_number + 1);  // Its lock precedes the increment of the counter.
    std::int64_t position = last_number;
    while (position > std::max<std::int64_t>(last_number - kNotificationRingSize, 0) &&
           (is_pending(position) || !unvisited_writers.empty()))
      --position;
    return position;
  });
}

std::set<std::string> enqueue_notifications(DataAccess& access,
                                            absl::FunctionRef<void()> wait_for_turn) {
  std::set<std::string> channels;
  absl::flat_hash_set<std::string> entries;
  std::string batch;
  const auto store_batch = [&] {
    // A commit that a takeover has restarted may have locked the next slot, and now waits for its
    // turn.
    std::int64_t number = get_last_batch_number(access) + 1;
    while (!access.get_locks().lock_key(kNotificationTree, make_slot_key(number),
                                        LockMode::kForUpdate, WaitPolicy::kNoWait))
      access.get_writer().set_counter(kNotificationTree, number++);
    // A write may suspend, and a listener takes an unwritten slot below the counter for a rollback.
    access.get_writer().put_entry(kNotificationTree, make_slot_key(number),
                                  encode_value(number) + std::exchange(batch, {}));
    access.get_writer().set_counter(kNotificationTree, number);
  };
  take_pending_notifications(access, [&](const std::string& entry) {
    if (entries.empty()) wait_for_turn();
    if (!entries.insert(entry).second) return;
    channels.insert(decode_value<Notification>(entry).channel);
    if (batch.append(entry).size() >= kBatchSize) store_batch();
  });
  if (!batch.empty()) store_batch();
  return channels;
}

ReadOutcome read_notifications(DataAccess& access, std::int64_t& position, std::size_t max_size,
                               absl::FunctionRef<void(const Notification&)> consume) try {
  const std::int64_t last_number = get_last_batch_number(access);
  for (std::size_t size = 0; position < last_number;) {
    if (size >= max_size) return ReadOutcome::kHasMore;
    const std::optional<Entry> slot = access.get_reader().read_entry(
        kNotificationTree, make_slot_key(position + 1), ReadMode::kLockingNoWait);
    Decoder decoder(slot ? slot->value : std::string_view());
    const auto number = slot ? decoder.read_value<std::int64_t>() : 0;
    if (number > ++position) return ReadOutcome::kOverrun;
    if (number < position) continue;  // The batch was rolled back, or precedes the LISTEN.
    size += slot->value.size();
    while (!decoder.is_at_end()) consume(decoder.read_value<Notification>());
  }
  return ReadOutcome::kCaughtUp;
} catch (const SqlException& exception) {
  if (exception.get_error().sqlstate != sqlstate::kLockNotAvailable) throw;
  return ReadOutcome::kBlocked;
}

std::optional<std::int64_t> find_last_stored_batch(const VersionStore& versions) {
  const std::optional<std::int64_t> number = versions.get_counter(kNotificationTree);
  return number > versions.get_counter(kErasedNotificationCounter) ? number : std::nullopt;
}

void erase_notifications(TransactionManager& manager, std::int64_t last_number) {
  VersionStore& versions = manager.versions;
  const auto is_overwritten = [&](std::int64_t number) {
    return number + kNotificationRingSize <= versions.get_counter(kNotificationTree).value_or(0);
  };
  for (std::int64_t number = std::max(versions.get_counter(kErasedNotificationCounter).value_or(0),
                                      last_number - kNotificationRingSize) +
                             1;
       number <= last_number; ++number) {
    manager.scheduler.yield_if_due();
    const std::string key = make_slot_key(number);
    TreeSlot slot(versions.get_pages(), kNotificationTree, key, 0);
    if (slot.get_value() && !is_overwritten(number)) {
      if (versions.get_table().find_write_set(decode_version(*slot.get_value()).write_id) !=
          nullptr)
        return;
      versions.expire_entry(slot, {kNotificationTree, key});
    }
    versions.set_counter(kErasedNotificationCounter, number);
  }
}

FunctionTable make_notification_functions() {
  using enum TypeId;
  return {.functions = {
              {"pg_notify",
               {kText, kText},
               kVoid,
               evaluate_notify,
               Volatility::kVolatile,
               /*is_strict=*/false},
              {.name = "pg_listening_channels",
               .result_type = kText,
               .volatility = Volatility::kStable,
               .create_generator = list_channels},
          }};
}

}  // namespace holdfast::sql

#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <set>

#include "sql/execution_context.h"
#include "sql/functions/function.h"

namespace holdfast::sql {

// The queue behind LISTEN and NOTIFY. It consists of transactional entries, so it follows
// savepoints and is mirrored.
//
// A transaction's notifications wait in kDeferredCheckTree. Just before its commit record they move
// to kNotificationTree, as batches with consecutive numbers. That tree is a ring. A listener
// reads it in order and stops at the first batch whose commit is pending. The primary erases the
// batches that every listener has passed.

// The number of batches that a listener may lag.
inline constexpr std::int64_t kNotificationRingSize = std::int64_t{1} << 20;

// Part of the data format.
struct Notification {
  std::string channel;
  std::string payload;
  SessionId sender_id{};
};

// These three run on either thread.
void send_notification(std::string_view channel, std::string_view payload,
                       ExecutionContext& context);
void start_listening(std::string_view channel, ExecutionContext& context);

// Returns the number before the oldest batch whose commit is pending, or else the last number.
std::int64_t find_listening_position(DataAccess& access);

// The following functions are for the write thread, and may suspend.

// Moves the transaction's notifications to the ring, without duplicates. Returns their channels.
// Calls `wait_for_turn` before it writes a batch. No other transaction may then write one until
// this returns.
std::set<std::string> enqueue_notifications(DataAccess& access,
                                            absl::FunctionRef<void()> wait_for_turn);

enum class ReadOutcome : std::uint8_t {
  kCaughtUp,
  kHasMore,  // The size limit was reached.
  kBlocked,  // The next batch is not yet committed or rolled back.
  kOverrun,  // The next batch has been overwritten.
};

// Consumes about `max_size` bytes of the batches after `position`, and advances that.
ReadOutcome read_notifications(DataAccess& access, std::int64_t& position, std::size_t max_size,
                               absl::FunctionRef<void(const Notification&)> consume);

// Returns nothing if every batch is erased.
std::optional<std::int64_t> find_last_stored_batch(const VersionStore& versions);
// Erases the batches up to `last_number`, but stops at the first whose write is not purged.
void erase_notifications(TransactionManager& manager, std::int64_t last_number);

// pg_notify and pg_listening_channels.
FunctionTable make_notification_functions();

}  // namespace holdfast::sql

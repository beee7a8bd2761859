#pragma once

#include <atomic>
#include <memory>
#include <set>

#include "sql/catalog/subscriptions.h"
#include "sql/execution_context.h"

// What subscriptions need from the node's process. The library `subscriber` implements it.
namespace holdfast::sql {

// The startup parameter of a worker's session. Its value is the id of the role as which an
// administrator's session then acts, a space, and the name of that role.
inline constexpr const char* kSubscriptionRoleParameter = "holdfast.subscription_role";

// Another one. Its value is the TaskLabel of all requests of the session. The workers of one
// version of a subscription share it, so the next primary refuses to repeat what has crashed its
// peer.
inline constexpr const char* kSubscriptionLabelParameter = "holdfast.subscription_label";

// Of the error of holdfast_lock_subscribed_table(), after which a worker reads the tables again.
inline constexpr const char* kChangedTableMessage =
    "the definition of a subscribed table has changed";

using QualifiedName = std::pair<std::string, std::string>;  // The schema, and the name in it.

// A connection to the publisher of one subscription. Each function blocks its thread, and throws
// SqlException.
class Publisher {
 public:
  virtual ~Publisher() = default;

  virtual std::vector<std::string> list_missing_publications() = 0;
  virtual std::set<QualifiedName> list_tables() = 0;
  // Omits those of `names` that the publisher lacks.
  virtual std::map<QualifiedName, SequencePosition> read_sequences(
      const std::set<QualifiedName>& names) = 0;
  virtual bool has_slot() = 0;
  // Ends the sender of an earlier worker or statement, which a paused primary may keep connected.
  // The slot of an unfinished creation ends with it.
  virtual void terminate_sender() = 0;
  // Returns false if the slot exists.
  virtual bool create_slot() = 0;
  // Throws if there is no slot, or if another subscriber uses it.
  virtual void check_slot_droppable() = 0;
  virtual void drop_slot_if_present() = 0;
};

// What this node has seen of a subscription's worker.
struct SubscriptionStatus {
  SessionId session_id{};               // 0 unless the worker is connected.
  std::set<ObjectId> copied_table_ids;  // In progress.
  LogPosition received_position{};
  LogPosition confirmed_position{};
  std::optional<WallTime> message_send_time;
  std::optional<WallTime> message_receipt_time;
  std::optional<WallTime> confirmation_time;
  std::uint64_t apply_error_count = 0;
  std::uint64_t copy_error_count = 0;
  std::string last_error;
};

struct SubscriptionSet {
  Subscriptions subscriptions;
  RoleId owner_id{};  // Of all tables.
  std::string owner_name;
};

// Thread-safe.
class SubscriptionHost {
 public:
  virtual ~SubscriptionHost() = default;

  // Throws 42601 unless `text` is a connection string.
  [[nodiscard]] virtual std::string encrypt_connection(const std::string& text) const = 0;
  // Returns nothing if another cluster secret has encrypted `bytes`.
  [[nodiscard]] virtual std::optional<std::string> decrypt_connection(
      const std::string& bytes) const = 0;
  // Blocks, like the functions of the result, but only until `is_cancelled` is set.
  [[nodiscard]] virtual std::unique_ptr<Publisher> connect_to_publisher(
      const SubscriptionDefinition& subscription, const std::atomic<bool>& is_cancelled) const = 0;
  // Runs a worker for each enabled subscription of `set`, and for no other.
  virtual void set_subscriptions(SubscriptionSet set) = 0;
  [[nodiscard]] virtual SubscriptionStatus get_status(ObjectId subscription_id) const = 0;
};

}  // namespace holdfast::sql

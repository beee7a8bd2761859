#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/distribution/membership.h"
#include "sql/distribution/remote_operation.h"

namespace holdfast::sql {

// Returns nothing if `type` cannot be that of a shard key.
std::optional<ShardKeyKind> find_shard_key_kind(TypeId type);

// Throws 54000 if `size` exceeds kMaxTransferSize.
void check_transfer_size(std::size_t size);

// Throws 0A000 with the message "<feature> is not supported in a distributed database".
[[noreturn]] void throw_not_distributable(std::string_view feature, std::string hint = {});

// What the running step of a session needs from the other pairs of a distributed database. Nothing
// here is mirrored: a repeated step collects it again.
class DistributionContext final : public IdSource {
 public:
  enum class Role : std::uint8_t {
    kOrigin,       // The step runs the application's statement.
    kParticipant,  // It runs the RemoteOperations of another pair's statement.
    kInspector,    // The application has connected to this pair, and reads only its rows.
  };

  struct AddressedOperation {
    std::optional<PairIndex> pair;  // Absent: every other pair.
    RemoteOperation operation;
  };

  DistributionContext(const DatabaseMember& member, Role role)
      : own_pair_(member.own_pair), pair_count_(member.pair_count), role_(role) {}

  [[nodiscard]] PairIndex get_own_pair() const { return own_pair_; }
  [[nodiscard]] std::size_t get_pair_count() const { return pair_count_; }
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] bool is_origin() const { return role_ == Role::kOrigin; }
  // Precondition: `key` is not NULL.
  [[nodiscard]] PairIndex find_owner(const Value& key) const;

  // For the session.

  // `is_redirected`: another pair has sent the step here.
  void start_step(bool is_redirected);
  void become_participant() { role_ = Role::kParticipant; }
  [[nodiscard]] bool is_redirected() const { return is_redirected_; }
  // The pair of the latest require_pair() that has thrown.
  [[nodiscard]] PairIndex get_required_pair() const { return required_pair_; }
  [[nodiscard]] bool has_operations() const { return !operations_.empty(); }
  std::vector<AddressedOperation> take_operations() { return std::exchange(operations_, {}); }
  // The encoded OperationResults that kRowsRequired has asked for. They must outlive the step.
  void set_gathered_results(std::vector<std::string_view> results) {
    gathered_results_ = std::move(results);
  }

  // For the statement.

  // Unless this is `pair`, throws kWrongPair, and the step starts again there.
  void require_pair(PairIndex pair);
  // Throws kLocksRequired, and the step starts again under two-phase locking.
  [[noreturn]] static void require_locks();
  // Returns the other pairs' encoded OperationResults of `query`. The first time, it throws
  // kRowsRequired instead, and the step starts again once they have arrived.
  std::span<const std::string_view> require_rows(RemoteOperation query);
  // Has no effect unless is_origin().
  void add_operation(RemoteOperation operation);
  void add_row_change(std::optional<PairIndex> pair, const RowChange& change);
  // A subtransaction passes the first result to the second function, to take back its operations.
  [[nodiscard]] std::size_t mark_operations() { return first_open_index_ = operations_.size(); }
  void roll_back_operations(std::size_t mark) { operations_.resize(first_open_index_ = mark); }
  // Later row changes belong to another statement.
  void end_row_batches() { first_open_index_ = operations_.size(); }

  [[nodiscard]] bool is_in_ddl() const { return ddl_choices != nullptr; }
  void add_copied_value(std::string_view key, std::string_view value) const;
  std::string choose_salt(std::string random_salt);
  TreeId choose_id(TreeId next_id) override;

  bool needs_global_snapshot = false;  // Both describe the transaction.
  bool has_global_snapshot = false;
  // The number of open exception blocks. They cannot catch the errors of other pairs.
  int subtransaction_depth = 0;
  // Set while DDL runs. The origin records its choices, and a participant repeats them.
  DdlChoices* ddl_choices = nullptr;

 private:
  template <typename Choice>
  Choice record_or_repeat(std::vector<Choice>& choices, Choice own_choice);

  PairIndex own_pair_;
  std::uint16_t pair_count_;
  Role role_;
  bool is_redirected_ = false;
  PairIndex required_pair_{};
  std::vector<AddressedOperation> operations_;
  std::size_t first_open_index_ = 0;  // The operations from here on are RowBatches that may grow.
  std::size_t row_change_size_ = 0;
  std::optional<std::vector<std::string_view>> gathered_results_;
};

}  // namespace holdfast::sql

#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/staged_index_build.h"
#include "sql/distribution/membership.h"
#include "sql/distribution/remote_operation.h"
#include "sql/distribution/shard_map_store.h"

namespace holdfast::sql {

class BranchGate;

// Returns nothing if `type` cannot be that of a shard key.
std::optional<ShardKeyKind> find_shard_key_kind(TypeId type);

// Precondition: `key` is not NULL.
ShardNumber hash_shard_key(const Value& key);

// Values by the lowercase name of their setting.
using OperationSettings = std::map<std::string, std::string, std::less<>>;

using ShardList = absl::InlinedVector<ShardNumber, 4>;

// Throws 54000 if `size` exceeds kMaxTransferSize.
void check_transfer_size(std::size_t size);
// Returns whether `operation` is a round of a move or a copy, whose one row may exceed that size.
[[nodiscard]] bool has_stored_rows(const RemoteOperation& operation);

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
    // The assigned settings when it was added. Null: no setting has changed since.
    std::shared_ptr<const OperationSettings> settings;
    std::optional<TreeId> counter_id;  // Of a SequenceAssignment.
  };

  struct ConsumedRow {
    std::size_t claim_index = 0;
    PairIndex pair{};
    std::string key;

    friend auto operator<=>(const ConsumedRow&, const ConsumedRow&) = default;
  };

  struct Destination {
    PairIndex pair{};
    std::optional<ShardRange> shards;  // Of that pair, if a shard has selected it.
    std::uint64_t map_version = 0;
  };

  DistributionContext(const DatabaseMember& member, Role role)
      : own_pair_(member.own_pair), role_(role), map_reader_(member) {}

  [[nodiscard]] PairIndex get_own_pair() const { return own_pair_; }
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] bool is_origin() const { return role_ == Role::kOrigin; }

  // Returns true only if the pair is verified; see pair_fence.h.
  [[nodiscard]] bool is_known_verified() const { return is_pair_verified_; }

  // For the session.

  // `is_redirected`: another pair has sent the step here. Some pair has `min_map_version`.
  void start_step(bool is_redirected, std::uint64_t min_map_version);
  // Follows each description of a statement. The execution in the same step has another snapshot or
  // takes locks, and so must read the map itself.
  void end_description();
  void become_participant() { role_ = Role::kParticipant; }
  [[nodiscard]] bool is_redirected() const { return is_redirected_; }
  // Returns whether an earlier map than `map` has routed the step.
  [[nodiscard]] bool is_route_older(const ShardMap& map) const {
    return map.version > min_map_version_;
  }
  // Returns whether `state` is that of throw_signal(). A routine can raise the same codes.
  [[nodiscard]] bool is_signal(SqlState state) const { return state == thrown_signal_; }
  [[nodiscard]] bool has_thrown_signal() const { return thrown_signal_ != SqlState{}; }
  // Describes the latest kWrongPair.
  [[nodiscard]] const Destination& get_destination() const { return destination_; }
  // Returns the other active pairs, or none unless the step has called lock_pair_list().
  [[nodiscard]] std::vector<PairIndex> list_other_pairs() const;
  // Returns the encoded argument of set_continuation(), or an empty string.
  std::string take_continuation() { return std::exchange(continuation_, {}); }
  [[nodiscard]] bool has_operations() const { return !operations_.empty(); }
  std::vector<AddressedOperation> take_operations() { return std::exchange(operations_, {}); }
  // The encoded OperationResults that kRowsRequired has asked for. They must outlive the step.
  void set_gathered_results(std::vector<std::string_view> results) {
    gathered_results_ = std::move(results);
  }

  // Precedes each change of a setting. The present operations keep `read_settings()`.
  void keep_operation_settings(absl::FunctionRef<OperationSettings()> read_settings);

  // For the statement.

  // Takes back what the routing of the application's statement has requested, because its table
  // locks show that its plan is outdated. The next plan is routed again.
  void discard_route();

  // Returns the map of the statement's snapshot, or under two-phase locking the latest one. The
  // reference is valid until the next call of any function with a context.
  const ShardMapPtr& read_map(const ExecutionContext& context);
  // Returns the step's first result of that. It decides which shards are elsewhere, so that a step
  // never reads a shard here after it has sent rows of it away. On a pair that is not active, it
  // redirects the step.
  const ShardMap& get_step_map(const ExecutionContext& context);
  // Keeps `shard` from leaving or reaching this pair until the transaction ends, and returns
  // read_map(). A snapshot needs no lock.
  const ShardMap& lock_shard(ShardNumber shard, const ExecutionContext& context);
  // Follows a plan's table locks. Locks `shards`, and redirects the step unless they are here.
  void lock_own_shards(std::span<const ShardNumber> shards, const ExecutionContext& context);
  // Keeps every shard from leaving or reaching this pair until the transaction ends.
  void lock_all_shards(const ExecutionContext& context);
  // For a participant that uses rows without locking their shards. See may_have_used_rows().
  static void lock_any_shard(const ExecutionContext& context);
  // Keeps the active pairs unchanged until the transaction ends. Returns whether there is another.
  bool lock_pair_list(const ExecutionContext& context);
  // Returns true only if the transaction can rely on that.
  [[nodiscard]] bool is_only_pair(const ExecutionContext& context);

  // Ends the step with the routing signal `state`, which no exception handler catches.
  [[noreturn]] void throw_signal(SqlState state, std::string message);
  // Unless this is that pair, both throw kWrongPair, and the step starts again there.
  void require_pair(PairIndex pair) {
    require_destination({.pair = pair, .map_version = has_step_map_ ? step_map_->version : 0});
  }
  void require_owner(ShardNumber shard, const ShardMap& map);
  // Throws kLocksRequired, and the step starts again under two-phase locking.
  [[noreturn]] void require_locks();
  // Returns the other pairs' encoded OperationResults of `query`. The first time, it throws
  // kRowsRequired instead, and the step starts again once they have arrived. With `pair`, only that
  // one is asked.
  std::span<const std::string_view> require_rows(RemoteOperation query,
                                                 const ExecutionContext& context,
                                                 std::optional<PairIndex> pair = {});
  // Repeats the RepeatedStatement of require_rows() with `quotas`, and throws kRowsRequired.
  [[noreturn]] void require_rows_again(RowQuotas quotas, const ExecutionContext& context);
  // Likewise, with RowQuota::locks_all_candidates.
  [[noreturn]] void require_all_candidates(const ExecutionContext& context);
  // Returns false in a later step of the query, which has already returned rows.
  [[nodiscard]] bool can_require_rows_again() const { return gathered_query_.has_value(); }
  // Throws kRowsRequired. The step starts again once the other pairs have run `operation`, and this
  // pair has run what they return and then `continuation`.
  [[noreturn]] void require_operation(RemoteOperation operation,
                                      const RemoteOperation& continuation,
                                      const ExecutionContext& context);
  // For every other pair. Has no effect unless is_origin().
  void add_operation(RemoteOperation operation, const ExecutionContext& context);
  void add_operation(PairIndex pair, RemoteOperation operation);
  // Like the first, for a setval of `counter_id`. A participant returns the latest one to the
  // origin; see returned_setvals.h.
  void add_assignment(const SequenceAssignment& assignment, TreeId counter_id,
                      const ExecutionContext& context);
  // This pair runs `operation` in a further step of the statement, after the others have run
  // theirs. Precondition: has_operations().
  void set_continuation(const RemoteOperation& operation) {
    continuation_ = encode_value(operation);
  }
  // Precondition: without `pair`, lock_pair_list() has returned true.
  void add_row_change(std::optional<PairIndex> pair, const RowChange& change,
                      const ExecutionContext& context);
  // Makes the other pairs check the foreign keys of the row changes of the statement of `context`.
  void end_statement(const ExecutionContext& context);
  // A subtransaction passes the first result to the second function, to take back its operations.
  // As no rollback undoes setval, the SequenceAssignments stay, unless their counter is gone.
  [[nodiscard]] std::size_t mark_operations() { return first_open_index_ = operations_.size(); }
  void roll_back_operations(std::size_t mark);
  // Returns whether the step sets the counter of every other pair, whatever its position there.
  [[nodiscard]] bool has_assignment(TreeId counter_id) const;
  [[nodiscard]] SequenceAssignment* find_returned_assignment(ObjectId sequence_id);
  // Later row changes follow all present operations.
  void end_row_batches() { first_open_index_ = operations_.size(); }

  // recheck_shard_keys() calls `check` for as long as `context` runs `plan`.
  void set_key_check(const StatementPlan& plan, const ExecutionContext& context,
                     std::function<void(ExecutionContext&)> check);
  // Follows each change of a setting, on which the shard keys of running statements may depend.
  void recheck_shard_keys(const ExecutionContext& context);

  [[nodiscard]] bool is_in_ddl() const { return ddl_choices != nullptr; }
  void add_copied_value(std::string_view key, std::string_view value) const;
  std::string choose_salt(std::string random_salt);
  Value choose_value(const Value& own_value);
  TreeId choose_id(TreeId next_id) override;

  const BranchGate* gate = nullptr;    // Null for an inspector.
  bool needs_global_snapshot = false;  // Both describe the transaction.
  bool has_global_snapshot = false;
  bool may_change_map = false;         // The step has used no shard and no other pair.
  bool gathers_keyed_queries = false;  // Because the step must stay on this pair.
  bool has_met_prepared_version =
      false;                     // That caused the kLocksRequired, so a later snapshot may do.
  int snapshot_retry_count = 0;  // Of the unfinished step.
  bool is_committing = false;    // The step can then send no operation.
  bool is_copying = false;       // The step continues a COPY, and cannot move to another pair.
  bool has_later_rows = false;   // That COPY has further steps.
  bool has_drawn_value = false;  // From a sequence, since the session's last reply.
  bool is_changing_map = false;  // The step may then route nothing else.
  ObjectId copy_table_id{};      // Its target, and its current line.
  std::uint64_t copy_line_number = 0;
  // A COPY TO that can continue on another pair runs on each in turn, from the first on.
  bool can_continue_copy = false;
  bool is_copy_continued = false;
  bool has_copied_rows = false;             // On an earlier pair.
  std::optional<PairIndex> next_copy_pair;  // Set by the statement's first step on this pair.
  // The number of open exception blocks. They cannot catch the errors of other pairs.
  int subtransaction_depth = 0;
  // Set while DDL runs. The origin records its choices, and a participant repeats them.
  DdlChoices* ddl_choices = nullptr;
  RowQuotas row_quotas;                 // With which the step's rows are gathered.
  std::set<ConsumedRow> consumed_rows;  // See claim_tracing.h.
  bool is_opening_query = false;        // It runs only in later steps.
  // See paged_scan.h for these three. The session sets the first for a query that it can continue.
  bool allows_paged_scan = false;
  std::size_t page_size = 0;
  std::optional<PausedScan> paused_scan;  // Set by SplitPlan::run_fragments().
  // Precedes the foreign key actions and the AFTER triggers of the outermost statement, if set.
  std::function<void(ExecutionContext&)> on_rows_written;
  // Receives the lowercase name of each setting that current_setting reads, unless null.
  std::set<std::string>* read_setting_names = nullptr;
  // Of sequences whose positions on the other pairs arrive only after this step.
  std::vector<TreeId> unaligned_counter_ids;
  // Of sequences that this step has created or restarted, as the other pairs do only after it.
  std::vector<TreeId> restarted_counter_ids;
  // The session's, which it stores again when the step succeeds.
  std::optional<StagedIndexBuild> index_build;
  IndexStageResult index_stage_result;  // The worst of the other pairs, for the continuation.

 private:
  struct KeyCheck {
    const StatementPlan* plan = nullptr;
    std::function<void(ExecutionContext&)> check;
  };

  void require_destination(const Destination& destination);
  void check_can_send() const;
  void require_active_pair(const ShardMap& map);
  template <typename Choice>
  Choice record_or_repeat(std::vector<Choice>& choices, Choice own_choice);

  PairIndex own_pair_;
  Role role_;
  bool is_redirected_ = false;
  bool is_pair_verified_ = false;  // No session outlasts the recovery that could change this.
  SqlState thrown_signal_;
  Destination destination_;
  ShardMapReader map_reader_;
  std::uint64_t min_map_version_ = 0;
  ShardMapPtr step_map_;  // It is kept between steps, because its reference count is shared.
  bool has_step_map_ = false;
  ShardMapPtr pair_list_map_;
  std::string continuation_;
  std::vector<AddressedOperation> operations_;
  std::size_t first_open_index_ = 0;  // The operations from here on are RowBatches that may grow.
  std::size_t row_change_size_ = 0;
  std::shared_ptr<const OperationSettings> last_settings_;  // Of an operation.
  // Both are by nesting depth. The first has the pairs that have batches of the running statement.
  std::map<std::uint32_t, std::set<std::optional<PairIndex>>> batch_addresses_;
  std::map<std::uint32_t, KeyCheck> key_checks_;
  std::optional<std::vector<std::string_view>> gathered_results_;
  std::optional<RemoteOperation> gathered_query_;
};

// Throws 55000 unless the database is distributed.
DistributionContext& get_distribution(const ExecutionContext& context);

}  // namespace holdfast::sql

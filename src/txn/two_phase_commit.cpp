#include "txn/two_phase_commit.h"

#include <fmt/core.h>

#include <optional>
#include <set>
#include <string>
#include <utility>

#include "storage/disk_space.h"
#include "txn/disk_exhaustion.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxGlobalIdSize = 199;  // As in PostgreSQL.
constexpr std::size_t kLockChunkSize = std::size_t{32} << 10;

// Throws 53200 if prepared transactions, with that of `session_id`, would hold over half of a
// budget that refuses large consumers. Its rest must remain for the statements that list and end
// them. Other consumers end by themselves.
void check_prepared_memory(TransactionManager& manager, SessionId session_id) {
  manager.charge_memory();
  const MemoryBudget& budget = manager.memory_budget;
  const std::size_t limit = budget.get_limit();
  if (budget.get_used_size() <= limit - limit / 8) return;
  const auto get_memory_size = [&](SessionId id) {
    return manager.versions.get_table().get_session_memory_size(id) +
           manager.locks.get_memory_size(id);
  };
  const PreparedTransactionTable& table = manager.versions.get_prepared_transactions();
  std::size_t prepared_size = get_memory_size(session_id) + table.get_lock_size();
  table.visit_prepared([&](const PreparedTransaction& transaction) {
    prepared_size += get_memory_size(transaction.holder_id);
  });
  if (prepared_size > limit / 2) budget.check_growth("set of prepared transactions", prepared_size);
}

// Throws 53100 if a disk is exhausted and prepared transactions, with `added_size` more bytes of
// locks, would store over 1/32 of its reserve. Their start times do not bound that sum.
void check_prepared_space(const VersionStore& versions, std::size_t added_size) {
  constexpr std::uint64_t kReserveDivisor = 32;
  constexpr std::size_t kMaxHeaderSize = 512;
  const DiskSpace& space = versions.get_pages().get_disk_space();
  try {
    space.check_level(SpaceLevel::kExhausted);
  } catch (const SqlException&) {
    const PreparedTransactionTable& table = versions.get_prepared_transactions();
    std::size_t prepared_size = table.get_lock_size() + added_size;
    table.visit_prepared([&](const PreparedTransaction&) { prepared_size += kMaxHeaderSize; });
    if (prepared_size > space.get_reserve_size() / kReserveDivisor) throw;
  }
}

}  // namespace

void start_prepare(TransactionManager& manager, SessionId session_id,
                   PreparedDescription description, WallTime transaction_time) {
  const PreparedTransactionTable& table = manager.versions.get_prepared_transactions();
  if (table.find_by_session(session_id) != nullptr) return;
  if (description.global_id.size() > kMaxGlobalIdSize) {
    throw_sql_error(
        sqlstate::kInvalidParameterValue,
        fmt::format("transaction identifier \"{}\" is too long", description.global_id));
  }
  if (table.find_by_global_id(description.global_id) != nullptr) {
    throw_sql_error(
        sqlstate::kDuplicateObject,
        fmt::format("transaction identifier \"{}\" is already in use", description.global_id));
  }
  const std::optional<SessionId> holder_id = table.find_free_holder_id();
  if (!holder_id) {
    throw SqlException({.sqlstate = sqlstate::kOutOfMemory,
                        .message = "maximum number of prepared transactions reached",
                        .detail = fmt::format("A pair holds at most {}.", kMaxPreparedCount),
                        .hint = "Commit or roll back those in pg_prepared_xacts."});
  }
  // A client may never decide its transaction. A coordinator does, and a DROP needs its branches.
  if (description.coordinator.empty()) {
    // A transaction that only holds locks has no id that shows its age.
    const DiskSpace& space = manager.versions.get_pages().get_disk_space();
    if (transaction_time >= space.get_exhaustion_horizon().time)
      check_transaction_end_space(manager.versions, session_id);
    check_prepared_memory(manager, session_id);
  }
  manager.versions.assign_transaction_id(session_id);
  manager.versions.append_prepare({session_id, *holder_id, std::move(description)});
}

// Other sessions may meanwhile make the locks of written entries explicit. The write sets imply
// those.
void log_prepared_locks(TransactionManager& manager, SessionId session_id, Interrupts& interrupts) {
  const PreparedTransaction* transaction =
      manager.versions.get_prepared_transactions().find_by_session(session_id);
  if (transaction == nullptr || transaction->state != PreparedState::kPreparing) return;

  const bool is_branch = !transaction->description.coordinator.empty();
  PreparedLocksRecord record{.holder_id = transaction->holder_id};
  std::string chunk;
  const auto append_chunk = [&] {
    record.requests = chunk;
    manager.versions.append_prepared_locks(record);
    ++record.chunk_index;
    chunk.clear();
  };
  std::set<std::string, std::less<>> session_keys;  // The cursor reads session scope first.
  HeldLockCursor cursor;
  while (const auto request = manager.locks.get_state().read_next_lock(session_id, cursor)) {
    if (request->scope == LockScope::kSession) {
      // The session of a branch waits for the decision, so its two locks never conflict.
      if (request->space == kAdvisoryLockSpace && !is_branch)
        session_keys.emplace(request->target.begin);
    } else if (request->space == kAdvisoryLockSpace &&
               session_keys.contains(request->target.begin)) {
      throw_sql_error(sqlstate::kFeatureNotSupported,
                      "cannot PREPARE while holding both session-level and transaction-level locks "
                      "on the same object");
    } else {
      append_encoded(chunk, *request);
    }
    if (chunk.size() >= kLockChunkSize) {
      manager.versions.get_pages().get_disk_space().check_level(SpaceLevel::kFull, chunk.size());
      append_chunk();
      manager.charge_memory();
      manager.memory_budget.check_growth("transaction", record.chunk_index * kLockChunkSize);
      manager.wait_for_stream_capacity();
      interrupts.throw_if_raised();
    }
    manager.scheduler.yield_if_due();
  }
  if (!is_branch) check_prepared_space(manager.versions, chunk.size());
  if (!chunk.empty()) append_chunk();
}

void start_decision(TransactionManager& manager, SessionId session_id, std::string_view global_id,
                    Decision decision, absl::FunctionRef<bool(TreeId owner_id)> is_permitted) {
  const PreparedTransactionTable& table = manager.versions.get_prepared_transactions();
  if (table.find_by_session(session_id) != nullptr) return;
  const PreparedTransaction* transaction = table.find_by_global_id(global_id);
  if (transaction == nullptr || transaction->state == PreparedState::kPreparing) {
    throw_sql_error(
        sqlstate::kUndefinedObject,
        fmt::format("prepared transaction with identifier \"{}\" does not exist", global_id));
  }
  if (transaction->state != PreparedState::kPrepared) {
    throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                    fmt::format("prepared transaction with identifier \"{}\" is busy", global_id));
  }
  if (!is_permitted(transaction->description.owner_id)) {
    throw SqlException({.sqlstate = sqlstate::kInsufficientPrivilege,
                        .message = "permission denied to finish prepared transaction",
                        .hint = "Must be superuser or the user that prepared the transaction."});
  }
  manager.versions.append_decision({session_id, transaction->holder_id, decision});
}

void PreparedLockRestorer::start_restoring() {
  is_restoring_ = true;
  task_ = manager_.scheduler.start_task([this] {
    restore_locks();
    is_restoring_ = false;
    finished_.notify_all();
  });
}

// Without sessions, nothing changes the table while this is suspended.
void PreparedLockRestorer::restore_locks() {
  const PreparedTransactionTable& table = manager_.versions.get_prepared_transactions();
  table.visit_prepared([&](const PreparedTransaction& transaction) {
    for (const auto& chunk : transaction.lock_chunks) {
      for (Decoder decoder(*chunk); !decoder.is_at_end(); manager_.scheduler.yield_if_due()) {
        manager_.locks.get_state().apply_record(
            {transaction.holder_id, GrantRecord{decoder.read_value<LockRequest>()}});
      }
    }
  });
}

}  // namespace holdfast

#include "txn/row_writer.h"

#include <fmt/core.h>

#include <memory>

#include "common/large_strings.h"
#include "storage/disk_space.h"
#include "txn/disk_exhaustion.h"
#include "txn/list_recording.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPayloadSize = std::size_t{64} << 20;

void check_entry_size(std::string_view key, std::string_view value) {
  if (key.size() > kMaxKeySize) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("index row size {} exceeds maximum {}", key.size(), kMaxKeySize));
  }
  if (value.size() > kMaxPayloadSize) {
    throw_sql_error(
        sqlstate::kProgramLimitExceeded,
        fmt::format("row is too big: size {}, maximum size {}", value.size(), kMaxPayloadSize));
  }
}

// Returns the level from which the write of a system tree is refused. DROP, TRUNCATE and the end of
// a transaction must succeed at every level, so the small writes that they need are exempt.
std::optional<SpaceLevel> find_refused_level(const WriteRecord& record, std::size_t stored_size) {
  constexpr std::size_t kMaxExemptGrowthSize = 64;
  constexpr std::size_t kMaxExemptOutcomeSize = 256;
  constexpr std::size_t kMaxExemptBatchSize = std::size_t{8} << 10;  // The largest notification.
  if (!record.payload || record.tree_id == kDecisionTree) return std::nullopt;
  // A full disk refuses NOTIFY, so each open transaction adds at most one such batch.
  if (record.tree_id == kNotificationTree && record.payload->size() <= kMaxExemptBatchSize)
    return std::nullopt;
  if (record.tree_id == kCommitOutcomeTree) {
    if (record.payload->size() <= kMaxExemptOutcomeSize) return std::nullopt;
    return SpaceLevel::kFull;
  }
  if (record.tree_id == kCatalogTree) {
    if (record.payload->size() > stored_size + kMaxExemptGrowthSize) return SpaceLevel::kFull;
    if (stored_size > 0) return std::nullopt;
  }
  // A delete may need such an entry, for example for a deferred check.
  return SpaceLevel::kExhausted;
}

// A full disk refuses NOTIFY, so the open transactions have written all notifications that remain
// to be stored. Their sum must be small, because only the level of the standby's disk is known.
bool has_space_for_notifications(const VersionStore& versions) {
  constexpr std::uint64_t kReserveDivisor = 32;
  const DiskSpace& space = versions.get_pages().get_disk_space();
  return versions.get_table().get_written_size() <=
         std::min(space.get_reserve_size() / kReserveDivisor, space.get_available_size() / 4);
}

void check_disk_space(const VersionStore& versions, const WriteRecord& record,
                      std::size_t stored_size) {
  const DiskSpace& space = versions.get_pages().get_disk_space();
  if (record.tree_id >= kFirstUserTree) {
    space.check_level(record.payload ? SpaceLevel::kFull : SpaceLevel::kExhausted, stored_size);
  } else if (const std::optional<SpaceLevel> level = find_refused_level(record, stored_size)) {
    if (record.tree_id == kNotificationTree && has_space_for_notifications(versions)) return;
    space.check_level(*level);
  }
}

// Returns whether the transaction needs its commit only for a sequence value or a transaction id.
bool is_transaction_empty(const VersionStore& versions, SessionId session_id) {
  const auto has_changes = [](const std::shared_ptr<WriteSet>& write_set) {
    return write_set->get_undo_log().get_record_count() > 0 ||
           !write_set->inserted_ranges.empty() || !write_set->dropped_ids.empty();
  };
  return versions.get_prepared_transactions().find_by_session(session_id) == nullptr &&
         std::ranges::none_of(versions.get_table().find_transaction(session_id)->write_sets,
                              has_changes);
}

void write_fragments(TransactionManager& manager, Interrupts& interrupts,
                     const WriteRecord& record) {
  const auto size = static_cast<std::uint32_t>(record.payload->size());
  for (std::uint32_t offset = 0; offset < size; offset += kFragmentSize) {
    interrupts.throw_if_raised();
    check_disk_space(manager.versions, record, size);
    manager.versions.write_fragment(
        {record.write_id, size, offset, record.payload->substr(offset, kFragmentSize)});
    manager.pace_fragments();
  }
}

}  // namespace

std::size_t RowWriter::append_entries(TreeId tree_id, std::span<const KeyValue> entries) {
  HOLDFAST_CHECK(tree_id >= kFirstUserTree);
  task_.assert_write_thread();
  if (entries.empty()) return 0;
  check_entry_size(entries.front().key, entries.front().value);
  quota_.account_for_record(storage::kPageSize);
  const WriteId write_id = open_write_set();
  task_.check_interrupts();
  PageStore& pages = task_.get_manager().versions.get_pages();
  TreeSlot slot(pages, tree_id, entries.front().key, 0);
  const LockRequest request{tree_id,
                            LockMode::kForUpdate,
                            LockScope::kTransaction,
                            {LockTarget::Kind::kUnboundedRange, entries.front().key, {}}};
  if (task_.get_manager().locks.is_contended(task_.get_session_id(), request)) return 0;
  pages.get_disk_space().check_level(SpaceLevel::kFull);
  return task_.get_manager().versions.append_entries(slot, write_id, tree_id, entries);
}

void RowWriter::put_entry(TreeId tree_id, std::string_view key, std::string_view value) {
  write_entry(WriteKind::kPut, tree_id, key, value);
}

void RowWriter::erase_entry(TreeId tree_id, std::string_view key) {
  write_entry(WriteKind::kErase, tree_id, key, {});
}

InsertResult RowWriter::write_entry(WriteKind kind, TreeId tree_id, std::string_view key,
                                    std::string_view value, ConflictUse use) {
  check_entry_size(key, value);
  has_written_entry_ = true;
  if (WriteList* list = task_.find_write_list()) {
    task_.find_worker_handle()->get_recording().apply_list_if_full();
    const LockRequest request = make_request(kind, tree_id, key);
    list->add_write(kind, tree_id, key, value,
                    !is_insert(kind) && (list->has_lock(request) ||
                                         task_.find_worker_handle()->is_lock_remembered(request)));
    if (is_insert(kind))
      task_.find_worker_handle()->get_snapshot_log().add_inserted_key(tree_id, key);
    return InsertResult::kNewKey;
  }
  task_.assert_write_thread();
  quota_.account_for_record(key.size() + value.size());
  const WriteRecord record = make_record(kind, tree_id, key, value);
  if (needs_fragments(value.size())) [[unlikely]]
    write_fragments(task_.get_manager(), task_.get_interrupts(), record);
  TransactionHandle* handle = task_.find_session_handle();
  if (handle == nullptr) return wait_and_write(kind, record, use);
  if (LockClaims* claims = handle->find_lock_claims()) claims->add_key(tree_id, key);
  SnapshotLog& log = handle->get_snapshot_log();
  log.mirror_entries(task_.get_manager().attempts, task_.get_session_id());
  const InsertResult result = wait_and_write(kind, record, use);
  if (is_insert(kind) && result != InsertResult::kDuplicate) log.add_inserted_key(tree_id, key);
  return result;
}

WriteRecord RowWriter::make_record(WriteKind kind, TreeId tree_id, std::string_view key,
                                   std::string_view value) {
  return {kind == WriteKind::kEraseKeepingVersion ? open_second_write_set() : open_write_set(),
          tree_id, key, has_payload(kind) ? std::optional(value) : std::nullopt};
}

LockRequest RowWriter::make_request(WriteKind kind, TreeId tree_id, std::string_view key) const {
  return {tree_id, get_lock_mode(kind), LockScope::kTransaction, LockTarget::make_key(key),
          locks_.get_savepoint_number()};
}

InsertResult RowWriter::wait_and_write(WriteKind kind, const WriteRecord& record, ConflictUse use) {
  const TreeId tree_id = record.tree_id;
  const std::string_view key = record.key;
  const LockRequest request = make_request(kind, tree_id, key);
  const TransactionTable& table = task_.get_manager().versions.get_table();
  // Nothing suspends between the construction of the slot and the write.
  for (bool is_locked = false;;) {
    task_.check_interrupts();
    TreeSlot slot(task_.get_manager().versions.get_pages(), tree_id, key,
                  get_max_entry_size(record));
    const std::string_view stored_entry = slot.get_value().value_or(std::string_view());
    Entry entry{.key = key};
    std::unique_ptr<ChainPosition> position;
    const VersionResolution resolution =
        resolver_.resolve_version(tree_id, stored_entry, ReadMode::kCurrent, entry, position);
    if (resolution.kind == VersionResolution::Kind::kBlocked) {
      if (locks_.find_committed_duplicate(tree_id, stored_entry, *resolution.blocking_write_set,
                                          use, entry))
        return InsertResult::kDuplicate;
      locks_.wait_for_writer(tree_id, key, stored_entry, *resolution.blocking_write_set, use);
      continue;
    }
    const bool is_present = resolution.kind == VersionResolution::Kind::kVisible;
    if (is_present ? is_insert(kind) : kind == WriteKind::kErase) return InsertResult::kDuplicate;

    if (!is_locked && task_.get_manager().locks.is_contended(task_.get_session_id(), request)) {
      // A reader that locked the key after this transaction wrote it is waiting for the
      // transaction.
      const WriteSet* last_writer =
          stored_entry.empty() ? nullptr
                               : table.find_write_set(decode_version(stored_entry).write_id);
      const bool is_own_entry =
          last_writer != nullptr &&
          (last_writer->state == WriteState::kOpen || last_writer->state == WriteState::kReserved);
      // The lock would outlast an insert that finds a duplicate after the wait, and the turn does
      // not.
      if (!is_own_entry && is_insert(kind) && !locks_.holds_key_lock(tree_id, key)) {
        locks_.wait_for_turn(tree_id, key);
        continue;
      }
      if (!is_own_entry) {
        is_locked = locks_.acquire_lock(request, WaitPolicy::kWait);
        continue;
      }
    }
    const bool is_new_key =
        !is_insert(kind) || table.skip_rolled_back_versions(tree_id, key, stored_entry).empty();
    store_version(slot, record, is_present ? &entry : nullptr);
    if (is_new_key) return InsertResult::kNewKey;
    return entry.is_newer_than_snapshot ? InsertResult::kReusedKeyAfterSnapshot
                                        : InsertResult::kReusedKey;
  }
}

bool RowWriter::try_apply_write(const WriteList& list, const WriteList::Operation& write) {
  TransactionManager& manager = task_.get_manager();
  const WriteKind kind{write.mode};
  Entry entry{.key = list.get_key(write)};
  const WriteRecord record = make_record(kind, write.tree_id, entry.key, list.get_value(write));
  // A refusal for the backlog of page writes would roll back all earlier parts.
  const bool is_part =
      list.get_header().is_partial || list.get_header().continued_write_id.has_value();
  PageStore& pages = manager.versions.get_pages();
  std::optional<TreeSlot> slot = is_part
                                     ? TreeSlot::try_open_in_batch(pages, write.tree_id, entry.key)
                                     : TreeSlot::try_open(pages, write.tree_id, entry.key);
  if (!slot) return false;
  const std::string_view stored_entry = slot->get_value().value_or(std::string_view());
  std::unique_ptr<ChainPosition> position;
  const VersionResolution resolution =
      resolver_.resolve_version(write.tree_id, stored_entry, ReadMode::kCurrent, entry, position);
  if (resolution.kind == VersionResolution::Kind::kBlocked) return false;
  const bool is_present = resolution.kind == VersionResolution::Kind::kVisible;
  if (is_present && is_insert(kind)) return false;
  if (!is_present && kind == WriteKind::kErase) return true;
  if (kind == WriteKind::kInsertNewKey &&
      !manager.versions.get_table()
           .skip_rolled_back_versions(write.tree_id, entry.key, stored_entry)
           .empty())
    return false;
  if (!write.is_locked && manager.locks.is_contended(task_.get_session_id(),
                                                     make_request(kind, write.tree_id, entry.key)))
    return false;
  store_version(*slot, record, is_present ? &entry : nullptr);
  return true;
}

void RowWriter::store_version(TreeSlot& slot, const WriteRecord& record, const Entry* replaced) {
  VersionStore& versions = task_.get_manager().versions;
  // The write would create the tree again.
  if (const auto sequence = versions.get_table().find_drop_sequence(record.tree_id);
      sequence && *sequence <= versions.get_purged_sequence())
    return;
  check_disk_space(versions, record, slot.get_value().value_or(std::string_view()).size());
  // An exhausted disk refuses new rows, so only such commits can add outcomes without bound.
  if (record.tree_id == kCommitOutcomeTree && replaced == nullptr &&
      is_transaction_empty(versions, task_.get_session_id()))
    check_transaction_end_space(versions, task_.get_session_id());
  if (replaced != nullptr && !replaced->is_from_current_command)
    quota_.account_for_undo(replaced->value.size());
  versions.write_entry(slot, record);
}

void RowWriter::log_description(const LoggedDescriptionPtr& description) {
  if (WriteList* list = task_.find_write_list()) return list->add_description(description);
  task_.assert_write_thread();
  open_write_set();
  task_.get_manager().change_logger.log_description(*description);
}

void RowWriter::log_change(std::string_view bytes) {
  if (WriteList* list = task_.find_write_list()) return list->add_logged_change(bytes);
  task_.assert_write_thread();
  TransactionManager& manager = task_.get_manager();
  quota_.account_for_record(bytes.size());
  for (; needs_fragments(bytes.size()); bytes.remove_prefix(kFragmentSize)) {
    manager.change_logger.log_change(
        {open_write_set(), AnnotationKind::kChangeFragment, bytes.substr(0, kFragmentSize)});
    manager.pace_fragments();
  }
  manager.change_logger.log_change({open_write_set(), AnnotationKind::kChange, bytes});
}

void RowWriter::require_commit_record() {
  if (WriteList* list = task_.find_write_list()) return list->add_write_set();
  open_write_set();
}

WriteId RowWriter::open_write_set() {
  task_.assert_write_thread();
  if (current_write_id_) return *current_write_id_;
  const WriteSet& write_set = task_.get_manager().versions.open_write_set(
      task_.get_session_id(), locks_.get_savepoint_number());
  current_write_id_ = write_set.id;
  // pg_locks finds the id that a client knows through this lock.
  if (task_.get_manager().versions.get_transaction_ids().find_id(task_.get_session_id()))
    locks_.create_transaction_lock(write_set);
  return *current_write_id_;
}

WriteId RowWriter::get_first_write_id() {
  task_.assert_write_thread();
  const TransactionTable& table = task_.get_manager().versions.get_table();
  if (table.find_transaction(task_.get_session_id()) == nullptr) open_write_set();
  return table.find_transaction(task_.get_session_id())->id;
}

WriteId RowWriter::open_second_write_set() {
  HOLDFAST_CHECK(current_write_id_.has_value());
  if (!second_write_id_)
    second_write_id_ =
        task_.get_manager()
            .versions.open_write_set(task_.get_session_id(), locks_.get_savepoint_number())
            .id;
  return *second_write_id_;
}

void RowWriter::advance_command() {
  if (WriteList* list = task_.find_write_list()) list->advance_command();
  current_write_id_.reset();
  second_write_id_.reset();
  resolver_.set_write_id_limit(task_.get_next_write_id());
}

TreeId RowWriter::allocate_id() {
  task_.assert_write_thread();
  VersionStore& versions = task_.get_manager().versions;
  const WriteId write_id = open_write_set();
  TreeId id = versions.get_next_object_id();
  if (id_source_ != nullptr) id = id_source_->choose_id(id);
  versions.allocate_id(write_id, id);
  return id;
}

void RowWriter::drop_id(TreeId id) {
  task_.assert_write_thread();
  task_.get_manager().versions.drop_id(open_write_set(), id);
}

void RowWriter::set_counter(TreeId id, std::optional<std::int64_t> value) {
  task_.assert_write_thread();
  open_write_set();
  drawn_values_.clear();
  task_.get_manager().versions.set_counter(id, value);
}

std::optional<std::int64_t> RowWriter::advance_counter(
    TreeId id, absl::FunctionRef<std::int64_t(std::int64_t)> compute_next) {
  require_commit_record();
  if (WriteList* list = task_.find_write_list()) return draw_for_list(*list, id, compute_next);
  task_.assert_write_thread();
  VersionStore& versions = task_.get_manager().versions;
  // A new sequence value follows later commits. The counter of a tree only numbers its rows.
  if (TransactionHandle* handle = task_.find_session_handle();
      handle != nullptr && versions.get_pages().get_entry_count(id) == 0)
    handle->get_snapshot_log().end_replay();
  // The holder of a lock that the statement has got since may have reset the counter.
  if (!drawn_values_.is_empty() &&
      draw_counts_ == std::pair(locks_.get_lock_wait_count(),
                                locks_.get_lock_state().get_strong_table_release_count())) {
    if (const auto value = drawn_values_.take_value(id, versions.get_counter(id), compute_next))
      return value;
  }
  return versions.advance_counter(id, CallerThread::kWriteThread, compute_next);
}

std::int64_t RowWriter::draw_for_list(WriteList& list, TreeId id,
                                      absl::FunctionRef<std::int64_t(std::int64_t)> compute_next) {
  const WorkerLink& link = *task_.find_worker_link();
  if (link.get_view().has_strong_table_request) task_.abandon_write_list();
  VersionStore& versions = link.get_manager().versions;
  auto& assumption = list.edit_header().counter_assumption;
  if (list.has_key_locks() && !assumption) {
    assumption =
        WriteList::CounterAssumption{versions.get_table().get_end_counter().get_counts(), {}};
    assumption->last_values.emplace();
  }
  std::int64_t previous_value = 0;
  const std::optional<std::int64_t> value =
      versions.advance_counter(id, CallerThread::kWorker, [&](std::int64_t last_value) {
        previous_value = last_value;
        return compute_next(last_value);
      });
  if (!value) task_.abandon_write_list();
  if (assumption) assumption->add_draw(id, previous_value, *value);
  drawn_values_.add_draw(
      id, {previous_value, *value,
           assumption || task_.find_worker_handle()->get_recording().has_applied_part()});
  draw_counts_ = {locks_.get_lock_wait_count(), *list.get_header().strong_table_release_count};
  return *value;
}

bool RowWriter::has_written_tree(TreeId tree_id) const {
  const WriteList* list = task_.find_write_list();
  if (list != nullptr && tree_id == kDeferredCheckTree && !list->may_write_tree(tree_id) &&
      !task_.find_worker_handle()->get_summary().has_deferred_checks)
    return false;
  task_.assert_write_thread();
  return task_.get_manager().versions.has_written_system_tree(task_.get_session_id(), tree_id);
}

}  // namespace holdfast

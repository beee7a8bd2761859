#include "txn/row_writer.h"

#include <fmt/core.h>

#include <memory>

#include "common/large_strings.h"
#include "storage/disk_space.h"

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

// DROP, TRUNCATE and COMMIT need the system trees, so only new definitions are refused there.
void check_disk_space(const DiskSpace& space, const WriteRecord& record, std::size_t stored_size) {
  constexpr std::size_t kMaxCatalogGrowthSize = 64;
  if (record.tree_id >= kFirstUserTree) {
    space.check_level(record.payload ? SpaceLevel::kFull : SpaceLevel::kExhausted, stored_size);
  } else if (record.tree_id == kCatalogTree && record.payload &&
             record.payload->size() > stored_size + kMaxCatalogGrowthSize) {
    space.check_level(SpaceLevel::kFull);
  }
}

void write_fragments(TransactionManager& manager, Interrupts& interrupts,
                     const WriteRecord& record) {
  const auto size = static_cast<std::uint32_t>(record.payload->size());
  for (std::uint32_t offset = 0; offset < size; offset += kFragmentSize) {
    interrupts.throw_if_raised();
    check_disk_space(manager.versions.get_pages().get_disk_space(), record, size);
    manager.versions.write_fragment(
        {record.write_id, size, offset, record.payload->substr(offset, kFragmentSize)});
    manager.pace_fragments();
  }
}

}  // namespace

InsertResult RowWriter::try_insert_entry(TreeId tree_id, std::string_view key,
                                         std::string_view value, ConflictUse use) {
  return write_entry(WriteKind::kInsert, tree_id, key, value, use);
}

std::size_t RowWriter::append_entries(TreeId tree_id, std::span<const KeyValue> entries) {
  HOLDFAST_CHECK(tree_id >= kFirstUserTree);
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
  quota_.account_for_record(key.size() + value.size());
  const bool has_payload = kind == WriteKind::kInsert || kind == WriteKind::kPut;
  const WriteRecord record{
      kind == WriteKind::kEraseKeepingVersion ? open_second_write_set() : open_write_set(), tree_id,
      key, has_payload ? std::optional(value) : std::nullopt};
  const LockRequest request{
      tree_id, kind == WriteKind::kPut ? LockMode::kForNoKeyUpdate : LockMode::kForUpdate,
      LockScope::kTransaction, LockTarget::make_key(key), locks_.get_savepoint_number()};
  const TransactionTable& table = task_.get_manager().versions.get_table();
  if (needs_fragments(value.size())) [[unlikely]]
    write_fragments(task_.get_manager(), task_.get_interrupts(), record);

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
    if (kind == (is_present ? WriteKind::kInsert : WriteKind::kErase))
      return InsertResult::kDuplicate;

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
      if (!is_own_entry && kind == WriteKind::kInsert && !locks_.holds_key_lock(tree_id, key)) {
        locks_.wait_for_turn(tree_id, key);
        continue;
      }
      if (!is_own_entry) {
        is_locked = locks_.acquire_lock(request, WaitPolicy::kWait);
        continue;
      }
    }
    check_disk_space(task_.get_manager().versions.get_pages().get_disk_space(), record,
                     stored_entry.size());
    if (is_present && !entry.is_from_current_command) quota_.account_for_undo(entry.value.size());
    const bool is_new_key = kind != WriteKind::kInsert ||
                            table.skip_rolled_back_versions(tree_id, key, stored_entry).empty();
    task_.get_manager().versions.write_entry(slot, record);
    if (is_new_key) return InsertResult::kNewKey;
    return entry.is_newer_than_snapshot ? InsertResult::kReusedKeyAfterSnapshot
                                        : InsertResult::kReusedKey;
  }
}

WriteId RowWriter::open_write_set() {
  if (current_write_id_) return *current_write_id_;
  const WriteSet& write_set = task_.get_manager().versions.open_write_set(
      task_.get_session_id(), locks_.get_savepoint_number());
  current_write_id_ = write_set.id;
  if (write_set.id == write_set.transaction_id) locks_.lock_own_transaction(write_set.id);
  return *current_write_id_;
}

WriteId RowWriter::get_first_write_id() {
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
  current_write_id_.reset();
  second_write_id_.reset();
  resolver_.set_write_id_limit(task_.get_next_write_id());
}

TreeId RowWriter::allocate_id() {
  return task_.get_manager().versions.allocate_id(open_write_set());
}

void RowWriter::drop_id(TreeId id) { task_.get_manager().versions.drop_id(open_write_set(), id); }

void RowWriter::set_counter(TreeId id, std::optional<std::int64_t> value) {
  open_write_set();
  task_.get_manager().versions.set_counter(id, value);
}

bool RowWriter::has_written_tree(TreeId tree_id) const {
  return task_.get_manager().versions.has_written_system_tree(task_.get_session_id(), tree_id);
}

}  // namespace holdfast

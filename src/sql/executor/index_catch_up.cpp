#include "sql/executor/index_catch_up.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>
#include <utility>

#include "sql/catalog/index_versions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/stored_index_entries.h"
#include "sql/executor/table_writer.h"
#include "sql/index/reverse_entries.h"
#include "sql/planner/plan.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

std::vector<IndexBuildId> list_marks(DataAccess& access) {
  return access.get_locks().get_lock_state().list_index_marks(access.get_session_id());
}

const Transaction* find_transaction(DataAccess& access) {
  access.assert_write_thread();
  return access.get_manager().versions.get_table().find_transaction(access.get_session_id());
}

bool has_written_tree(const WriteSet& write_set, TreeId tree_id, DataAccess& access) {
  RecordLog<UndoRecord>::Cursor cursor;
  while (const std::optional<UndoRecord> record = write_set.get_undo_log().read_record(cursor)) {
    if (record->tree_id == tree_id) return true;
    access.check_interrupts();
  }
  return std::ranges::count(write_set.inserted_ranges, tree_id, &InsertedRange::tree_id) > 0;
}

class IndexCatchUp {
 public:
  // `index` is a position in TableDefinition::indexes.
  IndexCatchUp(ExecutionContext& context, WritePlanPtr plan, std::size_t index,
               WriteSetList write_sets)
      : access_(context.access),
        runtime_(context),
        writer_(std::move(plan), runtime_, nullptr),
        index_(index),
        write_sets_(std::move(write_sets)) {}

  // All removals come first, because the rows may have swapped unique keys.
  void update_index() {
    const bool depends_on_zone = get_definition().reads_session_abbreviations;
    if (depends_on_zone) collect_kept_rows();
    visit_own_writes([&](const std::string& key, const std::optional<std::string>& old_row) {
      if (depends_on_zone && has_unchanged_inputs(key, old_row)) return;
      // An inserted row that was kept may replace a deleted one, which has the entry of the build.
      if (kept_row_keys_.erase(key) == 0 && !old_row) return;
      const EntrySet current_entries = make_current_entries(key);
      const EntrySet old_entries = find_old_entries(key, old_row);
      // In the zone of the build, the row may also have satisfied the predicate.
      if (depends_on_zone && !has_reverse_entries_ &&
          (old_entries.empty() || !has_all_entries(old_entries)))
        add_row_key(unmatched_row_keys_, key);
      for (const auto& entry : old_entries) {
        if (!current_entries.contains(entry) && has_entry(entry))
          access_.get_writer().erase_entry(index_tree_id_, entry.first);
      }
    });
    erase_unmatched_entries();
    visit_own_writes([this](const std::string& key, const std::optional<std::string>&) {
      if (kept_row_keys_.contains(key)) return;
      for (const auto& entry : make_current_entries(key)) {
        if (!has_entry(entry)) writer_.insert_index_entry(index_, entry.first, entry.second);
      }
    });
  }

 private:
  using EntrySet = std::set<std::pair<std::string, std::string>>;
  using RowKeySet = std::set<std::string, std::less<>>;
  using WriteVisitor =
      absl::FunctionRef<void(const std::string& key, const std::optional<std::string>& old_row)>;

  [[nodiscard]] const IndexDefinition& get_definition() const {
    return writer_.get_table().indexes[index_];
  }

  void add_row_key(RowKeySet& keys, const std::string& key) {
    if (keys.insert(key).second) runtime_.charge_memory(key.size() + 2 * sizeof(std::string));
  }

  std::string encode_inputs(const std::string& key, std::string_view stored_row) {
    writer_.get_row_format().decode_row(key, stored_row, row_);
    std::string inputs;
    for (const ColumnNumber number : get_definition().referenced_columns)
      append_stored_value(inputs, row_[get_column_index(number)]);
    return inputs;
  }

  // Returns whether `old_row` and the current row exist, and agree in the columns of the index.
  bool has_unchanged_inputs(const std::string& key, const std::optional<std::string>& old_row) {
    if (!old_row) return false;
    const std::string old_inputs = encode_inputs(key, *old_row);
    const auto row = access_.get_reader().read_entry(table_tree_id_, key, ReadMode::kCurrent);
    return row && encode_inputs(key, row->value) == old_inputs;
  }

  // update_index() removes the rows of which another write has changed an input.
  void collect_kept_rows() {
    visit_own_writes([this](const std::string& key, const std::optional<std::string>& old_row) {
      if (has_unchanged_inputs(key, old_row) && !has_all_entries(make_current_entries(key)))
        add_row_key(kept_row_keys_, key);
    });
  }

  bool has_all_entries(const EntrySet& entries) {
    return std::ranges::all_of(entries, [this](const auto& entry) { return has_entry(entry); });
  }

  // Scans the index for the entries of `unmatched_row_keys_`.
  void erase_unmatched_entries() {
    if (unmatched_row_keys_.empty()) return;
    std::vector<std::string> entry_keys;
    Scanner scanner(access_.get_reader(), index_tree_id_, {}, ScanDirection::kForward,
                    ReadMode::kLatest);
    while (const Entry* entry = scanner.read_next()) {
      if (unmatched_row_keys_.contains(
              get_indexed_row_key(get_definition(), entry->key, entry->value)))
        entry_keys.emplace_back(entry->key);
    }
    for (const std::string& key : entry_keys) access_.get_writer().erase_entry(index_tree_id_, key);
  }

  EntrySet make_entries(const std::string& key, std::string_view stored_row) {
    writer_.get_row_format().decode_row(key, stored_row, row_);
    EntrySet entries;
    writer_.visit_index_entries(index_, key, row_,
                                [&](KeyValue entry) { entries.emplace(entry.key, entry.value); });
    return entries;
  }

  EntrySet find_old_entries(const std::string& key, const std::optional<std::string>& old_row) {
    if (!has_reverse_entries_) return old_row ? make_entries(key, *old_row) : EntrySet();
    const auto entry = read_stored_entry(get_definition(), key, access_);
    if (!entry.is_present) return {};
    return {{entry.key, entry.value}, {make_reverse_key(key), entry.key}};
  }

  EntrySet make_current_entries(const std::string& key) {
    const auto row = access_.get_reader().read_entry(table_tree_id_, key, ReadMode::kCurrent);
    return row ? make_entries(key, row->value) : EntrySet();
  }

  bool has_entry(const EntrySet::value_type& entry) {
    const auto stored =
        access_.get_reader().read_entry(index_tree_id_, entry.first, ReadMode::kCurrent);
    return stored && stored->value == entry.second;
  }

  void visit_own_writes(WriteVisitor visit) {
    for (const auto& write_set : write_sets_) {
      RecordLog<UndoRecord>::Cursor cursor;
      while (const std::optional<UndoRecord> record =
                 write_set->get_undo_log().read_record(cursor)) {
        if (record->tree_id == table_tree_id_)
          visit(std::string(record->key), copy_old_row(*record));
        access_.check_interrupts();
      }
      for (const InsertedRange& range : std::vector(write_set->inserted_ranges)) {
        if (range.tree_id == table_tree_id_) visit_inserted_rows(range, visit);
      }
    }
  }

  static std::optional<std::string> copy_old_row(const UndoRecord& record) {
    if (record.previous_entry.empty()) return std::nullopt;
    const Version version = decode_version(record.previous_entry);
    return version.is_tombstone ? std::nullopt : std::optional<std::string>(version.payload);
  }

  void visit_inserted_rows(const InsertedRange& range, WriteVisitor visit) {
    Scanner scanner(access_.get_reader(), table_tree_id_,
                    {range.first_key, get_next_key(range.last_key)}, ScanDirection::kForward,
                    ReadMode::kLatest);
    while (const Entry* entry = scanner.read_next()) {
      const std::string key(entry->key);
      if (access_.get_reader().has_written_key(table_tree_id_, key, WriteId{})) visit(key, {});
    }
  }

  DataAccess& access_;
  StatementRuntime runtime_;
  TableWriter writer_;
  const std::size_t index_;
  const WriteSetList write_sets_;
  const TreeId table_tree_id_ = writer_.get_table().tree_id;
  const TreeId index_tree_id_ = writer_.get_table().indexes[index_].tree_id;
  const bool has_reverse_entries_ = has_reverse_entries(writer_.get_table().indexes[index_]);
  // The rows whose old entry the build may have computed with another meaning of an abbreviation.
  RowKeySet unmatched_row_keys_;
  // The rows that keep the entry of the build, although this session computes another one.
  RowKeySet kept_row_keys_;
  Row row_ = Row(writer_.get_table().columns.size());
};

// The index of a committed build, and what the transaction's earlier catch-ups have done for it.
class NewIndex {
 public:
  // Returns nothing unless the build has committed and the transaction has writes.
  static std::optional<NewIndex> find_index(ExecutionContext& context, IndexBuildId build_id) {
    if (find_transaction(context.access) == nullptr) return std::nullopt;
    TablePtr table = CatalogReader(context.access, ReadMode::kLatest).find_table(build_id.table_id);
    if (!table) return std::nullopt;
    const auto index =
        std::ranges::find(table->indexes, build_id.index_tree_id, &IndexDefinition::tree_id);
    if (index == table->indexes.end()) return std::nullopt;
    const auto position = static_cast<std::size_t>(index - table->indexes.begin());
    return NewIndex(context, std::move(table), position);
  }

  // Returns whether the reader's view has all writes of the transaction's statements.
  [[nodiscard]] bool is_view_current() const {
    return get_last_statement_write_id() < access_.get_reader().get_write_id_limit();
  }

  // Returns whether the index agrees with the rows in the reader's view.
  [[nodiscard]] bool is_complete_in_view() const {
    return list_pending_write_sets(access_.get_reader().get_write_id_limit()).empty();
  }

  void catch_up() {
    // The index's expression may query its table.
    if (std::exchange(log_->is_running, true)) return;
    const absl::Cleanup end_catch_up = [&] { log_->is_running = false; };
    access_.advance_command();
    const WriteId last_statement_write_id = get_last_statement_write_id();
    while (!last_write_ids_.empty() && !has_write_set(last_write_ids_.back()))
      last_write_ids_.pop_back();
    if (WriteSetList write_sets = list_pending_write_sets(access_.get_next_write_id());
        !write_sets.empty()) {
      CatalogReader catalog(access_, ReadMode::kLatest);
      IndexCatchUp(context_, bind_write_plan(table_, {get_function_registry(), catalog, context_}),
                   position_, std::move(write_sets))
          .update_index();
      access_.advance_command();
    }
    const WriteId last_write_id = get_transaction().last_write_id;
    if (last_write_ids_.empty() || last_write_ids_.back() != last_write_id)
      last_write_ids_.push_back(last_write_id);
    log_->last_statement_write_id = last_statement_write_id;
    log_->last_catch_up_write_id = last_write_id;
  }

 private:
  NewIndex(ExecutionContext& context, TablePtr table, std::size_t position)
      : context_(context), table_(std::move(table)), position_(position) {}

  [[nodiscard]] const Transaction& get_transaction() const { return *find_transaction(access_); }

  [[nodiscard]] std::shared_ptr<IndexCatchUpLog> open_log() const {
    std::shared_ptr<IndexCatchUpLog>& log = get_transaction().index_catch_ups;
    if (!log) log = std::make_shared<IndexCatchUpLog>();
    return log;
  }

  [[nodiscard]] bool has_write_set(WriteId id) const {
    return std::ranges::binary_search(get_transaction().write_sets, id, {}, &WriteSet::id);
  }

  [[nodiscard]] WriteId get_last_statement_write_id() const {
    const WriteId id = get_transaction().last_write_id;
    return id == log_->last_catch_up_write_id ? log_->last_statement_write_id : id;
  }

  // Returns the write sets below `limit` that change the table after the last catch-up below it.
  [[nodiscard]] WriteSetList list_pending_write_sets(WriteId limit) const {
    const auto end = std::ranges::lower_bound(last_write_ids_, limit);
    const auto last_catch_up = std::find_if(std::reverse_iterator(end), last_write_ids_.rend(),
                                            [&](WriteId id) { return has_write_set(id); });
    const WriteId handled_id = last_catch_up != last_write_ids_.rend() ? *last_catch_up : WriteId{};
    const auto& all_sets = get_transaction().write_sets;
    WriteSetList write_sets(std::ranges::upper_bound(all_sets, handled_id, {}, &WriteSet::id),
                            std::ranges::lower_bound(all_sets, limit, {}, &WriteSet::id));
    std::erase_if(write_sets, [&](const std::shared_ptr<WriteSet>& write_set) {
      return !has_written_tree(*write_set, table_->tree_id, access_);
    });
    return write_sets;
  }

  ExecutionContext& context_;
  DataAccess& access_ = context_.access;
  TablePtr table_;
  std::size_t position_;  // In TableDefinition::indexes.
  std::shared_ptr<IndexCatchUpLog> log_ = open_log();
  std::vector<WriteId>& last_write_ids_ = log_->last_write_ids[table_->indexes[position_].tree_id];
};

void catch_up_index(ExecutionContext& context, IndexBuildId build_id) {
  if (std::optional<NewIndex> index = NewIndex::find_index(context, build_id)) index->catch_up();
}

void prepare_index_for_routine(const StatementPlan& plan, ExecutionContext& context,
                               IndexBuildId build_id) {
  // The functions of a writing plan can no longer catch up once it has written a row.
  if (std::ranges::none_of(plan.table_locks, [&](const TableLock& lock) {
        return lock.table_id == build_id.table_id || lock.mode == LockMode::kRowExclusive;
      }))
    return;
  std::optional<NewIndex> index = NewIndex::find_index(context, build_id);
  if (!index) return;
  if (index->is_view_current()) return index->catch_up();
  if (std::ranges::count(plan.scanned_tree_ids, build_id.index_tree_id) > 0 &&
      !index->is_complete_in_view())
    throw_concurrent_definition_change();
}

void visit_marks(DataAccess& access, absl::FunctionRef<void(IndexBuildId)> visit) {
  if (!access.get_locks().may_have_index_marks()) return;
  access.run_on_write_thread([&] { std::ranges::for_each(list_marks(access), visit); });
}

}  // namespace

void catch_up_new_indexes(ExecutionContext& context) {
  visit_marks(context.access, [&](IndexBuildId build_id) { catch_up_index(context, build_id); });
}

void prepare_new_indexes(const StatementPlan& plan, ExecutionContext& context) {
  if (context.caller == nullptr) return catch_up_new_indexes(context);
  if (plan.table_locks.empty()) return;
  visit_marks(context.access,
              [&](IndexBuildId build_id) { prepare_index_for_routine(plan, context, build_id); });
}

void catch_up_before_commit(ExecutionContext& context) {
  DataAccess& access = context.access;
  for (std::size_t index = 0; index < list_marks(access).size(); ++index) {
    const IndexBuildId build_id = list_marks(access)[index];
    access.get_locks().lock_key(kIndexBuildLockSpace, make_index_build_key(build_id),
                                kIndexCommitMode);
    catch_up_index(context, build_id);
  }
}

}  // namespace holdfast::sql

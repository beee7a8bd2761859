#include "sql/executor/index_catch_up.h"

#include <algorithm>
#include <set>
#include <utility>

#include "sql/catalog/standard_functions.h"
#include "sql/executor/table_writer.h"
#include "txn/transaction_handle.h"

namespace holdfast::sql {
namespace {

std::vector<IndexBuildId> list_marks(DataAccess& access) {
  return access.get_locks().get_lock_state().list_index_marks(access.get_session_id());
}

class IndexCatchUp {
 public:
  // `index` is a position in TableDefinition::indexes.
  IndexCatchUp(ExecutionContext& context, WritePlanPtr plan, std::size_t index)
      : access_(context.access),
        runtime_(context),
        writer_(std::move(plan), runtime_, nullptr),
        index_(index) {}

  // All removals come first, because the rows may have swapped unique keys.
  void update_index() {
    visit_own_writes([this](const std::string& key, const std::optional<std::string>& old_row) {
      if (!old_row) return;
      const EntrySet current_entries = make_current_entries(key);
      for (const auto& entry : make_entries(key, *old_row)) {
        if (!current_entries.contains(entry) && has_entry(entry))
          access_.get_writer().erase_entry(index_tree_id_, entry.first);
      }
    });
    visit_own_writes([this](const std::string& key, const std::optional<std::string>&) {
      for (const auto& entry : make_current_entries(key)) {
        if (!has_entry(entry)) writer_.insert_index_entry(index_, entry.first, entry.second);
      }
    });
  }

 private:
  using EntrySet = std::set<std::pair<std::string, std::string>>;
  using WriteVisitor =
      absl::FunctionRef<void(const std::string& key, const std::optional<std::string>& old_row)>;

  EntrySet make_entries(const std::string& key, std::string_view stored_row) {
    writer_.get_row_format().decode_row(key, stored_row, row_);
    EntrySet entries;
    writer_.visit_index_entries(index_, key, row_,
                                [&](KeyValue entry) { entries.emplace(entry.key, entry.value); });
    return entries;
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
    access_.assert_write_thread();
    const Transaction* transaction =
        access_.get_manager().versions.get_table().find_transaction(access_.get_session_id());
    if (transaction == nullptr) return;
    for (const auto& write_set :
         WriteSetList(transaction->write_sets.begin(), transaction->write_sets.end())) {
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
  const TreeId table_tree_id_ = writer_.get_table().tree_id;
  const TreeId index_tree_id_ = writer_.get_table().indexes[index_].tree_id;
  Row row_ = Row(writer_.get_table().columns.size());
};

// Has no effect unless the build has committed.
void catch_up_index(ExecutionContext& context, IndexBuildId build_id) {
  CatalogReader catalog(context.access, ReadMode::kLatest);
  const TablePtr table = catalog.find_table(build_id.table_id);
  if (!table) return;
  const auto index =
      std::ranges::find(table->indexes, build_id.index_tree_id, &IndexDefinition::tree_id);
  if (index == table->indexes.end()) return;
  context.access.advance_command();
  IndexCatchUp(context, bind_write_plan(table, {get_function_registry(), catalog, context}),
               static_cast<std::size_t>(index - table->indexes.begin()))
      .update_index();
  context.access.advance_command();
}

}  // namespace

void catch_up_new_indexes(ExecutionContext& context) {
  DataAccess& access = context.access;
  if (!access.get_locks().may_have_index_marks()) return;
  // Later statements maintain the indexes, unless a plan from before a build can still run.
  const bool is_lasting = context.allows_write_list &&
                          context.concurrency_mode != ConcurrencyMode::kTransactionSnapshot;
  access.run_on_write_thread([&] {
    const LockState& locks = access.get_locks().get_lock_state();
    const std::uint64_t mark_count = locks.get_index_mark_count();
    const bool have_builds_ended = locks.get_index_gates().empty();
    for (const IndexBuildId build_id : list_marks(access)) catch_up_index(context, build_id);
    if (is_lasting && have_builds_ended)
      access.get_locks().set_handled_index_mark_count(mark_count);
  });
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

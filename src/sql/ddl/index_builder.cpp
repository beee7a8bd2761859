#include "sql/ddl/index_builder.h"

#include <vector>

#include "sql/binder/definition_binder.h"
#include "sql/ddl/sorted_feeds.h"
#include "sql/planner/planner.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kInsertBatchSize = 128;

std::vector<RowDecoder::Target> list_targets(const IndexDefinition& index) {
  std::vector<RowDecoder::Target> targets;
  targets.reserve(index.referenced_columns.size());
  for (const ColumnNumber number : index.referenced_columns) {
    targets.push_back({number, static_cast<std::uint32_t>(get_column_index(number))});
  }
  return targets;
}

}  // namespace

WritePlanPtr bind_storage_plan(CatalogEditor& editor, const TableDefinition& table,
                               const IndexDefinition* secondary_index) {
  TableDefinition storage{table.id,   table.schema,  table.name,
                          table.kind, table.tree_id, table.columns};
  storage.shard_column = table.shard_column;
  for (ColumnDefinition& column : storage.columns) {
    column.default_expression = column.generation_expression = {};
  }
  if (const IndexDefinition* key = table.find_primary_key()) storage.indexes.push_back(*key);
  if (secondary_index != nullptr) storage.indexes.push_back(*secondary_index);
  auto plan = std::make_shared<WritePlan>(*bind_write_plan(
      std::make_shared<const TableDefinition>(std::move(storage)), editor.open_binding_context()));
  plan->logging = nullptr;
  return plan;
}

IndexBuilder::IndexBuilder(CatalogEditor& editor, const TableDefinition& table,
                           const IndexDefinition& index)
    : owner_role_(editor.get_context(), table),
      tree_id_(index.tree_id),
      plan_(bind_storage_plan(editor, table, &index)),
      position_(plan_->indexes.size() - 1),
      runtime_(editor.get_context()),
      writer_(plan_, runtime_, nullptr),
      decoder_(table, list_targets(index)),
      row_(table.columns.size()) {}

void IndexBuilder::add_all_rows(absl::FunctionRef<void(RowVisitor)> visit_rows,
                                absl::FunctionRef<void(std::size_t)> count_entries) {
  ByteArena arena(runtime_);
  std::vector<KeyValue> entries;
  const auto write_entry = [&](std::string_view key, std::string_view value) {
    const std::string_view bytes = arena.copy_bytes(key, value);
    entries.push_back({bytes.substr(0, key.size()), bytes.substr(key.size())});
    // An oversized key fails before more of them are copied.
    if (entries.size() < kInsertBatchSize && key.size() <= kMaxKeySize) return;
    insert_entries(entries);
    count_entries(entries.size());
    entries.clear();
    arena.clear();
  };
  if (plan_->table->indexes.back().is_inverted()) {
    TokenFeed feed(runtime_, write_entry);
    visit_rows([&](const Entry& row_entry) {
      decode_row(row_entry);
      feed.start_row(row_key_);
      writer_.visit_index_tokens(position_, row_key_, row_,
                                 [&](std::string_view token) { feed.add_token(token); });
    });
    feed.flush_entries();
  } else {
    SortedFeed feed(runtime_, write_entry);
    visit_rows([&](const Entry& row_entry) {
      visit_entries(row_entry, [&](KeyValue entry) { feed.add_entry(entry.key, entry.value); });
    });
    feed.flush_entries();
  }
  insert_entries(entries);
}

void IndexBuilder::add_row(const Entry& row_entry) {
  visit_entries(row_entry, [&](KeyValue entry) {
    writer_.insert_index_entry(position_, entry.key, entry.value);
  });
}

void IndexBuilder::remove_row(const Entry& row_entry) {
  visit_entries(row_entry, [&](KeyValue entry) {
    runtime_.get_access().get_writer().erase_entry(tree_id_, entry.key);
  });
}

// An ordinary insertion splits a full leaf, and reports a duplicate key.
void IndexBuilder::insert_entries(std::span<const KeyValue> entries) {
  const bool can_append = !plan_->table->indexes.back().has_exclusion();
  for (std::size_t appended_count = can_append ? 1 : 0; !entries.empty();
       entries = entries.subspan(1 + appended_count)) {
    writer_.insert_index_entry(position_, entries.front().key, entries.front().value);
    if (appended_count > 0)
      appended_count =
          runtime_.get_access().get_writer().append_entries(tree_id_, entries.subspan(1));
  }
}

void IndexBuilder::decode_row(const Entry& row_entry) {
  row_key_ = row_entry.key;
  decoder_.decode_row(row_key_, row_entry.value, row_.data());
}

void IndexBuilder::visit_entries(const Entry& row_entry, absl::FunctionRef<void(KeyValue)> visit) {
  decode_row(row_entry);
  writer_.visit_index_entries(position_, row_key_, row_, visit);
}

}  // namespace holdfast::sql

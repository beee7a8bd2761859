#include "sql/catalog/harmless_changes.h"

#include <algorithm>
#include <vector>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

template <typename Element>
void remove_additions(std::vector<Element>& latest, const std::vector<Element>& old) {
  latest.resize(std::min(latest.size(), old.size()));
}

void clear_descriptive_fields(TableDefinition& table) {
  table.comment.clear();
  for (ColumnDefinition& column : table.columns) column.comment.clear();
  for (IndexDefinition& index : table.indexes) index.comment.clear();
  table.dependent_view_ids.clear();
  table.extension->annotations.clear();
  table.extension->text->upgrade->is_complete = false;
}

bool is_table_change_harmless(std::string_view old_value, std::string_view latest_value,
                              absl::FunctionRef<bool(ObjectId)> is_written) {
  auto old_definition = decode_value<StoredDefinition>(old_value);
  auto latest_definition = decode_value<StoredDefinition>(latest_value);
  auto* old = std::get_if<TableDefinition>(&old_definition);
  auto* latest = std::get_if<TableDefinition>(&latest_definition);
  if (old == nullptr || latest == nullptr) return false;
  // Foreign key checks and actions read the latest definition of the other table themselves.
  if (!is_written(old->id)) {
    remove_additions(latest->columns, old->columns);
    remove_additions(latest->indexes, old->indexes);
    remove_additions(latest->foreign_keys, old->foreign_keys);
    latest->referencing_foreign_keys = old->referencing_foreign_keys;
    latest->checks = old->checks;
  }
  clear_descriptive_fields(*old);
  clear_descriptive_fields(*latest);
  return encode_value(old_definition) == encode_value(latest_definition);
}

bool has_all_labels(const EnumDefinition& latest, const EnumDefinition& old) {
  return std::ranges::includes(latest.labels, old.labels, {}, &EnumLabel::value, &EnumLabel::value);
}

}  // namespace

bool has_only_harmless_changes(const CatalogReadSet& read_set, const ExecutionContext& context,
                               absl::FunctionRef<bool(ObjectId)> is_written) {
  const auto read_latest_value = [&](std::string_view key) -> std::optional<std::string> {
    const auto entry = context.access.read_entry(kCatalogTree, key, ReadMode::kLatest);
    return entry ? std::optional(std::string(entry->value)) : std::nullopt;
  };
  const auto is_harmless = [&](const CatalogEntries::value_type& entry) {
    const auto& [key, old_value] = entry;
    const std::optional<std::string> value = read_latest_value(key);
    const auto has_kind_of = [&](std::string_view other_key) {
      return entry.first.front() == other_key.front();
    };
    if (value == old_value || has_kind_of(make_role_key(""))) return true;
    // The marker only tells whether "$user" can name a schema.
    if (key == kSchemaMarkerKey) return !read_latest_value(make_schema_key(context.user_name));
    if (!value || !old_value) return false;
    if (has_kind_of(make_enum_key(kNoObject))) {
      return has_all_labels(decode_value<EnumDefinition>(*value),
                            decode_value<EnumDefinition>(*old_value));
    }
    return has_kind_of(make_definition_key(kNoObject)) &&
           is_table_change_harmless(*old_value, *value, is_written);
  };
  const auto is_usage_unchanged = [&](const std::pair<const ObjectId, bool>& usage) {
    return has_any_privilege(context, usage.first, kUsagePrivilege) == usage.second;
  };
  return std::ranges::all_of(read_set.get_entries(), is_harmless) &&
         std::ranges::all_of(read_set.get_schema_usages(), is_usage_unchanged);
}

}  // namespace holdfast::sql

#include "sql/system_catalog/relation_keys.h"

#include <algorithm>
#include <map>

#include "sql/catalog/virtual_tables.h"
#include "sql/types/user_type.h"

namespace holdfast::sql {
namespace {

using enum RelationKeyKind;

class RelationCollector {
 public:
  explicit RelationCollector(CatalogReader& catalog) : catalog_(catalog) {}

  void add_id(ObjectId id) { add_entry(catalog_.find_relation(id)); }

  void add_name(std::string_view name) {
    for (const SchemaDefinition& schema : catalog_.list_schemas())
      add_entry(catalog_.find_relation(schema.name, name));
  }

  void add_type(ObjectId id) {
    if (const TypeId type{to_integer(id)}; has_row_elements(type)) add_id(get_definition_id(type));
  }

  void add_constraint(ObjectId id) {
    if (const TablePtr table = catalog_.find_constraint_table(id)) add_id(table->id);
  }

  void add_referencing_tables(ObjectId id) {
    const TablePtr table = catalog_.find_table(id);
    if (table == nullptr) return;
    add_id(id);
    for (const ForeignKeyReference& key : table->referencing_foreign_keys) add_id(key.table_id);
  }

  void add_children(ObjectId id) {
    const std::optional<RelationEntry> parent = catalog_.find_relation(id);
    const TablePtr table = parent ? catalog_.find_table(parent->table_id) : nullptr;
    if (table == nullptr) return;
    for (const ChildTable& child : table->children) add_id(child.id);
  }

  // Returns false if `id` could be that of a trigger or a policy, which no catalog key has.
  bool try_add_object(ObjectId id) {
    add_id(id);
    add_type(id);
    add_constraint(id);
    return !entries_by_id_.empty() || id < kFirstUserTree || is_user_type(TypeId{to_integer(id)}) ||
           catalog_.find_stored_routine(id) != nullptr;
  }

  std::vector<RelationEntry> take_entries() {
    std::vector<RelationEntry> entries;
    entries.reserve(entries_by_id_.size());
    for (auto& [id, entry] : entries_by_id_) entries.push_back(std::move(entry));
    return entries;
  }

 private:
  void add_entry(const std::optional<RelationEntry>& entry) {
    if (!entry) return;
    entries_by_id_.emplace(entry->id, *entry);
    if (entry->kind == RelationKind::kIndex) add_id(entry->table_id);
  }

  CatalogReader& catalog_;
  std::map<ObjectId, RelationEntry> entries_by_id_;
};

}  // namespace

std::optional<std::vector<RelationEntry>> find_key_relations(RelationKeyKind kind, const Value& key,
                                                             CatalogReader& catalog) {
  RelationCollector collector(catalog);
  if (kind == kRelationName || kind == kTypeName) {
    const std::string_view name = key.get_string();
    if (name.size() > kMaxNameSize + 1) return collector.take_entries();
    collector.add_name(name);
    if (kind == kTypeName && name.starts_with('_')) collector.add_name(name.substr(1));
    return collector.take_entries();
  }
  const auto id = static_cast<ObjectId>(key.get_integer());
  if (id == kNoObject || (kind == kObjectId && !collector.try_add_object(id))) return std::nullopt;
  if (kind == kRelationId) collector.add_id(id);
  if (kind == kTypeId) collector.add_type(id);
  if (kind == kConstraintId) collector.add_constraint(id);
  if (kind == kReferencedTableId) collector.add_referencing_tables(id);
  if (kind == kParentId) collector.add_children(id);
  return collector.take_entries();
}

std::optional<RelationKeyKind> find_key_kind(const TableDefinition& table, ColumnNumber number) {
  static const std::map<std::pair<std::string_view, std::string_view>, RelationKeyKind> kKinds = {
      {{"columns", "table_name"}, kRelationName},
      {{"key_column_usage", "table_name"}, kRelationName},
      {{"pg_attrdef", "adrelid"}, kRelationId},
      {{"pg_attribute", "attrelid"}, kRelationId},
      {{"pg_class", "oid"}, kRelationId},
      {{"pg_class", "relname"}, kRelationName},
      {{"pg_class", "reltype"}, kTypeId},
      {{"pg_constraint", "confrelid"}, kReferencedTableId},
      {{"pg_constraint", "conrelid"}, kRelationId},
      {{"pg_constraint", "contypid"}, kTypeId},
      {{"pg_constraint", "oid"}, kConstraintId},
      {{"pg_description", "objoid"}, kObjectId},
      {{"pg_index", "indexrelid"}, kRelationId},
      {{"pg_index", "indrelid"}, kRelationId},
      {{"pg_indexes", "indexname"}, kRelationName},
      {{"pg_indexes", "tablename"}, kRelationName},
      {{"pg_inherits", "inhparent"}, kParentId},
      {{"pg_inherits", "inhrelid"}, kRelationId},
      {{"pg_partitioned_table", "partrelid"}, kRelationId},
      {{"pg_policy", "polrelid"}, kRelationId},
      {{"pg_rewrite", "ev_class"}, kRelationId},
      {{"pg_sequence", "seqrelid"}, kRelationId},
      {{"pg_sequences", "sequencename"}, kRelationName},
      {{"pg_tables", "tablename"}, kRelationName},
      {{"pg_trigger", "tgrelid"}, kRelationId},
      {{"pg_type", "oid"}, kTypeId},
      {{"pg_type", "typname"}, kTypeName},
      {{"pg_type", "typrelid"}, kRelationId},
      {{"pg_views", "viewname"}, kRelationName},
      {{"table_constraints", "table_name"}, kRelationName},
      {{"tables", "table_name"}, kRelationName},
  };
  if (table.id >= kFirstUserTree) return std::nullopt;  // A sequence.
  const auto entry = kKinds.find({table.name, table.get_column(number).name});
  return entry != kKinds.end() ? std::optional(entry->second) : std::nullopt;
}

bool is_virtual_key(const TableDefinition& table, ColumnNumber number) {
  return find_key_kind(table, number).has_value();
}

}  // namespace holdfast::sql

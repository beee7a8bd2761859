// The virtual tables that refer to objects of any kind.

#include <array>
#include <optional>
#include <set>
#include <utility>
#include "sql/catalog/user_types.h"
#include "sql/system_catalog/comments.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

struct ObjectAddress {
  std::string_view catalog_name;
  ObjectId id;
  ColumnNumber column_number = 0;
};

ObjectId get_catalog_id(std::string_view name) {
  return find_virtual_table(kCatalogSchema, name)->id;
}

// `type_code` is "n" (normal), "a" (dropped automatically) or "i" (an internal part).
void emit_dependency(VirtualScan& scan, ObjectAddress dependent, ObjectAddress target,
                     std::string_view type_code) {
  scan.emit_row({{"classid", get_catalog_id(dependent.catalog_name)},
                 {"objid", dependent.id},
                 {"objsubid", dependent.column_number},
                 {"refclassid", get_catalog_id(target.catalog_name)},
                 {"refobjid", target.id},
                 {"refobjsubid", target.column_number},
                 {"deptype", type_code}});
}

void emit_column_dependencies(VirtualScan& scan, ObjectAddress dependent, ObjectId table_id,
                              const std::vector<ColumnNumber>& numbers,
                              std::string_view type_code) {
  if (numbers.empty()) emit_dependency(scan, dependent, {"pg_class", table_id}, type_code);
  for (const ColumnNumber number : std::set(numbers.begin(), numbers.end())) {
    emit_dependency(scan, dependent, {"pg_class", table_id, number}, type_code);
  }
}

void emit_schema_dependency(VirtualScan& scan, ObjectAddress dependent, std::string_view schema) {
  emit_dependency(scan, dependent, {"pg_namespace", scan.get_schema_id(schema)}, "n");
}

void emit_table_dependencies(VirtualScan& scan, const TableDefinition& table) {
  for (const ObjectId id : table.parent_ids)
    emit_dependency(scan, {"pg_class", table.id}, {"pg_class", id}, table.is_partition ? "a" : "n");
  for (const ColumnDefinition& column : table.columns) {
    if (!has_visible_default(column)) continue;
    const ObjectAddress address{"pg_attrdef", column.default_id};
    emit_dependency(scan, address, {"pg_class", table.id, column.number}, "a");
  }
  for (const IndexDefinition& index : table.indexes) {
    ObjectAddress address{"pg_class", index.id};
    if (index.constraint_id != kNoObject) {
      address = {"pg_constraint", index.constraint_id};
      emit_dependency(scan, {"pg_class", index.id}, address, "i");
    }
    emit_column_dependencies(scan, address, table.id, index.referenced_columns, "a");
  }
  for (const CheckDefinition& check : table.checks) {
    emit_column_dependencies(scan, {"pg_constraint", check.id}, table.id, check.referenced_columns,
                             "a");
  }
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    const ObjectAddress address{"pg_constraint", key.id};
    emit_column_dependencies(scan, address, table.id, key.columns, "a");
    emit_column_dependencies(scan, address, key.referenced_table_id, key.referenced_columns, "n");
    emit_dependency(scan, address, {"pg_class", key.referenced_index_id}, "n");
  }
}

ObjectAddress make_type_address(TypeId type) { return {"pg_type", ObjectId{get_type_oid(type)}}; }
ObjectAddress make_enum_address(ObjectId id) { return make_type_address(make_enum_type(id)); }

ObjectAddress make_dependent_address(const TableDefinition& table, const DependencyEntry& entry) {
  if (table.kind >= RelationKind::kCompositeType) return make_type_address(make_row_type(table.id));
  switch (entry.dependent_kind) {
    case DependentKind::kView:
      return {"pg_rewrite", get_rule_id(entry.table_id)};
    case DependentKind::kRoutine:
      return {"pg_proc", entry.table_id};
    case DependentKind::kTrigger:
      return {"pg_trigger", entry.dependent_id};
    case DependentKind::kPolicy:
      return {"pg_policy", entry.dependent_id};
    case DependentKind::kPublicationMember:
      return {"pg_publication_rel", entry.dependent_id};
    case DependentKind::kIndex:
      return {"pg_class", entry.dependent_id};
    case DependentKind::kCheck:
      return {"pg_constraint", entry.dependent_id};
    case DependentKind::kDefault:
      return {"pg_attrdef", table.get_column(entry.dependent_column).default_id};
    case DependentKind::kColumn:
      break;
  }
  return {"pg_class", entry.table_id, entry.dependent_column};
}

// Returns nothing if the object has been dropped since the dependent was read.
std::optional<ObjectAddress> find_referenced_address(CatalogReader& catalog,
                                                     const DependencyEntry& entry) {
  switch (entry.referenced_kind) {
    case ReferencedKind::kEnum:
      return make_enum_address(entry.referenced_id);
    case ReferencedKind::kRoutine:
      if (const RoutinePtr routine = catalog.find_stored_routine(entry.referenced_id))
        return ObjectAddress{get_catalog_name(routine->kind), routine->id};
      return std::nullopt;
    case ReferencedKind::kSchema:
      return ObjectAddress{"pg_namespace", entry.referenced_id};
    case ReferencedKind::kRelation:
      if (const auto relation = catalog.find_relation(entry.referenced_id);
          relation && relation->kind >= RelationKind::kCompositeType) {
        return make_type_address(make_row_type(relation->id));
      }
      return ObjectAddress{"pg_class", entry.referenced_id, entry.referenced_column};
    case ReferencedKind::kPrimaryKey:
      break;
  }
  const TablePtr table = catalog.find_table(entry.referenced_id);
  const IndexDefinition* key = table ? table->find_primary_key() : nullptr;
  if (key == nullptr) return std::nullopt;
  return ObjectAddress{"pg_constraint", key->constraint_id};
}

void emit_stored_dependencies(VirtualScan& scan, const TableDefinition& table) {
  const std::set<DependencyEntry> entries = list_dependencies(table);
  // In PostgreSQL, the row of a column replaces that of its relation.
  std::set<DependencyEntry> implied_entries;
  for (DependencyEntry entry : entries) {
    if (std::exchange(entry.referenced_column, 0) != 0) implied_entries.insert(entry);
  }
  for (const DependencyEntry& entry : entries) {
    if (implied_entries.contains(entry) ||
        (entry.dependent_kind == DependentKind::kDefault &&
         !has_visible_default(table.get_column(entry.dependent_column)))) {
      continue;
    }
    if (const auto target = find_referenced_address(scan.catalog, entry)) {
      emit_dependency(scan, make_dependent_address(table, entry), *target, "n");
    }
  }
}

void generate_pg_depend(VirtualScan& scan) {
  if (const auto extension = scan.catalog.find_extension("citext")) {
    for (const TypeId type : {TypeId::kCitext, TypeId::kCitextArray})
      emit_dependency(scan, make_type_address(type), {"pg_extension", extension->id}, "e");
  }
  for (const RoutinePtr& routine : scan.catalog.list_stored_routines()) {
    emit_schema_dependency(scan, {get_catalog_name(routine->kind), routine->id}, routine->schema);
    for (const DependencyEntry& entry : list_dependencies(*routine)) {
      if (const auto target = find_referenced_address(scan.catalog, entry))
        emit_dependency(scan, {get_catalog_name(routine->kind), routine->id}, *target, "n");
    }
  }
  for (const EnumDefinition& type : scan.catalog.list_enums()) {
    emit_schema_dependency(scan, make_enum_address(type.id), type.schema);
  }
  for (const TablePtr& table : scan.list_tables()) {
    emit_schema_dependency(scan, {"pg_class", table->id}, table->schema);
    emit_stored_dependencies(scan, *table);
    const TypeId row_type = make_row_type(table->id);
    emit_dependency(scan, make_type_address(row_type), {"pg_class", table->id}, "i");
    emit_dependency(scan, make_type_address(get_array_type(row_type)), make_type_address(row_type),
                    "i");
    if (!table->view_query.is_empty()) {
      emit_dependency(scan, {"pg_rewrite", get_rule_id(table->id)}, {"pg_class", table->id}, "i");
    }
    emit_table_dependencies(scan, *table);
  }
  for (const RelationKind kind : {RelationKind::kCompositeType, RelationKind::kDomain}) {
    for (const TablePtr& type : scan.list_type_relations(kind)) {
      emit_schema_dependency(scan, make_type_address(make_row_type(type->id)), type->schema);
      emit_stored_dependencies(scan, *type);
    }
  }
  for (const SequencePtr& sequence : scan.list_sequences()) {
    const ObjectAddress address{"pg_class", sequence->id};
    emit_schema_dependency(scan, address, sequence->schema);
    if (sequence->owner_table_id == kNoObject) continue;
    emit_dependency(scan, address,
                    {"pg_class", sequence->owner_table_id, sequence->owner_column_number},
                    sequence->is_identity ? "i" : "a");
  }
}

void generate_pg_description(VirtualScan& scan) {
  for (const ObjectComment& comment : list_comments(scan.catalog, scan.list_relations())) {
    scan.emit_row({{"objoid", comment.object_id},
                   {"classoid", get_catalog_id(comment.catalog_name)},
                   {"objsubid", comment.column_number},
                   {"description", comment.text}});
  }
}

}  // namespace

VirtualTableSources get_dependency_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {2608, "pg_depend", generate_pg_depend,
       "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 "
       "deptype:char"},
      {2609, "pg_description", generate_pg_description,
       "objoid:oid classoid:oid objsubid:int4 description:text"},
  });
  return kSources;
}

}  // namespace holdfast::sql

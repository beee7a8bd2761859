// The virtual tables that refer to objects of any kind.

#include <array>
#include "sql/catalog/enums.h"
#include "sql/system_catalog/comments.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/view_text.h"
#include "sql/system_catalog/virtual_scan.h"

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
  for (const ColumnDefinition& column : table.columns) {
    if (!has_visible_default(column)) continue;
    const ObjectAddress address{"pg_attrdef", column.default_id};
    emit_dependency(scan, address, {"pg_class", table.id, column.number}, "a");
    for (const ObjectId id : get_relation_references(column.default_expression)) {
      emit_dependency(scan, address, {"pg_class", id}, "n");
    }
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
    for (const ObjectId id : get_relation_references(check.expression)) {
      emit_dependency(scan, {"pg_constraint", check.id}, {"pg_class", id}, "n");
    }
  }
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    const ObjectAddress address{"pg_constraint", key.id};
    emit_column_dependencies(scan, address, table.id, key.columns, "a");
    emit_column_dependencies(scan, address, key.referenced_table_id, key.referenced_columns, "n");
    emit_dependency(scan, address, {"pg_class", key.referenced_index_id}, "n");
  }
}

void emit_view_dependencies(VirtualScan& scan, const TableDefinition& view) {
  const ObjectAddress rule{"pg_rewrite", get_rule_id(view.id)};
  emit_dependency(scan, rule, {"pg_class", view.id}, "i");
  const BindingRecord record = record_view_binding(view, scan.catalog, scan.context);
  for (const ViewDependency& dependency : view.view_dependencies) {
    emit_column_dependencies(scan, rule, dependency.table_id, dependency.referenced_columns, "n");
    if (!record.grouped_table_ids.contains(dependency.table_id)) continue;
    const TablePtr table = scan.catalog.find_table(dependency.table_id);
    emit_dependency(scan, rule, {"pg_constraint", table->find_primary_key()->constraint_id}, "n");
  }
  for (const ObjectId id : record.regclass_ids) emit_dependency(scan, rule, {"pg_class", id}, "n");
  for (const std::string& name : record.schema_names) emit_schema_dependency(scan, rule, name);
}

ObjectAddress make_enum_address(ObjectId id) {
  return {"pg_type", ObjectId{to_integer(make_enum_type(id))}};
}

void generate_pg_depend(VirtualScan& scan) {
  for (const EnumDefinition& type : scan.catalog.list_enums()) {
    emit_schema_dependency(scan, make_enum_address(type.id), type.schema);
  }
  for (const TablePtr& table : scan.catalog.list_tables()) {
    emit_schema_dependency(scan, {"pg_class", table->id}, table->get_schema_name());
    for (const ObjectId id : find_enum_references(*table)) {
      emit_dependency(scan, {"pg_class", table->id}, make_enum_address(id), "n");
    }
    if (table->kind == RelationKind::kView) {
      emit_view_dependencies(scan, *table);
    } else {
      emit_table_dependencies(scan, *table);
    }
  }
  for (const SequencePtr& sequence : scan.catalog.list_sequences()) {
    const ObjectAddress address{"pg_class", sequence->id};
    emit_schema_dependency(scan, address, sequence->get_schema_name());
    if (sequence->owner_table_id == kNoObject) continue;
    emit_dependency(scan, address,
                    {"pg_class", sequence->owner_table_id, sequence->owner_column_number},
                    sequence->is_identity ? "i" : "a");
  }
}

void generate_pg_description(VirtualScan& scan) {
  for (const ObjectComment& comment : list_comments(scan.catalog)) {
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

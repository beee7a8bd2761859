#include "sql/catalog/virtual_rows.h"

#include <fmt/format.h>

#include <array>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/definition_text.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// PostgreSQL's fixed OIDs and codes.
constexpr int kHeapAccessMethodOid = 2;
constexpr int kBtreeAccessMethodOid = 403;
constexpr int kDefaultCollationOid = 100;
constexpr int kClassCatalogOid = 1259;
constexpr int kDefaultCatalogOid = 2604;
constexpr int kUtf8Encoding = 6;
constexpr int kIndexOptionDescending = 1;
constexpr int kIndexOptionNullsFirst = 2;

Value make_integer_array(const std::vector<ColumnNumber>& numbers) {
  std::vector<Value> elements;
  elements.reserve(numbers.size());
  for (const ColumnNumber number : numbers) elements.push_back(Value::from_integer(number));
  return Value::from_array(std::move(elements));
}

Value make_nullable_text(std::string_view text) {
  return text.empty() ? Value() : Value::from_string(text);
}

std::vector<ColumnNumber> get_key_columns(const IndexDefinition& index) {
  std::vector<ColumnNumber> numbers;
  numbers.reserve(index.keys.size());
  for (const IndexKey& key : index.keys) numbers.push_back(key.column_number);
  return numbers;
}

std::vector<ColumnNumber> get_index_columns(const IndexDefinition& index) {
  std::vector<ColumnNumber> numbers = get_key_columns(index);
  numbers.insert(numbers.end(), index.included_columns.begin(), index.included_columns.end());
  return numbers;
}

int get_collation_oid(TypeId type) {
  const TypeId scalar_type = is_array_type(type) ? get_element_type(type) : type;
  return get_type_info(scalar_type).category == TypeCategory::kString ? kDefaultCollationOid : 0;
}

// The virtual tables, then the stored tables and views.
std::vector<TablePtr> list_all_tables(VirtualScan& scan) {
  std::vector<TablePtr> tables = scan.catalog.list_tables();
  tables.insert(tables.begin(), get_virtual_tables().begin(), get_virtual_tables().end());
  return tables;
}

std::vector<SequencePtr> list_sequences(VirtualScan& scan) {
  std::vector<SequencePtr> sequences;
  for (const RelationEntry& entry : scan.catalog.list_relations()) {
    if (entry.kind != RelationKind::kSequence) continue;
    if (SequencePtr sequence = scan.catalog.find_sequence(entry.id)) sequences.push_back(sequence);
  }
  return sequences;
}

// PostgreSQL enforces foreign keys with triggers, and psql lists them only if this flag is set.
bool has_triggers(const TableDefinition& table) {
  return !table.foreign_keys.empty() || !table.referencing_foreign_keys.empty();
}

bool has_visible_default(const ColumnDefinition& column) {
  return !column.is_dropped && !column.default_expression.empty() &&
         column.identity == IdentityKind::kNone;
}

void emit_attribute(VirtualScan& scan, ObjectId relation_id, const ColumnDefinition& column) {
  constexpr std::array kIdentityCodes = {"", "d", "a"};
  const TypeInfo& type = get_type_info(column.type_id);
  scan.emit_row(
      {{"attrelid", relation_id},
       {"attname", column.is_dropped ? fmt::format("........pg.dropped.{}........", column.number)
                                     : column.name},
       {"atttypid", column.is_dropped ? TypeId::kUnspecified : column.type_id},
       {"attstattarget", -1},
       {"attlen", type.length},
       {"attnum", column.number},
       {"attndims", is_array_type(column.type_id) ? 1 : 0},
       {"atttypmod", column.type_modifier},
       {"attstorage", type.length < 0 ? "x" : "p"},
       {"attnotnull", column.is_not_null},
       {"atthasdef", has_visible_default(column)},
       {"atthasmissing", column.missing_value.has_value()},
       {"attidentity", kIdentityCodes[to_integer(column.identity)]},
       {"attisdropped", column.is_dropped},
       {"attislocal", true},
       {"attcollation", get_collation_oid(column.type_id)}});
}

void emit_index_attributes(VirtualScan& scan, const TableDefinition& table,
                           const IndexDefinition& index) {
  ColumnDefinition attribute;
  for (const ColumnNumber number : get_index_columns(index)) {
    const ColumnDefinition source =
        number != 0
            ? table.get_column(number)
            : ColumnDefinition{.name = "expr", .type_id = index.keys[attribute.number].type_id};
    attribute = {source.name, static_cast<ColumnNumber>(attribute.number + 1), source.type_id,
                 source.type_modifier};
    emit_attribute(scan, index.id, attribute);
  }
}

// `table` is null for an index or a sequence.
void emit_class(VirtualScan& scan, const RelationEntry& entry, const TableDefinition* table,
                TreeId tree_id, std::size_t column_count) {
  constexpr std::array kKindCodes = {"r", "i", "S", "v", "r"};
  const bool is_virtual = entry.kind == RelationKind::kVirtualTable;
  const bool is_table = is_virtual || entry.kind == RelationKind::kTable;
  const double row_count =
      tree_id == kNoObject ? -1
                           : static_cast<double>(scan.context.access.estimate_entry_count(tree_id));
  scan.emit_row({{"oid", entry.id},
                 {"relname", entry.name},
                 {"relnamespace", is_virtual ? kCatalogSchemaOid : kPublicSchemaOid},
                 {"relowner", is_virtual ? kInitialRoleId : scan.catalog.get_schema_owner_id()},
                 {"relam", is_table                             ? kHeapAccessMethodOid
                           : entry.kind == RelationKind::kIndex ? kBtreeAccessMethodOid
                                                                : 0},
                 {"relfilenode", tree_id},
                 {"reltuples", Value::from_float(static_cast<float>(row_count))},
                 {"relhasindex", table != nullptr && !table->indexes.empty()},
                 {"relpersistence", "p"},
                 {"relkind", kKindCodes[to_integer(entry.kind)]},
                 {"relnatts", column_count},
                 {"relchecks", table != nullptr ? table->checks.size() : 0},
                 {"relhastriggers", table != nullptr && has_triggers(*table)},
                 {"relispopulated", true},
                 {"relreplident", entry.kind == RelationKind::kTable ? "d" : "n"}});
}

struct ConstraintRow {
  ObjectId id;
  std::string_view name;
  std::string_view type_code;
  std::vector<ColumnNumber> columns;
  bool is_validated = true;
  ObjectId index_id = kNoObject;
  std::string_view check_expression;
  const ForeignKeyDefinition* foreign_key = nullptr;
};

void emit_constraint(VirtualScan& scan, const TableDefinition& table, const ConstraintRow& row) {
  constexpr std::array kActionCodes = {"a", "r", "c", "n", "d"};
  const ForeignKeyDefinition* key = row.foreign_key;
  scan.emit_row({{"oid", row.id},
                 {"conname", row.name},
                 {"connamespace", kPublicSchemaOid},
                 {"contype", row.type_code},
                 {"condeferrable", key && key->is_deferrable},
                 {"condeferred", key && key->is_initially_deferred},
                 {"convalidated", row.is_validated},
                 {"conrelid", table.id},
                 {"conindid", row.index_id},
                 {"confrelid", key ? key->referenced_table_id : kNoObject},
                 {"confupdtype", key ? kActionCodes[to_integer(key->on_update)] : " "},
                 {"confdeltype", key ? kActionCodes[to_integer(key->on_delete)] : " "},
                 {"confmatchtype", key ? (key->is_match_full ? "f" : "s") : " "},
                 {"conislocal", true},
                 {"connoinherit", row.check_expression.empty()},
                 {"conkey", row.columns.empty() ? Value() : make_integer_array(row.columns)},
                 {"confkey", key ? make_integer_array(key->referenced_columns) : Value()},
                 {"conbin", make_nullable_text(row.check_expression)}});
}

void emit_description(VirtualScan& scan, ObjectId id, int column_number, std::string_view comment) {
  if (comment.empty()) return;
  scan.emit_row({{"objoid", id},
                 {"classoid", kClassCatalogOid},
                 {"objsubid", column_number},
                 {"description", comment}});
}

}  // namespace

void generate_pg_am(VirtualScan& scan) {
  scan.emit_row({{"oid", kHeapAccessMethodOid}, {"amname", "heap"}, {"amtype", "t"}});
  scan.emit_row({{"oid", kBtreeAccessMethodOid}, {"amname", "btree"}, {"amtype", "i"}});
}

void generate_pg_attrdef(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    for (const ColumnDefinition& column : table->columns) {
      if (!has_visible_default(column)) continue;
      scan.emit_row({{"oid", column.default_id},
                     {"adrelid", table->id},
                     {"adnum", column.number},
                     {"adbin", format_stored_expression(column.default_expression, scan.catalog)}});
    }
  }
}

void generate_pg_attribute(VirtualScan& scan) {
  for (const TablePtr& table : list_all_tables(scan)) {
    for (const ColumnDefinition& column : table->columns) emit_attribute(scan, table->id, column);
    for (const IndexDefinition& index : table->indexes) emit_index_attributes(scan, *table, index);
  }
}

void generate_pg_class(VirtualScan& scan) {
  for (const TablePtr& table : list_all_tables(scan)) {
    emit_class(scan, {table->kind, table->id, table->id, table->name}, table.get(), table->tree_id,
               table->columns.size());
    for (const IndexDefinition& index : table->indexes) {
      emit_class(scan, {RelationKind::kIndex, index.id, table->id, index.name}, nullptr,
                 index.tree_id, get_index_columns(index).size());
    }
  }
  for (const SequencePtr& sequence : list_sequences(scan)) {
    emit_class(scan, {RelationKind::kSequence, sequence->id, sequence->id, sequence->name}, nullptr,
               kNoObject, 0);
  }
}

void generate_pg_collation(VirtualScan& scan) {
  for (const auto& [oid, name] :
       {std::pair{kDefaultCollationOid, "default"}, std::pair{950, "C"}, std::pair{951, "POSIX"}}) {
    scan.emit_row({{"oid", oid},
                   {"collname", name},
                   {"collnamespace", kCatalogSchemaOid},
                   {"collowner", kInitialRoleId},
                   {"collprovider", oid == kDefaultCollationOid ? "d" : "c"},
                   {"collisdeterministic", true},
                   {"collencoding", -1}});
  }
}

void generate_pg_constraint(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    for (const IndexDefinition& index : table->indexes) {
      if (index.constraint_id == kNoObject) continue;
      emit_constraint(scan, *table,
                      {.id = index.constraint_id,
                       .name = index.name,
                       .type_code = index.is_primary ? "p" : "u",
                       .columns = get_key_columns(index),
                       .index_id = index.id});
    }
    for (const CheckDefinition& check : table->checks) {
      emit_constraint(scan, *table,
                      {.id = check.id,
                       .name = check.name,
                       .type_code = "c",
                       .columns = check.referenced_columns,
                       .is_validated = check.is_validated,
                       .check_expression = check.expression});
    }
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      emit_constraint(scan, *table,
                      {.id = key.id,
                       .name = key.name,
                       .type_code = "f",
                       .columns = key.columns,
                       .is_validated = key.is_validated,
                       .index_id = key.referenced_index_id,
                       .foreign_key = &key});
    }
  }
}

void generate_pg_database(VirtualScan& scan) {
  scan.emit_row({{"oid", kDatabaseOid},
                 {"datname", scan.context.database_name},
                 {"datdba", kInitialRoleId},
                 {"encoding", kUtf8Encoding},
                 {"datlocprovider", "c"},
                 {"datallowconn", true},
                 {"datconnlimit", -1},
                 {"datcollate", "C"},
                 {"datctype", "C.UTF-8"}});
}

// Lists only the owners of sequences and the defaults that use them.
void generate_pg_depend(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    for (const ColumnDefinition& column : table->columns) {
      if (!has_visible_default(column)) continue;
      for (const ObjectId id : get_relation_references(column.default_expression)) {
        scan.emit_row({{"classid", kDefaultCatalogOid},
                       {"objid", column.default_id},
                       {"refclassid", kClassCatalogOid},
                       {"refobjid", id},
                       {"deptype", "n"}});
      }
    }
  }
  for (const SequencePtr& sequence : list_sequences(scan)) {
    const TablePtr table = scan.catalog.find_table(sequence->owner_table_id);
    if (!table) continue;
    scan.emit_row({{"classid", kClassCatalogOid},
                   {"objid", sequence->id},
                   {"refclassid", kClassCatalogOid},
                   {"refobjid", table->id},
                   {"refobjsubid", sequence->owner_column_number},
                   {"deptype", sequence->is_identity ? "i" : "a"}});
  }
}

void generate_pg_description(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    emit_description(scan, table->id, 0, table->comment);
    for (const ColumnDefinition& column : table->columns) {
      emit_description(scan, table->id, column.number, column.comment);
    }
    for (const IndexDefinition& index : table->indexes) {
      emit_description(scan, index.id, 0, index.comment);
    }
  }
  for (const SequencePtr& sequence : list_sequences(scan)) {
    emit_description(scan, sequence->id, 0, sequence->comment);
  }
}

void generate_pg_index(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    for (const IndexDefinition& index : table->indexes) {
      std::vector<Value> options;
      std::vector<std::string_view> expressions;
      for (const IndexKey& key : index.keys) {
        options.push_back(Value::from_integer((key.is_descending ? kIndexOptionDescending : 0) |
                                              (key.is_nulls_first ? kIndexOptionNullsFirst : 0)));
        if (key.column_number == 0) expressions.push_back(key.expression);
      }
      const std::vector<ColumnNumber> columns = get_index_columns(index);
      scan.emit_row({{"indexrelid", index.id},
                     {"indrelid", table->id},
                     {"indnatts", columns.size()},
                     {"indnkeyatts", index.keys.size()},
                     {"indisunique", index.is_unique},
                     {"indisprimary", index.is_primary},
                     {"indimmediate", true},
                     {"indisvalid", true},
                     {"indisready", true},
                     {"indislive", true},
                     {"indkey", make_integer_array(columns)},
                     {"indoption", Value::from_array(std::move(options))},
                     {"indexprs", make_nullable_text(fmt::to_string(fmt::join(expressions, ", ")))},
                     {"indpred", make_nullable_text(index.predicate)}});
    }
  }
}

void generate_pg_indexes(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    for (const IndexDefinition& index : table->indexes) {
      scan.emit_row({{"schemaname", kPublicSchema},
                     {"tablename", table->name},
                     {"indexname", index.name},
                     {"indexdef", format_index_definition(*table, index, /*is_pretty=*/false)}});
    }
  }
}

void generate_pg_namespace(VirtualScan& scan) {
  scan.emit_row(
      {{"oid", kCatalogSchemaOid}, {"nspname", kCatalogSchema}, {"nspowner", kInitialRoleId}});
  scan.emit_row({{"oid", kPublicSchemaOid},
                 {"nspname", kPublicSchema},
                 {"nspowner", scan.catalog.get_schema_owner_id()}});
}

void generate_pg_roles(VirtualScan& scan) {
  for (const RoleDefinition& role : scan.context.authorizer.list_roles(scan.catalog)) {
    scan.emit_row({{"oid", role.id},
                   {"rolname", role.name},
                   {"rolsuper", role.is_administrator},
                   {"rolinherit", true},
                   {"rolcanlogin", role.can_log_in},
                   {"rolconnlimit", -1}});
  }
}

void generate_pg_sequence(VirtualScan& scan) {
  for (const SequencePtr& sequence : list_sequences(scan)) {
    scan.emit_row({{"seqrelid", sequence->id},
                   {"seqtypid", sequence->type_id},
                   {"seqstart", sequence->start},
                   {"seqincrement", sequence->increment},
                   {"seqmax", sequence->maximum},
                   {"seqmin", sequence->minimum},
                   {"seqcache", 1},
                   {"seqcycle", sequence->is_cyclic}});
  }
}

void generate_pg_settings(VirtualScan& scan) {
  const SessionServices& session = scan.context.session;
  for (const std::string_view name : session.list_setting_names()) {
    scan.emit_row({{"name", name}, {"setting", session.get_setting(name).value_or("")}});
  }
}

void generate_pg_tables(VirtualScan& scan) {
  const Authorizer& authorizer = scan.context.authorizer;
  const RoleDefinition owner = authorizer.get_schema_owner(scan.catalog);
  for (const TablePtr& table : list_all_tables(scan)) {
    if (table->kind == RelationKind::kView) continue;
    scan.emit_row(
        {{"schemaname", table->get_schema_name()},
         {"tablename", table->name},
         {"tableowner",
          (table->kind == RelationKind::kTable ? owner : authorizer.get_initial_role()).name},
         {"hasindexes", !table->indexes.empty()},
         {"hastriggers", has_triggers(*table)}});
  }
}

void generate_pg_type(VirtualScan& scan) {
  for (const TypeInfo& type : get_all_types()) {
    const bool is_pseudo =
        type.category == TypeCategory::kPseudo || type.category == TypeCategory::kUnknown;
    scan.emit_row({{"oid", type.id},
                   {"typname", type.name},
                   {"typnamespace", kCatalogSchemaOid},
                   {"typowner", kInitialRoleId},
                   {"typlen", type.length},
                   {"typtype", is_pseudo ? "p" : "b"},
                   {"typcategory", std::string(1, to_integer(type.category))},
                   {"typispreferred", type.is_preferred},
                   {"typisdefined", true},
                   {"typdelim", ","},
                   {"typelem", type.element_type},
                   {"typarray", type.array_type},
                   {"typinput", type.name.starts_with('_') ? kArrayInputFunctionOid : 0},
                   {"typtypmod", kNoTypeModifier},
                   {"typcollation", is_pseudo ? 0 : get_collation_oid(type.id)}});
  }
}

void generate_pg_views(VirtualScan& scan) {
  const RoleDefinition owner = scan.context.authorizer.get_schema_owner(scan.catalog);
  for (const TablePtr& view : scan.catalog.list_tables()) {
    if (view->kind != RelationKind::kView) continue;
    scan.emit_row({{"schemaname", kPublicSchema},
                   {"viewname", view->name},
                   {"viewowner", owner.name},
                   {"definition", view->view_query}});
  }
}

}  // namespace holdfast::sql

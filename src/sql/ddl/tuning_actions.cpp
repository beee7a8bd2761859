#include "sql/ddl/tuning_actions.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum ast::TuningAction::Kind;

void check_index_statistics(const IndexDefinition& index, std::size_t column_number) {
  if (column_number > index.keys.size() + index.included_columns.size()) {
    throw_sql_error(sqlstate::kUndefinedColumn,
                    fmt::format("column number {} of relation \"{}\" does not exist", column_number,
                                index.name));
  }
  if (column_number == 0) throw_unsupported("naming an index column instead of its number");
  if (column_number > index.keys.size() || index.keys[column_number - 1].column_number != 0) {
    throw_unsupported("SET STATISTICS for an index column that is not an expression");
  }
}

const IndexDefinition& get_index(CatalogEditor& editor, const TableDefinition& table,
                                 const std::string& name) {
  const auto index = std::ranges::find(table.indexes, name, &IndexDefinition::name);
  if (index != table.indexes.end()) return *index;
  const bool is_other_relation = editor.open_reader().find_relation(table.schema, name).has_value();
  throw_sql_error(is_other_relation ? sqlstate::kWrongObjectType : sqlstate::kUndefinedObject,
                  fmt::format("index \"{}\" for table \"{}\" does not exist", name, table.name));
}

void check_cluster_index(const IndexDefinition& index) {
  if (!index.predicate.is_empty() ||
      (index.method != IndexMethod::kBtree && index.method != IndexMethod::kGist)) {
    throw_unsupported("clustering on a partial index or a hash index");
  }
}

void check_replica_identity(const TableDefinition& table, const IndexDefinition& index) {
  const auto reject_index_if = [&](bool is_rejected, SqlState sqlstate, std::string_view reason) {
    if (!is_rejected) return;
    throw_sql_error(sqlstate,
                    fmt::format("index \"{}\" cannot be the replica identity because it {}",
                                index.name, reason));
  };
  reject_index_if(!index.is_unique, sqlstate::kWrongObjectType, "is not unique");
  reject_index_if(!index.predicate.is_empty() ||
                      std::ranges::count(index.keys, 0, &IndexKey::column_number) > 0,
                  sqlstate::kFeatureNotSupported, "has a predicate or an expression");
  for (const IndexKey& key : index.keys) {
    reject_index_if(!table.get_column(key.column_number).is_not_null, sqlstate::kWrongObjectType,
                    "has a nullable column");
  }
}

void set_replica_identity(CatalogEditor& editor, TableDefinition& table,
                          const ast::TuningAction& action) {
  table.replica_identity = action.replica_identity;
  table.replica_identity_index_id = kNoObject;
  if (action.replica_identity != ReplicaIdentity::kIndex) return;
  const IndexDefinition& index = get_index(editor, table, action.name);
  check_replica_identity(table, index);
  table.replica_identity_index_id = index.id;
}

void check_column_setting(const TableDefinition& table, const ast::TuningAction& action) {
  if (action.name.empty()) throw_unsupported("referring to a table's column by its number");
  const TypeId type = table.get_column(action.name).type_id;
  if (action.kind == kToastedColumn && get_type_info(type).length > 0) {
    throw_unsupported("compressed or external storage of type " + format_type_name(type));
  }
}

}  // namespace

void check_tuning_action(CatalogEditor& editor, const RelationEntry& relation,
                         const ast::TuningAction& action) {
  if (relation.kind == RelationKind::kSequence && action.kind == kLogging) return;
  const bool is_index_setting = relation.kind == RelationKind::kIndex && action.kind == kStatistics;
  if (relation.kind != RelationKind::kTable && !is_index_setting) {
    throw_wrong_kind(relation.name, RelationKind::kTable);
  }
  const TablePtr table = editor.open_reader().find_table(relation.table_id);
  if (is_index_setting) {
    check_index_statistics(get_index(editor, *table, relation.name), action.column_number);
  } else if (action.kind == kClusterIndex) {
    check_cluster_index(get_index(editor, *table, action.name));
  } else if (action.kind == kReplicaIdentity) {
    set_replica_identity(editor, editor.edit_table(table->id), action);
  } else if (action.kind != kRelation && action.kind != kLogging) {
    check_column_setting(*table, action);
  }
}

}  // namespace holdfast::sql

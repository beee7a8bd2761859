#include "sql/migration/entry_conversion.h"

#include <algorithm>

#include "common/check.h"
#include "sql/catalog/generated_names.h"
#include "sql/catalog/role_defaults.h"

namespace holdfast::sql {
namespace {

released::Annotations get_annotations(const released::Table& table, ObjectId id) {
  const auto entry = table.annotations.find(id);
  return entry == table.annotations.end() ? released::Annotations() : entry->second;
}

ColumnDefinition convert_column(const released::Column& column) {
  return {.name = column.name,
          .number = column.number,
          .type_id = column.type_id,
          .type_modifier = column.type_modifier,
          .is_not_null = column.is_not_null,
          .is_dropped = column.is_dropped,
          .identity = column.identity,
          .missing_value = column.missing_value,
          .default_id = column.default_id,
          .comment = column.comment};
}

IndexDefinition convert_index(const released::Table& table, const released::Index& source,
                              const ReleasedEntries& entries) {
  released::Annotations annotations = get_annotations(table, source.id);
  IndexDefinition index{
      .id = source.id,
      .name = source.name,
      .tree_id = source.tree_id,
      .is_primary = source.is_primary,
      .is_unique = source.is_unique,
      .constraint_id = source.constraint_id,
      .referenced_columns = source.referenced_columns,
      .included_columns = source.included_columns,
      .function_version =
          entries.read_entry<std::string>(released::kFunctionVersionKind, source.id).value_or(""),
      .needs_rebuild = std::ranges::count(table.outdated_ids, source.id) > 0,
      .method = annotations.is_hash_index ? IndexMethod::kHash : IndexMethod::kBtree,
      .storage_parameters = annotations.storage_parameters,
      .comment = source.comment,
      .constraint_comment = get_annotations(table, source.constraint_id).constraint_comment};
  annotations.index_key_clauses.resize(source.keys.size());
  for (const released::IndexKey& key : source.keys) {
    index.keys.push_back({.column_number = key.column_number,
                          .type_id = key.type_id,
                          .is_descending = key.is_descending,
                          .is_nulls_first = key.is_nulls_first,
                          .clauses = annotations.index_key_clauses[index.keys.size()]});
  }
  return index;
}

CheckDefinition convert_check(const released::Table& table, const released::Check& check) {
  return {.id = check.id,
          .name = check.name,
          .referenced_columns = check.referenced_columns,
          .is_validated = check.is_validated,
          .needs_revalidation = std::ranges::count(table.outdated_ids, check.id) > 0,
          .comment = get_annotations(table, check.id).constraint_comment};
}

ForeignKeyDefinition convert_foreign_key(const released::Table& table,
                                         const released::ForeignKey& key) {
  return {.id = key.id,
          .name = key.name,
          .columns = key.columns,
          .referenced_table_id = key.referenced_table_id,
          .referenced_columns = key.referenced_columns,
          .referenced_index_id = key.referenced_index_id,
          .is_match_full = key.is_match_full,
          .on_update = key.on_update,
          .on_delete = key.on_delete,
          .is_deferrable = key.is_deferrable,
          .is_initially_deferred = key.is_initially_deferred,
          .is_validated = key.is_validated,
          .comment = get_annotations(table, key.id).constraint_comment};
}

EnumDefinition convert_enum(const released::Enum& source) {
  EnumDefinition definition{
      .id = source.id, .schema = source.schema, .name = source.name, .comment = source.comment};
  for (const released::EnumLabel& label : source.labels)
    definition.labels.push_back({label.id, label.value});
  return definition;
}

bool has_write_grant(ObjectId relation_id, const ReleasedEntries& entries) {
  const auto can_write = [&](const CatalogValues::value_type& entry) {
    auto role = decode_value<released::Role>(entry.second);
    return (role.privileges[relation_id] &
            (kInsertPrivilege | kUpdatePrivilege | kDeletePrivilege)) != 0;
  };
  return std::ranges::any_of(entries.list_entries(std::string{to_integer(CatalogKeyKind::kRole)}),
                             can_write);
}

}  // namespace

std::string convert_entry_value(CatalogKeyKind kind, std::string_view released_value) {
  using enum CatalogKeyKind;
  switch (kind) {
    case kRelationName:
    case kRelationId: {
      const released::Relation relation = released::decode_relation(released_value);
      return encode_catalog_entry(RelationEntry{.kind = relation.kind,
                                                .id = relation.id,
                                                .table_id = relation.table_id,
                                                .schema = relation.schema,
                                                .name = relation.name});
    }
    case kSchema: {
      const auto schema = decode_value<released::Schema>(released_value);
      return encode_catalog_entry(
          SchemaDefinition{.id = schema.id, .name = schema.name, .comment = schema.comment});
    }
    case kEnum:
      return encode_catalog_entry(convert_enum(decode_value<released::Enum>(released_value)));
    case kRole: {
      const auto role = decode_value<released::Role>(released_value);
      return encode_catalog_entry(RoleDefinition{.id = role.id,
                                                 .name = role.name,
                                                 .can_log_in = role.can_log_in,
                                                 .is_administrator = role.is_administrator,
                                                 .verifier = role.verifier,
                                                 .privileges = role.privileges});
    }
    case kSessionDefaults: {
      const auto defaults = decode_value<released::SessionDefaults>(released_value);
      return encode_catalog_entry(SessionDefaults{.role_id = defaults.role_id,
                                                  .is_in_database = defaults.is_in_database,
                                                  .values = defaults.values});
    }
    case kDefaultPrivileges: {
      const auto defaults = decode_value<released::DefaultPrivileges>(released_value);
      return encode_catalog_entry(
          DefaultPrivileges{.id = defaults.id,
                            .creator_id = defaults.creator_id,
                            .schema_id = defaults.schema_id,
                            .kind = DefaultAclKind{defaults.kind},
                            .privileges_by_grantee = defaults.privileges_by_grantee});
    }
    case kSchemaMarker:
      return encode_catalog_entry(true);
    case kConstraint:
    case kTypeName:
    case kSchemaOwner:
    case kExtension:
      return encode_catalog_entry(decode_value<ObjectId>(released_value));
    case kDefinition:
    case kDependency:
    case kExtensionSchema:
    case kRoutineName:
    case kEventTrigger:
    case kRoutine:
    case kOwnPassword:
    case kMembership:
    case kShardMap:
    case kPublications:
    case kSubscriptions:
      break;
  }
  HOLDFAST_UNREACHABLE();
}

SequenceDefinition convert_sequence(const released::Sequence& sequence) {
  return {.id = sequence.id,
          .schema = sequence.schema,
          .name = sequence.name,
          .counter_id = sequence.counter_id,
          .pending_counter_id = sequence.pending_counter_id,
          .first_value = sequence.first_value,
          .type_id = sequence.type_id,
          .start = sequence.start,
          .increment = sequence.increment,
          .minimum = sequence.minimum,
          .maximum = sequence.maximum,
          .is_cyclic = sequence.is_cyclic,
          .owner_table_id = sequence.owner_table_id,
          .owner_column_number = sequence.owner_column_number,
          .is_identity = sequence.is_identity,
          .cache_size = sequence.cache_size,
          .comment = sequence.comment};
}

TableDefinition convert_table_structure(const released::Table& source,
                                        const ReleasedEntries& entries) {
  TableDefinition table{.id = source.id,
                        .schema = source.schema,
                        .name = source.name,
                        .kind = source.kind,
                        .tree_id = source.tree_id,
                        .owned_sequence_ids = source.owned_sequence_ids,
                        .storage_parameters = get_annotations(source, source.id).storage_parameters,
                        .comment = source.comment};
  const auto ascii_columns =
      entries.read_entry<std::vector<ColumnNumber>>(released::kAsciiColumnsKind, source.id);
  for (const released::Column& column : source.columns) {
    table.columns.push_back(convert_column(column));
    if (!column.is_dropped && ascii_columns &&
        std::ranges::count(*ascii_columns, column.number) > 0) {
      table.columns.back().collation = Collation::kC;
    }
  }
  for (const released::Index& index : source.indexes) {
    table.indexes.push_back(convert_index(source, index, entries));
  }
  for (const released::Check& check : source.checks) {
    table.checks.push_back(convert_check(source, check));
  }
  for (const released::ForeignKey& key : source.foreign_keys) {
    table.foreign_keys.push_back(convert_foreign_key(source, key));
  }
  for (const released::ForeignKeyReference& reference : source.referencing_foreign_keys) {
    table.referencing_foreign_keys.push_back({reference.table_id, reference.constraint_id});
  }
  update_not_null_names(table);
  table.is_read_only_view =
      source.kind == RelationKind::kView && has_write_grant(source.id, entries);
  return table;
}

}  // namespace holdfast::sql

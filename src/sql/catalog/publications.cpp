#include "sql/catalog/publications.h"

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/partitions.h"
#include "sql/temporary_schema.h"

namespace holdfast::sql {

Publications read_publications(CatalogReader& catalog) {
  return catalog.find_entry<Publications>(make_catalog_key(CatalogKeyKind::kPublications))
      .value_or(Publications());
}

bool is_publishable(const TableDefinition& table) {
  return table.kind == RelationKind::kTable && !table.is_being_populated &&
         !table.is_materialized_view() && !is_temporary_schema(table.schema);
}

const PublicationMember* find_publication_member(const TableDefinition& table,
                                                 ObjectId publication_id) {
  const auto member =
      std::ranges::find(table.publications, publication_id, &PublicationMember::publication_id);
  return member != table.publications.end() ? &*member : nullptr;
}

std::optional<PublishedRelation> find_published_relation(const PublicationDefinition& publication,
                                                         std::span<const TablePtr> lineage,
                                                         CatalogReader& catalog) {
  if (!is_publishable(*lineage[0]) || (lineage[0]->is_partitioned() && !publication.is_via_root))
    return std::nullopt;
  const auto has_schema = [&](const TableDefinition& table) {
    if (publication.member_ids_by_schema_id.empty()) return publication.has_all_tables;
    const std::optional<SchemaDefinition> schema = catalog.find_schema(table.schema);
    return schema && publication.member_ids_by_schema_id.contains(schema->id);
  };
  for (std::size_t top_level = lineage.size(); top_level-- > 0;) {
    if (!has_schema(*lineage[top_level]) &&
        find_publication_member(*lineage[top_level], publication.id) == nullptr)
      continue;
    const std::size_t level = publication.is_via_root ? top_level : 0;
    const PublicationMember* member = find_publication_member(*lineage[level], publication.id);
    return PublishedRelation{
        level, member,
        member != nullptr && !member->filter.is_empty() && !has_schema(*lineage[level])};
  }
  return std::nullopt;
}

std::vector<TablePtr> list_lineage(const TablePtr& table, CatalogReader& catalog) {
  std::vector<TablePtr> lineage = list_partition_ancestors(*table, catalog);
  lineage.insert(lineage.begin(), table);
  return lineage;
}

std::vector<ObjectId> list_published_table_ids(std::span<const PublicationDefinition> publications,
                                               CatalogReader& catalog) {
  std::vector<ObjectId> ids;
  for (const TablePtr& table : catalog.list_tables()) {
    const std::vector<TablePtr> lineage = list_lineage(table, catalog);
    const auto has_table = [&](const PublicationDefinition& publication) {
      return find_published_relation(publication, lineage, catalog).has_value();
    };
    if (!table->is_partitioned() && std::ranges::any_of(publications, has_table))
      ids.push_back(table->id);
  }
  return ids;
}

char get_replica_identity_code(const TableDefinition& table) {
  return table.replica_identity == ReplicaIdentity::kDefault
             ? 'd'
             : static_cast<char>(table.replica_identity);
}

const IndexDefinition* find_replica_identity_index(const TableDefinition& table) {
  if (table.replica_identity == ReplicaIdentity::kDefault) return table.find_primary_key();
  return table.replica_identity == ReplicaIdentity::kIndex
             ? table.find_index(table.replica_identity_index_id)
             : nullptr;
}

std::vector<ColumnNumber> list_identity_columns(const TableDefinition& table) {
  if (table.replica_identity == ReplicaIdentity::kFull)
    return list_published_columns(table, nullptr);
  std::set<ColumnNumber> numbers;
  if (const IndexDefinition* index = find_replica_identity_index(table)) {
    for (const IndexKey& key : index->keys) numbers.insert(key.column_number);
  }
  return {numbers.begin(), numbers.end()};
}

std::vector<ColumnNumber> list_published_columns(const TableDefinition& table,
                                                 const PublicationMember* member) {
  if (member != nullptr && !member->columns.empty()) return member->columns;
  std::vector<ColumnNumber> numbers;
  for (const ColumnDefinition& column : table.columns) {
    if (!column.is_dropped && !column.is_generated()) numbers.push_back(column.number);
  }
  return numbers;
}

}  // namespace holdfast::sql

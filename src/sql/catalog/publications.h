#pragma once

#include <map>

#include "sql/catalog/catalog_reader.h"

// One catalog entry has all publications. A table that one of them lists has a PublicationMember.
namespace holdfast::sql {

struct PublicationDefinition {
  ObjectId id{};
  std::string name;
  bool has_all_tables = false;
  std::map<ObjectId, ObjectId> member_ids_by_schema_id;  // May name schemas that have been dropped.
  std::uint8_t events = 0;                               // A union of TriggerEvents.
  bool is_via_root = false;
  std::string comment;

  [[nodiscard]] bool has_event(TriggerEvent event) const {
    return (events & to_integer(event)) != 0;
  }
};

using Publications = std::vector<PublicationDefinition>;

Publications read_publications(CatalogReader& catalog);

bool is_publishable(const TableDefinition& table);
// Returns null unless the publication lists `table`.
const PublicationMember* find_publication_member(const TableDefinition& table,
                                                 ObjectId publication_id);

// How one publication has the rows of one table.
struct PublishedRelation {
  // 0 for the table itself, and N for its Nth ancestor, under whose name they then appear.
  std::size_t level = 0;
  const PublicationMember* member = nullptr;  // Of that relation. Null: all columns.
  bool is_filtered = false;
};

// `lineage` is a table and then list_partition_ancestors(). Returns nothing if `publication` lacks
// the table. The result points into `lineage`.
std::optional<PublishedRelation> find_published_relation(const PublicationDefinition& publication,
                                                         std::span<const TablePtr> lineage,
                                                         CatalogReader& catalog);
std::vector<TablePtr> list_lineage(const TablePtr& table, CatalogReader& catalog);
// Returns the tables that store rows of one of `publications`, in name order.
std::vector<ObjectId> list_published_table_ids(std::span<const PublicationDefinition> publications,
                                               CatalogReader& catalog);

char get_replica_identity_code(const TableDefinition& table);
// Returns null if the replica identity is no existing index.
const IndexDefinition* find_replica_identity_index(const TableDefinition& table);
// Returns the columns that identify an updated or deleted row, sorted.
std::vector<ColumnNumber> list_identity_columns(const TableDefinition& table);
// `member` may be null.
std::vector<ColumnNumber> list_published_columns(const TableDefinition& table,
                                                 const PublicationMember* member);

}  // namespace holdfast::sql

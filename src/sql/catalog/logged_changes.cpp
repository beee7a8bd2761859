#include "sql/catalog/logged_changes.h"

#include <fmt/core.h>

#include "sql/catalog/publications.h"
#include "sql/resolved/dependencies.h"
#include "sql/types/key_encoding.h"
#include "storage/checksum.h"

namespace holdfast::sql {
namespace {

TableDefinition copy_decoding_parts(const TableDefinition& table) {
  TableDefinition copy{.id = table.id, .schema = table.schema, .name = table.name};
  copy.replica_identity = table.replica_identity;
  copy.replica_identity_index_id = table.replica_identity_index_id;
  for (ColumnDefinition column : table.columns) {
    column.default_expression = {};
    column.not_null = {};
    column.comment.clear();
    copy.columns.push_back(std::move(column));
  }
  for (const IndexDefinition& index : table.indexes) {
    if (index.is_primary || &index == find_replica_identity_index(table))
      copy.indexes.push_back({.id = index.id, .is_primary = index.is_primary, .keys = index.keys});
  }
  return copy;
}

// `relation` is the one under whose name `publication` has the rows of `table`.
std::optional<SqlError> find_identity_error(const TableDefinition& table,
                                            const TableDefinition& relation,
                                            const DescribedPublication& publication) {
  std::set<ColumnNumber> identity;
  for (const ColumnNumber number : list_identity_columns(table))
    identity.insert(relation.get_column(table.get_column(number).name).number);
  if (identity.empty() && table.replica_identity != ReplicaIdentity::kFull) {
    return SqlError{.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
                    .message = " because it does not have a replica identity and is published",
                    .hint = "Set REPLICA IDENTITY using ALTER TABLE."};
  }
  const auto make_error = [](const char* detail) {
    return SqlError{.sqlstate = sqlstate::kInvalidColumnReference, .detail = detail};
  };
  for (const auto& [id, number] : collect_dependencies(publication.filter, relation.id).columns) {
    if (!identity.contains(number)) {
      return make_error(
          "Column used in the publication WHERE expression is not part of the replica identity.");
    }
  }
  if (std::ranges::includes(publication.columns, identity)) return std::nullopt;
  return make_error("The columns of the publication do not cover the replica identity.");
}

void add_errors(LoggingPlan& plan, const TableDefinition& table,
                const PublicationDefinition& publication, const SqlError& error) {
  for (const auto& [event, verb] :
       {std::pair{TriggerEvent::kUpdate, "update"}, {TriggerEvent::kDelete, "delete from"}}) {
    if (!publication.has_event(event)) continue;
    (plan.errors_by_event[event] = error).message =
        fmt::format("cannot {} table \"{}\"{}", verb, table.name, error.message);
  }
}

}  // namespace

std::shared_ptr<const LoggingPlan> make_logging_plan(const TablePtr& table,
                                                     CatalogReader& catalog) {
  const Publications publications = read_publications(catalog);
  if (publications.empty()) return nullptr;
  const std::vector<TablePtr> lineage = list_lineage(table, catalog);
  LoggingPlan plan;
  TableDescription description;
  for (const PublicationDefinition& publication : publications) {
    const auto published = find_published_relation(publication, lineage, catalog);
    if (!published) continue;
    const TableDefinition& relation = *lineage[published->level];
    description.publications.push_back(
        {publication.name, publication.events, static_cast<std::uint32_t>(published->level),
         list_published_columns(relation, published->member),
         published->is_filtered ? published->member->filter : StoredExpression()});
    while (description.lineage.size() <= published->level)
      description.lineage.push_back(copy_decoding_parts(*lineage[description.lineage.size()]));
    plan.events |= publication.events;
    if (const auto error = find_identity_error(*table, relation, description.publications.back()))
      add_errors(plan, *table, publication, *error);
  }
  if (plan.events == 0) return nullptr;

  std::string bytes = encode_catalog_entry(description);
  const std::uint64_t hash = storage::compute_checksum(bytes);
  plan.description =
      std::make_shared<const LoggedDescription>(LoggedDescription{hash, std::move(bytes)});
  plan.identity_columns = list_identity_columns(*table);
  const IndexDefinition* index = find_replica_identity_index(*table);
  plan.is_identity_in_key =
      index != nullptr && index->is_primary &&
      std::ranges::all_of(index->keys, is_key_decoding_exact, &IndexKey::type_id);
  return std::make_shared<const LoggingPlan>(std::move(plan));
}

void log_truncation(std::span<TableDefinition* const> tables, LoggedTruncation truncation,
                    CatalogReader& catalog, DataAccess& access) {
  for (const TableDefinition* table : tables) {
    const auto plan = make_logging_plan(catalog.find_table(table->id), catalog);
    if (!plan || !plan->has_event(TriggerEvent::kTruncate)) continue;
    access.get_writer().log_description(plan->description);
    truncation.description_hashes.push_back(plan->description->hash);
  }
  if (!truncation.description_hashes.empty())
    access.get_writer().log_change(encode_value(LoggedChange(std::move(truncation))));
}

}  // namespace holdfast::sql

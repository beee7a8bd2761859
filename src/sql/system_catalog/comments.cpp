#include "sql/system_catalog/comments.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/subscriptions.h"
#include "sql/types/enum_type.h"

namespace holdfast::sql {

std::vector<ObjectComment> list_comments(CatalogReader& catalog,
                                         std::span<const RelationEntry> relations) {
  std::vector<ObjectComment> comments;
  for (const TablePtr& table : catalog.select_tables(relations)) {
    comments.push_back({"pg_class", table->id, table->comment});
    for (const ColumnDefinition& column : table->columns) {
      comments.push_back({"pg_class", table->id, column.comment, column.number});
      comments.push_back({"pg_constraint", column.not_null.id, column.not_null.comment});
    }
    for (const IndexDefinition& index : table->indexes) {
      comments.push_back({"pg_class", index.id, index.comment});
    }
    for (const IndexDefinition& index : table->indexes) {
      if (index.constraint_id == kNoObject) continue;
      comments.push_back({"pg_constraint", index.constraint_id, index.constraint_comment});
    }
    for (const CheckDefinition& check : table->checks) {
      comments.push_back({"pg_constraint", check.id, check.comment});
    }
    for (const TriggerDefinition& trigger : table->triggers)
      comments.push_back({"pg_trigger", trigger.id, trigger.comment});
    for (const PolicyDefinition& policy : table->policies)
      comments.push_back({"pg_policy", policy.id, policy.comment});
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      comments.push_back({"pg_constraint", key.id, key.comment});
    }
  }
  for (const SequencePtr& sequence : catalog.select_sequences(relations)) {
    comments.push_back({"pg_class", sequence->id, sequence->comment});
  }
  for (const SchemaDefinition& schema : catalog.list_schemas()) {
    comments.push_back({"pg_namespace", schema.id, schema.comment});
  }
  for (const EnumDefinition& type : catalog.list_enums()) {
    comments.push_back({"pg_type", ObjectId{to_integer(make_enum_type(type.id))}, type.comment});
  }
  for (const RelationKind kind : {RelationKind::kCompositeType, RelationKind::kDomain}) {
    for (const TablePtr& type : catalog.select_type_relations(relations, kind))
      comments.push_back({"pg_type", ObjectId{to_integer(make_row_type(type->id))}, type->comment});
  }
  for (const SubscriptionDefinition& subscription :
       catalog.find_entry<Subscriptions>(make_catalog_key(CatalogKeyKind::kSubscriptions))
           .value_or(Subscriptions()))
    comments.push_back({"pg_subscription", subscription.id, subscription.comment});
  for (const PublicationDefinition& publication : read_publications(catalog))
    comments.push_back({"pg_publication", publication.id, publication.comment});
  for (const RoutinePtr& routine : catalog.list_stored_routines())
    comments.push_back({get_catalog_name(routine->kind), routine->id, routine->comment});
  std::erase_if(comments, [](const ObjectComment& comment) { return comment.text.empty(); });
  return comments;
}

}  // namespace holdfast::sql

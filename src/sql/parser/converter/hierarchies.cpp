// Converts the clauses that relate a table to others: partitions, INHERITS and LIKE.

#include <absl/strings/ascii.h>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {

ast::PartitionBound Converter::convert_partition_bound(const PartitionBoundSpec& bound) {
  using enum PartitionStrategy;
  if (bound.is_default) return {};
  if (bound.strategy == PARTITION_STRATEGY_HASH)
    return {.strategy = kHash, .modulus = bound.modulus, .remainder = bound.remainder};
  return {bound.strategy == PARTITION_STRATEGY_LIST ? kList : kRange,
          convert_expressions(bound.listdatums), convert_expressions(bound.lowerdatums),
          convert_expressions(bound.upperdatums)};
}

void Converter::convert_hierarchy_clauses(const CreateStmt& statement, ast::CreateTable& table) {
  using enum PartitionStrategy;
  table.parents = convert_relation_names(statement.inhRelations);
  if (statement.partbound != nullptr)
    table.partition_bound = convert_partition_bound(*statement.partbound);
  if (statement.partspec == nullptr) return;
  const std::string name = absl::AsciiStrToLower(statement.partspec->strategy);
  if (name != "range" && name != "list" && name != "hash") {
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "unrecognized partitioning strategy \"" + name + "\"");
  }
  table.partition_strategy = name == "range" ? kRange : name == "list" ? kList : kHash;
  for (const PartitionElem* key : get_elements<PartitionElem>(statement.partspec->partParams)) {
    reject_feature_if(key->collation != nullptr || key->opclass != nullptr,
                      "a collation or an operator class in a partition key");
    table.partition_keys.push_back(key->name != nullptr
                                       ? ast::make_expression(ast::ColumnReference{{key->name}})
                                       : convert_expression(key->expr));
  }
}

ast::LikeClause Converter::convert_like_clause(const TableLikeClause& clause,
                                               std::size_t column_index) const {
  const auto has_option = [&](TableLikeOption option) { return (clause.options & option) != 0; };
  return {.table = convert_relation_name(*clause.relation),
          .column_index = column_index,
          .has_checks = has_option(CREATE_TABLE_LIKE_CONSTRAINTS),
          .has_comments = has_option(CREATE_TABLE_LIKE_COMMENTS),
          .has_defaults = has_option(CREATE_TABLE_LIKE_DEFAULTS),
          .has_generations = has_option(CREATE_TABLE_LIKE_GENERATED),
          .has_identities = has_option(CREATE_TABLE_LIKE_IDENTITY),
          .has_indexes = has_option(CREATE_TABLE_LIKE_INDEXES)};
}

std::optional<ast::ChangeHierarchy> Converter::convert_hierarchy_change(
    const AlterTableStmt& statement) {
  using enum ast::ChangeHierarchy::Action;
  if (statement.cmds->length != 1) return std::nullopt;
  const auto& command = *static_cast<const AlterTableCmd*>(linitial(statement.cmds));
  const auto make_change = [&](ast::ChangeHierarchy::Action action,
                               const RangeVar& other_relation) {
    return ast::ChangeHierarchy{action, convert_relation_kind(statement.objtype),
                                convert_relation_name(*statement.relation), statement.missing_ok,
                                convert_relation_name(other_relation)};
  };
  if (command.subtype == AT_AddInherit || command.subtype == AT_DropInherit) {
    return make_change(command.subtype == AT_AddInherit ? kInherit : kDisinherit,
                       cast_node<RangeVar>(command.def));
  }
  if (command.subtype != AT_AttachPartition && command.subtype != AT_DetachPartition)
    return std::nullopt;
  const auto& partition = cast_node<PartitionCmd>(command.def);
  ast::ChangeHierarchy change =
      make_change(command.subtype == AT_AttachPartition ? kAttach : kDetach, *partition.name);
  if (partition.bound != nullptr) change.bound = convert_partition_bound(*partition.bound);
  change.is_concurrent = partition.concurrent;
  return change;
}

}  // namespace holdfast::sql::converter

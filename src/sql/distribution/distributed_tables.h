#pragma once

// The rules that keep each constraint within one pair, and the SQL functions of distribution.

#include "sql/ddl/catalog_editor.h"
#include "sql/distribution/distribution_context.h"
#include "sql/functions/function_registry.h"

namespace holdfast::sql {

// Throws 0A000 unless the shard key of the distributed `table` can be hashed, and is part of each
// unique key.
void check_shard_key(const TableDefinition& table);
// Throws 0A000 if one pair could not enforce a constraint of `table` or one that references it.
void check_distribution_rules(const TableDefinition& table, CatalogReader& catalog);

// Deletes the rows that `map` assigns to other pairs. No trigger fires, and no foreign key acts.
void delete_foreign_rows(const TableDefinition& table, const ShardMap& map,
                         ExecutionContext& context);
// Turns this pair's copy of a table into its share of the rows. For the write thread.
void run_operation(const TableDistribution& distribution, ExecutionContext& context);
// The same as DDL, which a dump can contain.
void label_shard_key(CatalogEditor& editor, const ast::ShardKeyLabel& statement);

// create_distributed_table, holdfast_shard_key, holdfast_join_database and those of map_changes.h.
FunctionTable make_distribution_functions();

}  // namespace holdfast::sql

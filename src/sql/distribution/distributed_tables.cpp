#include "sql/distribution/distributed_tables.h"

#include <fmt/core.h>

#include <algorithm>

#include "distributed/message_signer.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/role_defaults.h"
#include "sql/catalog/standard_functions.h"
#include "sql/ddl/used_objects.h"
#include "sql/distribution/map_changes.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/query_splitter.h"
#include "sql/distribution/shared_state.h"
#include "sql/executor/table_scanner.h"
#include "sql/executor/table_writer.h"
#include "sql/functions/function_builder.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {
namespace {

TablePtr get_stored_table(std::int64_t oid, CatalogReader& catalog) {
  const std::optional<RelationEntry> relation = catalog.find_relation(static_cast<ObjectId>(oid));
  if (!relation) {
    throw_sql_error(sqlstate::kUndefinedTable,
                    fmt::format("relation with OID {} does not exist", oid));
  }
  if (relation->kind != RelationKind::kTable || relation->id < kFirstUserTree) {
    throw_wrong_kind(relation->name, RelationKind::kTable);
  }
  return catalog.find_table(relation->id);
}

void check_foreign_key(const TableDefinition& table, const ForeignKeyDefinition& key,
                       const TableDefinition& referenced_table) {
  // The other pairs would see a row that changes its partition as deleted.
  if (referenced_table.shard_column == 0 && table.shard_column != 0 &&
      referenced_table.is_partitioned()) {
    throw_not_distributable(
        fmt::format(
            R"(foreign key "{}" from a distributed table to the copied, partitioned table "{}")",
            key.name, referenced_table.name),
        "Distribute both tables, and then add the foreign key.");
  }
  if (referenced_table.shard_column == 0) return;
  if (table.shard_column == 0) {
    throw_not_distributable(
        fmt::format(R"(foreign key "{}" from copied table "{}" to distributed table "{}")",
                    key.name, table.name, referenced_table.name),
        fmt::format("Distribute table \"{}\" first.", table.name));
  }
  for (std::size_t index = 0; index < key.columns.size(); ++index) {
    if (key.columns[index] == table.shard_column &&
        key.referenced_columns[index] == referenced_table.shard_column) {
      return;
    }
  }
  throw_not_distributable(
      fmt::format(R"(foreign key "{}", which does not match the shard keys of "{}" and "{}",)",
                  key.name, table.name, referenced_table.name));
}

std::optional<std::string> find_key_name(const TableDefinition& table) {
  return table.shard_column != 0 ? std::optional(table.get_column(table.shard_column).name)
                                 : std::nullopt;
}

// A running statement that scans `table` as a copied one would miss the rows of other pairs. A lock
// on the table proves no use, because the regclass argument takes one.
void reject_if_scanned(const TableDefinition& table, const ExecutionContext& context) {
  const auto is_tree_of_table = [&](TreeId id) {
    return id == table.tree_id ||
           std::ranges::count(table.indexes, id, &IndexDefinition::tree_id) > 0;
  };
  for (const ExecutionContext* level = &context; level != nullptr; level = level->caller) {
    if (level->running_plan != nullptr &&
        std::ranges::any_of(level->running_plan->scanned_tree_ids, is_tree_of_table))
      throw_object_in_use("distribute table", table.name);
  }
}

// Includes the partitions of `root`.
void distribute_table(CatalogEditor& editor, const TableDefinition& root,
                      ColumnNumber shard_column) {
  if (root.shard_column != 0) {
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    fmt::format("table \"{}\" is already distributed", root.name));
  }
  const ShardMap map = lock_shard_map(editor.get_context(), LockMode::kAccessShare);
  std::vector<TableDefinition*> tables;
  for (const TablePtr& member : editor.lock_hierarchy(root.id, LockMode::kAccessExclusive)) {
    reject_if_scanned(*member, editor.get_context());
    TableDefinition& table = *tables.emplace_back(&editor.edit_table(member->id));
    table.shard_column = table.get_column(root.get_column(shard_column).name).number;
  }
  editor.check_edited_tables();
  for (const TableDefinition* table : tables)
    delete_foreign_rows(*table, map, editor.get_context());
}

Value create_distributed_table(std::int64_t oid, std::string_view column_name,
                               const CallContext& call) {
  ExecutionContext& context = *call.execution;
  DistributionContext& distribution = get_distribution(context);
  if (context.is_read_only) {
    throw_sql_error(sqlstate::kReadOnlySqlTransaction,
                    "cannot execute create_distributed_table() in a read-only transaction");
  }
  if (!is_owner(context)) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    "permission denied for function create_distributed_table");
  }
  distribution.require_pair(kFirstPair);
  distribution.lock_pair_list(context);
  context.access.run_on_write_thread([&] {
    CatalogReader catalog(context);
    const TablePtr table = get_stored_table(oid, catalog);
    const TableDistribution change{table->id, table->get_column(column_name).number};
    run_operation(change, context);
    distribution.add_operation(change, context);
  });
  return Value::from_string("");
}

std::optional<std::string> find_shard_key_name(std::int64_t oid, const CallContext& call) {
  const TablePtr table = CatalogReader(*call.execution).find_table(static_cast<ObjectId>(oid));
  return table ? find_key_name(*table) : std::nullopt;
}

[[noreturn]] void throw_cannot_join(std::string detail) {
  throw SqlException({.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
                      .message = "the pair cannot join the database: " + std::move(detail)});
}

// A distributed database has no statement that would end a slot or a prepared transaction, and its
// pairs must start with equal catalogs. The caller compares their default settings.
void check_pair_is_unused(DataAccess& access) {
  access.assert_write_thread();
  const VersionStore& versions = access.get_manager().versions;
  if (versions.get_next_object_id() != kFirstUserTree)
    throw_cannot_join("objects have been created on it");
  if (!versions.get_prepared_transactions().is_empty())
    throw_cannot_join("it has a prepared transaction; see pg_prepared_xacts");
  for (const auto& [name, slot] : versions.get_slot_table().get_slots()) {
    if (slot.state != SlotState::kDropped)
      throw_cannot_join(fmt::format("it has the replication slot \"{}\"", name));
  }
  ObjectHashes hashes = hash_shared_state(access);
  hashes.erase(kSessionDefaultsDescription);
  if (!hashes.empty())
    throw_cannot_join(fmt::format("a statement has changed {} on it", hashes.begin()->first));
}

// The activation of an added pair copies the database's catalog, but erases no entry.
void erase_session_defaults(DataAccess& access) {
  for (const SessionDefaults& defaults : list_session_defaults(access, ReadMode::kLatest))
    access.get_writer().erase_entry(kCatalogTree, make_defaults_key(defaults));
}

// Arguments: the database name, its pair ids, this pair's number from 1, the signing key, which
// is empty for the first pair, and whether the pairs were restored. Without the last, the pair is
// being added to an existing database. A removed pair has the id 0. Returns the key. A repetition
// has no effect.
Value join_database(Arguments arguments, const CallContext& call) {
  ExecutionContext& context = *call.execution;
  if (!is_administrator(context)) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    "permission denied for function holdfast_join_database");
  }
  const std::span<const Value> ids = arguments[1].get_elements();
  const std::int64_t number = arguments[2].get_integer();
  const std::string_view key = arguments[3].get_string();
  const bool is_added = arguments.size() == 4;
  const bool is_restored = !is_added && arguments[4].get_bool();
  if (ids.size() > kMaxPairCount || std::ranges::any_of(ids, &Value::is_null) || number < 1 ||
      number > std::ssize(ids) || key.size() != (number == 1 ? 0 : kSigningKeySize)) {
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "invalid pair ids, pair number or key for holdfast_join_database");
  }
  Membership membership{{std::string(arguments[0].get_string()), static_cast<PairIndex>(number - 1),
                         static_cast<std::uint16_t>(is_added ? 0 : ids.size()), std::string(key)}};
  for (const Value& id : ids) membership.pair_ids.push_back(static_cast<PairId>(id.get_integer()));

  DataAccess& access = context.access;
  return access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    access.get_locks().lock_key(kCatalogTree, make_catalog_key(CatalogKeyKind::kMembership),
                                LockMode::kForUpdate);
    if (const std::optional<Membership> stored = read_membership(access)) {
      const ShardMap map = *ShardMapReader(stored->member).read_map(access, ReadMode::kLatest);
      const std::vector<PairId> stored_ids = list_pair_ids(*stored, map);
      membership.pair_ids.resize(std::max(ids.size(), stored_ids.size()));
      const bool is_unchanged = stored->member.database_name == membership.member.database_name &&
                                stored_ids == membership.pair_ids;
      const bool is_new_pair = std::ranges::count(stored_ids, membership.pair_ids[number - 1]) == 0;
      const auto is_listed = [&](PairIndex pair) {
        return to_integer(pair) < ids.size() && membership.pair_ids[to_integer(pair)] != PairId{};
      };
      // A removed pair's map is outdated. So may be that of a pair that was unverified before the
      // restore, and its comparison then reports that.
      const bool has_all_pairs = map.has_state(stored->member.own_pair, PairState::kRemoved) ||
                                 !was_pair_verified(access.get_manager().versions) ||
                                 (ids.size() <= stored_ids.size() &&
                                  std::ranges::all_of(map.list_active_pairs(), is_listed));
      if (stored->member.own_pair != membership.member.own_pair ||
          (!key.empty() && key != stored->member.signing_key) ||
          !(is_unchanged || (is_restored && is_new_pair && has_all_pairs))) {
        throw_cannot_join(fmt::format("it is pair {} of {} of another database, named \"{}\"",
                                      to_integer(stored->member.own_pair) + 1, stored_ids.size(),
                                      stored->member.database_name));
      }
      if (!is_unchanged) {
        membership.member.initial_pair_count = stored->member.initial_pair_count;
        membership.member.signing_key = stored->member.signing_key;
        membership.restored_history_id =
            access.get_manager().versions.get_transaction_ids().get_state().history_id;
        store_membership(access, membership);
      }
      return Value::from_string(stored->member.signing_key);
    }
    if (is_restored) throw_cannot_join("its data is not that of a distributed database");
    check_pair_is_unused(access);
    if (is_added) erase_session_defaults(access);
    if (key.empty()) {
      membership.member.signing_key.resize(kSigningKeySize);
      context.random.fill_bytes(std::as_writable_bytes(std::span(membership.member.signing_key)));
    }
    store_membership(access, membership);
    return Value::from_string(membership.member.signing_key);
  });
}

}  // namespace

void check_shard_key(const TableDefinition& table) {
  const ColumnDefinition& column = table.get_column(table.shard_column);
  if (column.is_dropped) {
    throw_not_distributable(fmt::format("dropping the shard key of table \"{}\"", table.name));
  }
  if (!find_shard_key_kind(column.type_id) || !column.is_not_null) {
    throw_not_distributable(
        fmt::format(R"(shard key "{}" of table "{}")", column.name, table.name),
        "A shard key is NOT NULL, and has type smallint, integer, bigint, text, varchar or uuid.");
  }
  for (const IndexDefinition& index : table.indexes) {
    const auto compares_shard_key = [&](const IndexKey& key) {
      return key.column_number == column.number &&
             key.exclusion_operator <= ExclusionOperator::kEqual;
    };
    if ((!index.is_unique && !index.has_exclusion()) ||
        std::ranges::any_of(index.keys, compares_shard_key))
      continue;
    throw_not_distributable(
        fmt::format(R"(unique index "{}", which lacks shard key "{}",)", index.name, column.name),
        "Add the shard key to each primary key, unique and exclusion constraint of the table.");
  }
}

void check_distribution_rules(const TableDefinition& table, CatalogReader& catalog) {
  if (table.is_materialized_view()) throw_not_distributable("a materialized view");
  for (const ObjectId parent_id : table.parent_ids) {
    if (!table.is_partition) throw_not_distributable("inheritance");
    const TablePtr parent = catalog.find_table(parent_id);
    if (find_key_name(*parent) == find_key_name(table)) continue;
    throw_not_distributable(fmt::format(
        R"(partition "{}", whose shard key differs from that of "{}",)", table.name, parent->name));
  }
  if (table.shard_column != 0) check_shard_key(table);
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    check_foreign_key(table, key, *catalog.find_table(key.referenced_table_id));
  }
  for (const ForeignKeyReference& reference : table.referencing_foreign_keys) {
    const TablePtr referencing_table = catalog.find_table(reference.table_id);
    check_foreign_key(*referencing_table,
                      *referencing_table->find_foreign_key(reference.constraint_id), table);
  }
}

void delete_foreign_rows(const TableDefinition& table, const ShardMap& map,
                         ExecutionContext& context) {
  StatementRuntime runtime(context);
  CatalogReader catalog(context, ReadMode::kLatest);
  TableWriter writer(bind_write_plan(std::make_shared<TableDefinition>(table),
                                     {get_function_registry(), catalog, context}),
                     runtime, nullptr);
  for (TableScanner scanner(table, context.access, ReadMode::kLatest); scanner.read_next();) {
    const Value& key = scanner.get_row()[get_column_index(table.shard_column)];
    if (map.get_owner(hash_shard_key(key)) != context.distribution->get_own_pair())
      writer.delete_row(scanner.get_key(), scanner.get_row());
  }
}

void run_operation(const TableDistribution& distribution, ExecutionContext& context) {
  CatalogEditor editor(context);
  distribute_table(editor, editor.edit_table(distribution.table_id), distribution.shard_column);
  context.access.advance_command();
}

void label_shard_key(CatalogEditor& editor, const ast::ShardKeyLabel& statement) {
  get_distribution(editor.get_context());
  TableDefinition& table = editor.edit_table(statement.table, LockMode::kAccessExclusive);
  const ColumnNumber number = table.get_column(statement.column_name).number;
  // A partition may have the key from its parent.
  if (table.shard_column != number) distribute_table(editor, table, number);
}

FunctionTable make_distribution_functions() {
  using enum TypeId;
  FunctionBuilder builder;
  builder.add_function("create_distributed_table", {kRegclass, kText}, kVoid,
                       call_adapted<create_distributed_table>, Volatility::kVolatile);
  builder.add_function("holdfast_shard_key", {kRegclass}, kText, call_adapted<find_shard_key_name>,
                       Volatility::kStable);
  add_shard_map_functions(builder);
  builder.add_function("holdfast_join_database", {kText, kInt8Array, kInt4, kBytea}, kBytea,
                       join_database, Volatility::kVolatile);
  builder.add_function("holdfast_join_database", {kText, kInt8Array, kInt4, kBytea, kBool}, kBytea,
                       join_database, Volatility::kVolatile);
  FunctionTable table = builder.take_table();
  table.internal_functions = list_merge_functions();
  return table;
}

}  // namespace holdfast::sql

#include "sql/system_catalog/subscription_rows.h"

#include <fmt/core.h>

#include <deque>

#include "common/digest.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/replica_routines.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/functions/function_builder.h"
#include "sql/node_services.h"
#include "sql/subscription_host.h"
#include "sql/types/pg_lsn.h"

namespace holdfast::sql {
namespace {

Subscriptions list_subscriptions(const VirtualScan& scan) {
  return read_subscriptions(scan.context.access,
                            get_catalog_read_mode(scan.context.concurrency_mode));
}

const SubscriptionHost& get_host(const VirtualScan& scan) {
  const auto& host = scan.context.session.get_node_services().subscription_host;
  if (!host) throw_unsupported("a subscription without a network");
  return *host;
}

void generate_pg_subscription(VirtualScan& scan) {
  const bool has_connection = scan.is_column_used("subconninfo");
  if (has_connection && !is_administrator(scan.context))
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    "permission denied for table pg_subscription");
  for (const SubscriptionDefinition& subscription : list_subscriptions(scan)) {
    std::vector<Value> publications;
    publications.reserve(subscription.publications.size());
    for (const std::string& name : subscription.publications)
      publications.push_back(Value::from_string(name));
    const auto connection =
        has_connection ? get_host(scan).decrypt_connection(subscription.encrypted_connection)
                       : std::nullopt;
    scan.emit_row(
        {{"oid", subscription.id},
         {"subdbid", kDatabaseOid},
         {"subskiplsn", make_lsn_value(read_progress(scan.context.access, subscription.id) >
                                               subscription.skipped_position
                                           ? LogPosition{}
                                           : subscription.skipped_position)},
         {"subname", subscription.name},
         {"subowner", scan.get_owner().id},
         {"subenabled", subscription.is_enabled},
         {"subbinary", subscription.is_binary},
         {"substream", subscription.is_streaming},
         {"subtwophasestate", "d"},
         {"subdisableonerr", subscription.is_disabled_on_error},
         {"subconninfo", connection.value_or("")},
         {"subslotname", make_nullable_text(subscription.slot_name)},
         {"subsynccommit", subscription.synchronous_commit},
         {"subpublications", Value::from_array(std::move(publications))},
         {"subrunasowner", subscription.runs_as_administrator},
         {"suborigin", subscription.skips_other_origins ? "none" : "any"}});
  }
}

void generate_pg_subscription_rel(VirtualScan& scan) {
  for (const SubscriptionDefinition& subscription : list_subscriptions(scan)) {
    const SubscriptionStatus status = get_host(scan).get_status(subscription.id);
    const LogPosition applied_position =
        std::max(read_progress(scan.context.access, subscription.id), kUncopiedTablePosition);
    for (const auto& [table_id, progress_id] : subscription.progress_ids_by_table_id) {
      if (!scan.catalog.find_relation(table_id)) continue;
      const LogPosition position = read_progress(scan.context.access, progress_id);
      const char* state = position <= applied_position ? "r" : "s";
      if (position == LogPosition{}) state = status.copied_table_ids.contains(table_id) ? "d" : "i";
      scan.emit_row(
          {{"srsubid", subscription.id},
           {"srrelid", table_id},
           {"srsubstate", state},
           {"srsublsn", position > kUncopiedTablePosition ? make_lsn_value(position) : Value()}});
    }
  }
}

void generate_pg_replication_origin_status(VirtualScan& scan) {
  for (const SubscriptionDefinition& subscription : list_subscriptions(scan)) {
    scan.emit_row(
        {{"local_id", subscription.id},
         {"external_id", fmt::format("pg_{}", to_integer(subscription.id))},
         {"remote_lsn", make_lsn_value(read_progress(scan.context.access, subscription.id))}});
  }
}

void generate_pg_stat_subscription(VirtualScan& scan) {
  for (const SubscriptionDefinition& subscription : list_subscriptions(scan)) {
    SubscriptionStatus status = get_host(scan).get_status(subscription.id);
    const bool is_running = status.session_id != SessionId{};
    if (!is_running) status = {};
    scan.emit_row(
        {{"subid", subscription.id},
         {"subname", subscription.name},
         {"pid", is_running ? Value::from_integer(to_integer(status.session_id)) : Value()},
         {"received_lsn", make_nullable_lsn(status.received_position)},
         {"last_msg_send_time", make_nullable_time(status.message_send_time)},
         {"last_msg_receipt_time", make_nullable_time(status.message_receipt_time)},
         {"latest_end_lsn", make_nullable_lsn(status.confirmed_position)},
         {"latest_end_time", make_nullable_time(status.confirmation_time)}});
  }
}

void generate_pg_stat_subscription_stats(VirtualScan& scan) {
  for (const SubscriptionDefinition& subscription : list_subscriptions(scan)) {
    const SubscriptionStatus status = get_host(scan).get_status(subscription.id);
    // An error may quote the values of a row.
    scan.emit_row({{"subid", subscription.id},
                   {"subname", subscription.name},
                   {"apply_error_count", status.apply_error_count},
                   {"sync_error_count", status.copy_error_count},
                   {"last_error",
                    make_nullable_text(is_administrator(scan.context) ? status.last_error : "")}});
  }
}

void require_worker(const ExecutionContext& context) {
  if (context.session.get_replication_role() == ReplicationRole::kSubscription) return;
  throw_sql_error(sqlstate::kInsufficientPrivilege,
                  "only the worker of a subscription may call this function");
}

// Covers what a worker's statements for the table depend on. Returns 0 if there is no such table.
std::int64_t compute_table_hash(ObjectId table_id, CatalogReader& catalog) {
  const TablePtr table = catalog.find_table(table_id);
  if (!table) return 0;
  Digest digest;
  digest.add_values(table->id, table->replica_identity, table->replica_identity_index_id);
  for (const ColumnDefinition& column : table->columns) {
    digest.add_values(column.name, column.type_id, column.type_modifier, column.domain_id,
                      column.is_dropped, column.is_generated(), column.default_id);
  }
  for (const IndexDefinition& index : table->indexes) {
    if (index.is_primary || index.is_deferrable || index.id == table->replica_identity_index_id)
      digest.add_values(index.id, index.name);
  }
  for (const CheckDefinition& check : table->checks) digest.add_values(check.id);
  for (const TriggerDefinition& trigger : table->triggers)
    digest.add_values(trigger.id, trigger.name, trigger.state);
  digest.add_values(compute_batchable_events(table, catalog));
  if (table->is_partitioned()) {
    // SET CONSTRAINTS names these. Other new partitions need no reconnection.
    for (const TablePtr& member : list_hierarchy(table, catalog)) {
      for (const IndexDefinition& index : member->indexes) {
        if (index.is_deferrable) digest.add_values(index.id, index.name);
      }
      for (const TriggerDefinition& trigger : member->triggers) {
        if (trigger.is_deferrable) digest.add_values(trigger.id, trigger.name, trigger.state);
      }
    }
  }
  return static_cast<std::int64_t>(digest.get_hash() >> 1);
}

// DDL on a partition takes no lock on its ancestors.
void lock_table_and_partitions(ObjectId table_id, DataAccess& access) {
  for (std::deque<ObjectId> ids = {table_id}; !ids.empty(); ids.pop_front()) {
    lock_table(access, ids.front(), LockMode::kRowExclusive);
    const TablePtr table = CatalogReader(access, ReadMode::kLatest).find_table(ids.front());
    if (!table || !table->is_partitioned()) continue;
    for (const ChildTable& child : table->children) ids.push_back(child.id);
  }
}

Value hash_subscribed_table(Arguments arguments, const CallContext& call) {
  require_worker(*call.execution);
  CatalogReader catalog(*call.execution);
  return Value::from_integer(
      compute_table_hash(static_cast<ObjectId>(arguments[0].get_integer()), catalog));
}

// Returns whether a worker's write of the table can call a routine.
Value check_subscribed_routines(Arguments arguments, const CallContext& call) {
  require_worker(*call.execution);
  CatalogReader catalog(*call.execution);
  const TablePtr table = catalog.find_table(static_cast<ObjectId>(arguments[0].get_integer()));
  return Value::from_bool(table && calls_replica_routines(table, catalog));
}

Value get_batchable_events(Arguments arguments, const CallContext& call) {
  require_worker(*call.execution);
  CatalogReader catalog(*call.execution);
  const TablePtr table = catalog.find_table(static_cast<ObjectId>(arguments[0].get_integer()));
  return Value::from_integer(table ? compute_batchable_events(table, catalog) : 0);
}

// The arguments are a schema, a name, and a result of hash_subscribed_table(). Fails unless that
// table keeps that hash until the transaction ends.
Value lock_subscribed_table(Arguments arguments, const CallContext& call) {
  require_worker(*call.execution);
  DataAccess& access = call.execution->access;
  access.run_on_write_thread([&] {
    const auto find_table_id = [&] {
      const auto relation =
          CatalogReader(access, ReadMode::kLatest)
              .find_relation(arguments[0].get_string(), arguments[1].get_string());
      return relation ? relation->id : kNoObject;
    };
    const ObjectId table_id = find_table_id();
    if (table_id != kNoObject) lock_table_and_partitions(table_id, access);
    CatalogReader catalog(access, ReadMode::kLatest);
    if (find_table_id() != table_id ||
        compute_table_hash(table_id, catalog) != arguments[2].get_integer())
      throw_sql_error(sqlstate::kSerializationFailure, kChangedTableMessage);
  });
  return Value::from_string("");
}

// The arguments are those of advance_progress().
Value advance_subscription(Arguments arguments, const CallContext& call) {
  ExecutionContext& context = *call.execution;
  require_worker(context);
  const auto get_id = [&](std::size_t index) {
    return static_cast<ObjectId>(arguments[index].get_integer());
  };
  context.access.run_on_write_thread([&] {
    advance_progress(context.access, {get_id(0), arguments[1].get_integer()}, get_id(2),
                     get_lsn(arguments[3]), get_lsn(arguments[4]));
  });
  return Value::from_string("");
}

}  // namespace

VirtualTableSources get_subscription_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {12610, "pg_replication_origin_status", generate_pg_replication_origin_status,
       "local_id:oid external_id:text remote_lsn:pg_lsn local_lsn:pg_lsn?"},
      {12611, "pg_stat_subscription", generate_pg_stat_subscription,
       "subid:oid subname:name pid:int4? relid:oid? received_lsn:pg_lsn? "
       "last_msg_send_time:timestamptz? last_msg_receipt_time:timestamptz? latest_end_lsn:pg_lsn? "
       "latest_end_time:timestamptz?"},
      {12612, "pg_stat_subscription_stats", generate_pg_stat_subscription_stats,
       "subid:oid subname:name apply_error_count:int8 sync_error_count:int8 "
       "stats_reset:timestamptz? last_error:text?"},
      {6100, "pg_subscription", generate_pg_subscription,
       "oid:oid subdbid:oid subskiplsn:pg_lsn subname:name subowner:oid subenabled:bool "
       "subbinary:bool substream:bool subtwophasestate:char subdisableonerr:bool subconninfo:text "
       "subslotname:name? subsynccommit:text subpublications:_text subrunasowner:bool "
       "suborigin:text"},
      {6102, "pg_subscription_rel", generate_pg_subscription_rel,
       "srsubid:oid srrelid:oid srsubstate:char srsublsn:pg_lsn?"},
  });
  return kSources;
}

FunctionTable make_subscription_functions() {
  using enum TypeId;
  return {.functions = {{"holdfast_advance_subscription",
                         {kOid, kInt8, kOid, kPgLsn, kPgLsn},
                         kVoid,
                         advance_subscription,
                         Volatility::kVolatile},
                        {"holdfast_hash_subscribed_table",
                         {kOid},
                         kInt8,
                         hash_subscribed_table,
                         Volatility::kStable},
                        {"holdfast_subscribed_table_calls_routines",
                         {kOid},
                         kBool,
                         check_subscribed_routines,
                         Volatility::kStable},
                        {"holdfast_get_batchable_events",
                         {kOid},
                         kInt4,
                         get_batchable_events,
                         Volatility::kStable},
                        {"holdfast_lock_subscribed_table",
                         {kText, kText, kInt8},
                         kVoid,
                         lock_subscribed_table,
                         Volatility::kVolatile}}};
}

}  // namespace holdfast::sql

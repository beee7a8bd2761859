#include "sql/system_catalog/publication_rows.h"

#include "sql/catalog/publications.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/functions/function_builder.h"
#include "sql/replication_slots.h"
#include "sql/resolved/deparser.h"
#include "sql/session_activity.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"
#include "txn/slot_manager.h"

namespace holdfast::sql {
namespace {

Value make_column_list(const PublicationMember* member) {
  if (member == nullptr || member->columns.empty()) return {};
  std::vector<Value> numbers;
  std::ranges::transform(member->columns, std::back_inserter(numbers), Value::from_integer);
  return Value::from_array(std::move(numbers));
}

Value make_filter(const TableDefinition& table, const PublishedRelation& relation,
                  const DeparseContext& context) {
  if (!relation.is_filtered) return {};
  return Value::from_string(format_resolved_expression(relation.member->filter, table, context));
}

// Visits the tables under whose names `publication` has rows.
void visit_published_tables(
    const PublicationDefinition& publication, CatalogReader& catalog,
    absl::FunctionRef<void(const TableDefinition&, const PublishedRelation&)> visit) {
  for (const TablePtr& table : catalog.list_tables()) {
    const auto relation =
        find_published_relation(publication, list_lineage(table, catalog), catalog);
    if (relation && relation->level == 0) visit(*table, *relation);
  }
}

void generate_pg_publication(VirtualScan& scan) {
  using enum TriggerEvent;
  for (const PublicationDefinition& publication : read_publications(scan.catalog)) {
    scan.emit_row({{"oid", publication.id},
                   {"pubname", publication.name},
                   {"pubowner", scan.get_owner().id},
                   {"puballtables", publication.has_all_tables},
                   {"pubinsert", publication.has_event(kInsert)},
                   {"pubupdate", publication.has_event(kUpdate)},
                   {"pubdelete", publication.has_event(kDelete)},
                   {"pubtruncate", publication.has_event(kTruncate)},
                   {"pubviaroot", publication.is_via_root}});
  }
}

void generate_pg_publication_namespace(VirtualScan& scan) {
  for (const PublicationDefinition& publication : read_publications(scan.catalog)) {
    for (const SchemaDefinition& schema : scan.catalog.list_schemas()) {
      const auto member = publication.member_ids_by_schema_id.find(schema.id);
      if (member == publication.member_ids_by_schema_id.end()) continue;
      scan.emit_row({{"oid", member->second}, {"pnpubid", publication.id}, {"pnnspid", schema.id}});
    }
  }
}

void generate_pg_publication_rel(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    for (const PublicationMember& member : table->publications) {
      scan.emit_row({{"oid", member.id},
                     {"prpubid", member.publication_id},
                     {"prrelid", table->id},
                     {"prqual", make_filter(*table, {0, &member, !member.filter.is_empty()},
                                            {scan.catalog, scan.context})},
                     {"prattrs", make_column_list(&member)}});
    }
  }
}

void generate_pg_publication_tables(VirtualScan& scan) {
  for (const PublicationDefinition& publication : read_publications(scan.catalog)) {
    const auto emit_table = [&](const TableDefinition& table, const PublishedRelation& relation) {
      std::vector<Value> names;
      for (const ColumnNumber number : list_published_columns(table, relation.member))
        names.push_back(Value::from_string(table.get_column(number).name));
      scan.emit_row({{"pubname", publication.name},
                     {"schemaname", table.schema},
                     {"tablename", table.name},
                     {"attnames", Value::from_array(std::move(names))},
                     {"rowfilter", make_filter(table, relation, {scan.catalog, scan.context})}});
    };
    visit_published_tables(publication, scan.catalog, emit_table);
  }
}

std::vector<SlotManager::SlotStatus> list_slots(const VirtualScan& scan) {
  DataAccess& access = scan.context.access;
  return access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    SlotManager* slots = access.get_manager().slots;
    return slots != nullptr ? slots->list_slots() : std::vector<SlotManager::SlotStatus>();
  });
}

void generate_pg_replication_slots(VirtualScan& scan) {
  for (const SlotManager::SlotStatus& status : list_slots(scan)) {
    const ReplicationSlot& slot = status.slot;
    const bool is_active = slot.owner_id != SessionId{};
    const bool has_wal = slot.retains_wal();
    scan.emit_row(
        {{"slot_name", status.name},
         {"plugin", kOutputPluginName},
         {"slot_type", "logical"},
         {"datoid", kDatabaseOid},
         {"database", scan.context.database_name},
         {"temporary", slot.is_temporary},
         {"active", is_active},
         {"active_pid", is_active ? Value::from_integer(to_integer(slot.owner_id)) : Value()},
         {"restart_lsn",
          has_wal ? make_lsn_value(get_frame_end_position(slot.restart_lsn)) : Value()},
         {"confirmed_flush_lsn", make_nullable_lsn(slot.confirmed_position)},
         {"wal_status", has_wal ? "reserved" : "lost"},
         {"safe_wal_size", has_wal ? Value::from_integer(status.safe_wal_size) : Value()}});
  }
}

void generate_pg_stat_replication(VirtualScan& scan) {
  std::vector<SlotManager::SlotStatus> slots = list_slots(scan);
  std::erase_if(slots, [](const auto& status) { return !status.is_streaming; });
  if (slots.empty()) return;
  std::map<SessionId, SessionActivity> sessions;
  for (const SlotManager::SlotStatus& status : slots) sessions[status.slot.owner_id];
  scan.context.session.visit_sessions([&](const SessionActivity& session) {
    if (sessions.contains(session.session_id)) sessions[session.session_id] = session;
  });
  for (const auto& [name, slot, is_streaming, activity, safe_size] : slots) {
    const SessionActivity& session = sessions[slot.owner_id];
    if (session.session_id != slot.owner_id) continue;
    scan.emit_row({{"pid", session.session_id},
                   {"usesysid", session.role_id},
                   {"usename", session.user_name},
                   {"application_name", session.application_name},
                   {"backend_start", make_nullable_time(session.start_time)},
                   {"state", activity.is_caught_up ? "streaming" : "catchup"},
                   {"sent_lsn", make_nullable_lsn(activity.sent_position)},
                   {"write_lsn", make_nullable_lsn(activity.written_position)},
                   {"flush_lsn", make_nullable_lsn(slot.confirmed_position)},
                   {"replay_lsn", make_nullable_lsn(activity.applied_position)},
                   {"sync_state", "async"},
                   {"reply_time", make_nullable_time(activity.reply_time)}});
  }
}

void generate_pg_stat_replication_slots(VirtualScan& scan) {
  for (const SlotManager::SlotStatus& status : list_slots(scan)) {
    scan.emit_row({{"slot_name", status.name},
                   {"spill_bytes", status.activity.spilled_size},
                   {"total_txns", status.activity.transaction_count},
                   {"total_bytes", status.activity.decoded_size}});
  }
}

std::unique_ptr<RowGenerator> list_publication_tables(Arguments arguments,
                                                      const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const Publications publications = read_publications(catalog);
  const std::string_view name = arguments[0].get_string();
  const auto publication = std::ranges::find(publications, name, &PublicationDefinition::name);
  if (publication == publications.end())
    throw_formatted_error(sqlstate::kUndefinedObject, "publication \"{}\" does not exist", name);
  std::vector<std::array<Value, 3>> rows;
  visit_published_tables(*publication, catalog, [&](const auto& table, const auto& relation) {
    rows.push_back({Value::from_integer(to_integer(table.id)), make_column_list(relation.member),
                    make_filter(table, relation, {catalog, *context.execution})});
  });
  return make_row_generator(
      [rows = std::move(rows), index = std::size_t{0}](std::span<Value> row) mutable {
        if (index == rows.size()) return false;
        std::ranges::copy(rows[index++], row.begin());
        return true;
      });
}

Value get_replica_identity_index(std::int64_t oid, const CallContext& context) {
  const TablePtr table = CatalogReader(*context.execution).find_table(static_cast<ObjectId>(oid));
  const IndexDefinition* index = table ? find_replica_identity_index(*table) : nullptr;
  return index != nullptr ? Value::from_integer(to_integer(index->id)) : Value();
}

Value test_publishable(std::int64_t oid, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  if (!catalog.find_relation(static_cast<ObjectId>(oid))) return {};
  const TablePtr table = catalog.find_table(static_cast<ObjectId>(oid));
  return Value::from_bool(table && is_publishable(*table));
}

}  // namespace

VirtualTableSources get_publication_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {6104, "pg_publication", generate_pg_publication,
       "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool "
       "pubdelete:bool pubtruncate:bool pubviaroot:bool"},
      {6237, "pg_publication_namespace", generate_pg_publication_namespace,
       "oid:oid pnpubid:oid pnnspid:oid"},
      {6106, "pg_publication_rel", generate_pg_publication_rel,
       "oid:oid prpubid:oid prrelid:oid prqual:pg_node_tree? prattrs:int2vector?"},
      {12600, "pg_publication_tables", generate_pg_publication_tables,
       "pubname:name schemaname:name tablename:name attnames:_name rowfilter:text?"},
      {12601, "pg_replication_slots", generate_pg_replication_slots,
       "slot_name:name plugin:name slot_type:text datoid:oid database:name temporary:bool "
       "active:bool active_pid:int4? xmin:int8? catalog_xmin:int8? restart_lsn:pg_lsn? "
       "confirmed_flush_lsn:pg_lsn? wal_status:text safe_wal_size:int8? two_phase:bool"},
      {12602, "pg_stat_replication", generate_pg_stat_replication,
       "pid:int4 usesysid:oid usename:name application_name:text client_addr:inet? "
       "client_hostname:text? client_port:int4? backend_start:timestamptz backend_xmin:int8? "
       "state:text sent_lsn:pg_lsn? write_lsn:pg_lsn? flush_lsn:pg_lsn? replay_lsn:pg_lsn? "
       "write_lag:interval? flush_lag:interval? replay_lag:interval? sync_priority:int4 "
       "sync_state:text reply_time:timestamptz?"},
      {12603, "pg_stat_replication_slots", generate_pg_stat_replication_slots,
       "slot_name:text spill_txns:int8? spill_count:int8? spill_bytes:int8 stream_txns:int8 "
       "stream_count:int8 stream_bytes:int8 total_txns:int8 total_bytes:int8 "
       "stats_reset:timestamptz?"},
  });
  return kSources;
}

FunctionTable make_publication_functions() {
  using enum TypeId;
  constexpr Volatility kStable = Volatility::kStable;
  FunctionBuilder builder;
  Function& tables =
      builder.add_generator("pg_get_publication_tables", {kText}, kRecord, list_publication_tables);
  tables.volatility = kStable;
  tables.output_columns = {{"relid", kOid}, {"attrs", kInt2Vector}, {"qual", kPgNodeTree}};
  builder.add_function("pg_get_replica_identity_index", {kRegclass}, kRegclass,
                       call_adapted<get_replica_identity_index>, kStable);
  builder.add_function("pg_relation_is_publishable", {kRegclass}, kBool,
                       call_adapted<test_publishable>, kStable);
  return builder.take_table();
}

}  // namespace holdfast::sql

// The virtual tables about sessions, prepared transactions and locks. They read one session or lock
// at a time while other statements run, so their rows are not of one instant.

#include <fmt/core.h>

#include <array>
#include <map>

#include "sql/catalog/authorizer.h"
#include "sql/executor/row_format.h"
#include "sql/parser/redaction.h"
#include "sql/resolved/deparser.h"
#include "sql/session_activity.h"
#include "sql/system_catalog/key_text.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/datetime.h"
#include "sql/types/utf8.h"
#include "txn/table_lock_key.h"
#include "txn/transaction_lock.h"

namespace holdfast::sql {
namespace {

constexpr std::array<std::string_view, kLockModeCount> kModeNames = {
    "AccessShareLock", "RowShareLock",          "RowExclusiveLock", "ShareUpdateExclusiveLock",
    "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",    "AccessExclusiveLock"};

Value make_timestamp(WallTime time) {
  return Value::from_integer(convert_wall_time_to_timestamp(time));
}

Value make_wait_start(const Waiter& waiter, EventLoop& loop) {
  return make_timestamp(loop.get_wall_time() - (loop.get_time() - waiter.enqueue_time));
}

std::string_view get_lock_type(const LockRequest& request) {
  if (request.space == kTableLockSpace) return "relation";
  if (request.space == kAdvisoryLockSpace) return "advisory";
  if (request.space == kTransactionLockSpace) return "transactionid";
  if (request.space < kFirstUserTree) return "object";
  return request.target.kind == LockTarget::Kind::kKey ? "tuple" : "range";
}

// A lock's target as column values. Those that do not apply are NULL.
struct LockColumns {
  Value relation;
  Value transaction_id;
  Value class_id;
  Value object_id;
  Value object_sub_id;
  Value key;
};

// Splits the one int8 or the two int4 arguments of the lock function as PostgreSQL does.
LockColumns describe_advisory_key(std::string_view key) {
  const std::int64_t first = read_key_value(key, TypeId::kInt8).get_integer();
  const bool has_two_parts = !key.empty();
  const std::int64_t last =
      has_two_parts ? read_key_value(key, TypeId::kInt8).get_integer() : first;
  return {.class_id =
              Value::from_integer(static_cast<std::uint32_t>(has_two_parts ? first : first >> 32)),
          .object_id = Value::from_integer(static_cast<std::uint32_t>(last)),
          .object_sub_id = Value::from_integer(has_two_parts ? 2 : 1),
          .key = Value::from_string(has_two_parts ? fmt::format("{}, {}", first, last)
                                                  : std::to_string(first))};
}

// Reads the catalog in advance, so that describing a lock never suspends.
class LockDescriber {
 public:
  explicit LockDescriber(VirtualScan& scan)
      : settings_(scan.context.format_settings), manager_(scan.context.access.get_manager()) {
    for (const TablePtr& table : scan.catalog.list_tables()) {
      if (table->kind != RelationKind::kTable) continue;
      // A key holds the values of a row.
      const bool shows_keys = scan.is_column_used("key") && can_see_all_rows(scan.context, *table);
      Tree& row_tree = trees_[table->tree_id] = {.relation_id = table->id};
      if (shows_keys) row_tree.key_columns = {{"row id", TypeId::kInt8, {}}};
      for (const IndexDefinition& index : table->indexes) {
        Tree& tree =
            trees_[index.tree_id] = {.relation_id = index.is_primary ? table->id : index.id};
        if (shows_keys)
          tree.key_columns =
              list_key_columns(*table, index, {scan.catalog, scan.context, /*is_pretty=*/true});
      }
    }
  }

  [[nodiscard]] LockColumns describe_lock(const LockRequest& request) const {
    const std::string_view key = request.target.begin;
    if (request.space == kAdvisoryLockSpace) return describe_advisory_key(key);
    if (request.space == kTableLockSpace) {
      return {.relation = Value::from_integer(to_integer(parse_table_lock_key(key)))};
    }
    if (request.space == kTransactionLockSpace) return {.transaction_id = describe_writer(request)};
    const auto entry = trees_.find(request.space);
    if (entry == trees_.end()) return {};
    const Tree& tree = entry->second;
    LockColumns columns{.relation = Value::from_integer(to_integer(tree.relation_id))};
    if (!tree.key_columns.empty()) {
      columns.key =
          Value::from_string(format_lock_target(request.target, tree.key_columns, settings_));
    }
    return columns;
  }

 private:
  struct Tree {
    ObjectId relation_id;
    std::vector<NamedKeyColumn> key_columns;  // Empty if keys are not shown.
  };

  // Returns the id of the transaction that `request` names, or without one its first write id.
  [[nodiscard]] Value describe_writer(LockRequest request) const {
    std::uint64_t number = 0;
    for (const char byte : request.target.begin) {
      number = number << 8 | static_cast<std::uint8_t>(byte);
    }
    const auto use_client_id = [&](SessionId writer_id) {
      const auto transaction_id = manager_.versions.get_transaction_ids().find_id(writer_id);
      if (transaction_id) number = to_integer(*transaction_id);
      return true;
    };
    if (const WriteSet* first_write = manager_.versions.get_table().find_write_set(WriteId{number}))
      use_client_id(first_write->session_id);
    request.mode = LockMode::kShare;  // Conflicts only with the writer's own lock.
    manager_.locks.get_state().find_conflicting_holders({}, request, use_client_id);
    return Value::from_integer(static_cast<std::int64_t>(number));
  }

  static std::vector<NamedKeyColumn> list_key_columns(const TableDefinition& table,
                                                      const IndexDefinition& index,
                                                      const DeparseContext& context) {
    std::vector<NamedKeyColumn> columns;
    columns.reserve(index.keys.size());
    for (const IndexKey& key : index.keys) {
      if (!key.is_ordered()) continue;
      columns.push_back({key.column_number == 0
                             ? format_index_expression(key.expression, table, context)
                             : table.get_column(key.column_number).name,
                         key.type_id, get_key_order(key)});
    }
    return columns;
  }

  const FormatSettings& settings_;
  const TransactionManager& manager_;
  absl::flat_hash_map<TreeId, Tree> trees_;
};

struct WaitEvent {
  Value type;
  Value name;
};

WaitEvent get_wait_event(const SessionActivity& activity, const LockState& locks) {
  const auto make_event = [](std::string_view type, std::string_view name) {
    return WaitEvent{Value::from_string(type), Value::from_string(name)};
  };
  if (const Waiter* waiter = locks.find_waiter(activity.session_id)) {
    return make_event("Lock", get_lock_type(waiter->request));
  }
  switch (activity.wait) {
    case ActivityWait::kClientRead:
      return make_event("Client", "ClientRead");
    case ActivityWait::kClientWrite:
      return make_event("Client", "ClientWrite");
    case ActivityWait::kCommit:
      return make_event("IPC", "SyncRep");
    case ActivityWait::kNone:
      break;
  }
  return {};
}

void generate_pg_lock_waits(VirtualScan& scan) {
  const LockDescriber describer(scan);
  DataAccess& access = scan.context.access;
  const bool shows_blockers = scan.is_column_used("blocking_pids");
  scan.context.session.visit_sessions([&](const SessionActivity& activity) {
    const SessionLocks* locks =
        access.get_locks().get_lock_state().find_session(activity.session_id);
    if (locks == nullptr || !locks->waiter) return;
    const Waiter& waiter = *locks->waiter;
    const auto request = decode_value<LockRequest>(get_awaited_request(*locks));
    const LockColumns columns = describer.describe_lock(request);
    std::vector<Value> blocker_ids;
    if (shows_blockers) {
      for (const SessionId id : access.get_locks().find_blockers(activity.session_id)) {
        blocker_ids.push_back(Value::from_integer(is_prepared_holder(id) ? 0 : to_integer(id)));
      }
    }
    scan.emit_row({{"pid", activity.session_id},
                   {"blocking_pids", Value::from_array(std::move(blocker_ids))},
                   {"locktype", get_lock_type(request)},
                   {"relation", columns.relation},
                   {"key", columns.key},
                   {"mode", kModeNames[to_integer(request.mode)]},
                   {"waitstart", make_wait_start(waiter, scan.context.loop)}});
  });
}

void generate_pg_locks(VirtualScan& scan) {
  scan.context.access.assert_write_thread();
  const VersionStore& versions = scan.context.access.get_manager().versions;
  const LockDescriber describer(scan);
  const LockState& locks = scan.context.access.get_locks().get_lock_state();
  const auto emit_lock = [&](SessionId session_id, const LockRequest& request,
                             const Waiter* waiter) {
    if (request.space == kIndexBuildLockSpace) return;
    const LockColumns columns = describer.describe_lock(request);
    Value process_id;
    Value virtual_transaction;
    if (is_prepared_holder(session_id)) {
      virtual_transaction = Value::from_string(
          fmt::format("-1/{}", to_integer(*versions.get_transaction_ids().find_id(session_id))));
    } else {
      process_id = Value::from_integer(to_integer(session_id));
    }
    scan.emit_row(
        {{"locktype", get_lock_type(request)},
         {"database",
          columns.transaction_id.is_null() ? Value::from_integer(kDatabaseOid) : Value()},
         {"relation", columns.relation},
         {"transactionid", columns.transaction_id},
         {"classid", columns.class_id},
         {"objid", columns.object_id},
         {"objsubid", columns.object_sub_id},
         {"virtualtransaction", virtual_transaction},
         {"pid", process_id},
         {"mode", kModeNames[to_integer(request.mode)]},
         {"granted", waiter == nullptr},
         {"waitstart", waiter == nullptr ? Value() : make_wait_start(*waiter, scan.context.loop)},
         {"key", columns.key}});
  };
  const auto emit_locks = [&](SessionId session_id) {
    if (const Transaction* transaction = versions.get_table().find_transaction(session_id)) {
      const std::string key = make_transaction_lock_key(transaction->id);
      const LockRequest request = make_transaction_lock(key, LockMode::kExclusive);
      if (!locks.find_conflicting_holders({}, request, [](SessionId) { return true; }))
        emit_lock(session_id, request, nullptr);
    }
    locks.produce_image(session_id, [&](const LockRecord& record) {
      if (const auto* grant = std::get_if<GrantRecord>(&record.change)) {
        emit_lock(record.session_id, grant->request, nullptr);
      } else if (std::holds_alternative<EnqueueRecord>(record.change)) {
        const Waiter* waiter = locks.find_waiter(record.session_id);
        emit_lock(record.session_id, waiter->request, waiter);
      }
    });
  };
  scan.context.session.visit_sessions(
      [&](const SessionActivity& activity) { emit_locks(activity.session_id); });
  versions.get_prepared_transactions().visit_prepared([&](const PreparedTransaction& transaction) {
    emit_locks(transaction.holder_id);
    scan.context.access.check_interrupts();
  });
}

void generate_pg_prepared_xacts(VirtualScan& scan) {
  std::map<RoleId, Value> role_names;  // A dropped role has the name NULL.
  for (const RoleDefinition& role : scan.context.authorizer.list_roles(scan.catalog)) {
    role_names[role.id] = Value::from_string(role.name);
  }
  scan.context.access.assert_write_thread();
  const VersionStore& versions = scan.context.access.get_manager().versions;
  versions.get_prepared_transactions().visit_prepared([&](const PreparedTransaction& transaction) {
    const PreparedDescription& description = transaction.description;
    scan.emit_row({{"transaction", *versions.get_transaction_ids().find_id(transaction.holder_id)},
                   {"gid", description.global_id},
                   {"prepared", make_timestamp(description.prepare_time)},
                   {"owner", role_names[description.owner_id]},
                   {"database", scan.context.database_name}});
    scan.context.access.check_interrupts();
  });
}

void generate_pg_stat_activity(VirtualScan& scan) {
  constexpr std::array kStateNames = {"active", "idle", "idle in transaction",
                                      "idle in transaction (aborted)"};
  const ExecutionContext& context = scan.context;
  const bool shows_all_roles =
      is_administrator(context) ||
      std::ranges::count(context.authorizer.get_authorization(context)->role_ids, kMonitorRoleId) >
          0;
  context.session.visit_sessions([&](const SessionActivity& activity) {
    const bool is_visible = shows_all_roles || activity.role_id == context.role_id;
    const auto show_if_visible = [&](const Value& value) { return is_visible ? value : Value(); };
    const Value state_change = show_if_visible(make_timestamp(activity.state_change_time));
    const WaitEvent wait = get_wait_event(activity, context.access.get_locks().get_lock_state());
    scan.emit_row(
        {{"datid", kDatabaseOid},
         {"datname", context.database_name},
         {"pid", activity.session_id},
         {"usesysid", activity.role_id},
         {"usename", activity.user_name},
         {"application_name", activity.application_name},
         {"client_addr", show_if_visible(make_nullable_text(activity.client_host))},
         {"client_port", activity.client_port
                             ? show_if_visible(Value::from_integer(*activity.client_port))
                             : Value()},
         {"backend_start", show_if_visible(make_timestamp(activity.start_time))},
         {"xact_start", activity.transaction_start_time
                            ? show_if_visible(make_timestamp(*activity.transaction_start_time))
                            : Value()},
         {"query_start", state_change},
         {"state_change", state_change},
         {"wait_event_type", show_if_visible(wait.type)},
         {"wait_event", show_if_visible(wait.name)},
         {"state", show_if_visible(Value::from_string(kStateNames[to_integer(activity.state)]))},
         {"query",
          is_visible ? hide_passwords(activity.statement_text) : "<insufficient privilege>"},
         {"backend_type", "client backend"}});
  });
}

}  // namespace

VirtualTableSources get_activity_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {12007, "pg_lock_waits", generate_pg_lock_waits,
       "pid:int4 blocking_pids:_int4 locktype:text relation:regclass? key:text? mode:text "
       "waitstart:timestamptz"},
      {12006, "pg_locks", generate_pg_locks,
       "locktype:text database:oid? relation:oid? page:int4? tuple:int2? virtualxid:text? "
       "transactionid:int8? classid:oid? objid:oid? objsubid:int2? virtualtransaction:text? "
       "pid:int4? mode:text granted:bool fastpath:bool waitstart:timestamptz? key:text?"},
      {12010, "pg_prepared_xacts", generate_pg_prepared_xacts,
       "transaction:int8 gid:text prepared:timestamptz owner:name? database:name"},
      {12005, "pg_stat_activity", generate_pg_stat_activity,
       "datid:oid datname:name pid:int4 leader_pid:int4? usesysid:oid usename:name "
       "application_name:text client_addr:text? client_hostname:text? client_port:int4? "
       "backend_start:timestamptz? xact_start:timestamptz? query_start:timestamptz? "
       "state_change:timestamptz? wait_event_type:text? wait_event:text? state:text? query:text "
       "backend_type:text"},
  });
  return kSources;
}

}  // namespace holdfast::sql

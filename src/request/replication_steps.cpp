#include "request/replication_steps.h"

#include <fmt/core.h>

#include "logical/sender.h"
#include "protocol/data_row_builder.h"
#include "request/audit_log.h"
#include "request/reply_writer.h"
#include "request/shared_snapshots.h"
#include "request/statement_scope.h"
#include "request/string_staging.h"
#include "request/transaction_block.h"
#include "session/session_activity.h"
#include "sql/catalog/publications.h"
#include "sql/distribution/distribution_context.h"
#include "sql/replication_slots.h"
#include "sql/types/pg_lsn.h"
#include "storage/checksum.h"

namespace holdfast {
namespace {

using postgres::BackendType;
using postgres::FrontendType;

constexpr auto kPurpose = StatementScope::Purpose::kDescription;

struct ResultField {
  std::string_view name;
  std::optional<std::string> value;
  sql::TypeId type = sql::TypeId::kText;
};

void append_result(std::string& output, std::string_view command_tag,
                   std::initializer_list<ResultField> fields) {
  std::vector<sql::ResultColumn> columns;
  for (const ResultField& field : fields) columns.push_back({std::string(field.name), field.type});
  append_result_description(output, {.columns = std::move(columns)}, {});
  postgres::DataRowBuilder::Buffer buffer;
  postgres::DataRowBuilder row(output, buffer, fields.size());
  for (const ResultField& field : fields)
    field.value ? row.append_bytes(*field.value) : row.append_null();
  row.finish();
  postgres::append_command_complete(output, command_tag);
}

}  // namespace

bool ReplicationSteps::run_command(std::string_view text) {
  if (session_.replication->exported_sequence) {
    session_.replication.edit().exported_sequence.reset();
    session_.exported_snapshot_pin.reset();
  }
  const auto command = logical::parse_replication_command(text);
  if (!command) return false;
  TransactionBlock(environment_, session_).reject_if_failed();
  audit_replication_command(environment_.logger, environment_.scheduler,
                            session_.handle->get_interrupts(), session_, text,
                            std::holds_alternative<logical::StartReplication>(*command));
  sql::check_replication_privilege(StatementScope(environment_, session_, kPurpose).get_context());
  set_latest_text(session_, text);
  std::visit([this](const auto& alternative) { execute_command(alternative); }, *command);
  return true;
}

void ReplicationSteps::execute_command(const logical::IdentifySystem& /*command*/) {
  StatementTask task(*session_.handle);
  const HistoryId history_id = task.run_on_write_thread(
      [&]() HOLDFAST_ON_WRITE_THREAD { return SlotManager::get_instance(task).get_history_id(); });
  append_result(output_, "IDENTIFY_SYSTEM",
                {{"systemid", std::to_string(to_integer(history_id) >> 1)},
                 {"timeline", "1", sql::TypeId::kInt4},
                 {"xlogpos", sql::format_lsn(get_snapshot_position(task.get_published_sequence()))},
                 {"dbname", environment_.database_name}});
}

void ReplicationSteps::execute_command(const logical::CreateSlot& command) {
  using enum logical::CreateSlot::SnapshotAction;
  if (command.snapshot_action == kUse)
    check_snapshot_assignment(session_, "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use')");
  {
    StatementScope scope(environment_, session_, kPurpose);
    scope.get_context().access.get_reader().release_snapshot();
    sql::start_slot_creation(command.slot_name, command.plugin, command.is_temporary,
                             scope.get_context());
  }
  StatementTask task(*session_.handle);
  const Snapshot snapshot = session_.handle->get_link().pin_snapshot(task.get_published_sequence());
  const LogPosition position = task.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    return SlotManager::get_instance(task).finish_creation(task, command.slot_name,
                                                           snapshot.get_sequence());
  });

  std::optional<std::string> snapshot_name;
  if (command.snapshot_action == kUse) assign_snapshot(session_, snapshot);
  if (command.snapshot_action == kExport) {
    session_.replication.edit().exported_sequence = snapshot.get_sequence();
    session_.exported_snapshot_pin = snapshot;
    snapshot_name = make_snapshot_name(session_, snapshot.get_sequence());
  }
  append_result(output_, "CREATE_REPLICATION_SLOT",
                {{"slot_name", command.slot_name},
                 {"consistent_point", sql::format_lsn(position)},
                 {"snapshot_name", snapshot_name},
                 {"output_plugin", command.plugin}});
}

void ReplicationSteps::execute_command(const logical::DropSlot& command) {
  StatementScope scope(environment_, session_, kPurpose);
  scope.get_context().access.get_reader().release_snapshot();
  sql::drop_slot(command.slot_name, command.waits ? WaitPolicy::kWait : WaitPolicy::kNoWait,
                 scope.get_context());
  postgres::append_command_complete(output_, "DROP_REPLICATION_SLOT");
}

void ReplicationSteps::execute_command(const logical::StartReplication& command) {
  if (session_.transaction->block_state != BlockState::kIdle) {
    throw_sql_error(sqlstate::kActiveSqlTransaction,
                    "START_REPLICATION cannot run inside a transaction block");
  }
  StatementScope scope(environment_, session_, kPurpose);
  sql::CatalogReader catalog(scope.get_context());
  const sql::Publications publications = sql::read_publications(catalog);
  for (const std::string& name : command.options.publication_names) {
    if (std::ranges::count(publications, name, &sql::PublicationDefinition::name) > 0) continue;
    append_notice(
        session_, postgres::Severity::kWarning,
        {sqlstate::kUndefinedObject, fmt::format("publication \"{}\" does not exist", name)});
  }
  DataAccess& access = scope.get_context().access;
  const ReplicationSlot slot = access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    return SlotManager::get_instance(access).acquire_slot(session_.id, command.slot_name);
  });
  session_.replication.edit().sender = {
      command.slot_name, command.options, {std::max(command.position, slot.confirmed_position)}};
  postgres::append_message(output_, BackendType::kCopyBothResponse, std::string_view("\0\0\0", 3));
}

void ReplicationSteps::continue_stream(std::string_view& input) {
  std::optional<logical::StatusUpdate> update;
  while (!input.empty()) {
    const auto [type, body] = postgres::take_frontend_message(input);
    if (type == FrontendType::kCopyDone) {
      if (update) confirm_last_update(*update);
      end_stream();
      postgres::append_message(output_, BackendType::kCopyDone);
      postgres::append_command_complete(output_, "COPY", 0);
      return postgres::append_command_complete(output_, "START_REPLICATION");
    }
    if (type != FrontendType::kCopyData) {
      throw_sql_error(sqlstate::kProtocolViolation,
                      fmt::format("unexpected message type 0x{:02X} during replication",
                                  static_cast<std::uint8_t>(type)));
    }
    if (auto next_update = logical::decode_receiver_message(body)) {
      if (update) next_update->merge_earlier(*update);
      update = next_update;
    }
  }

  logical::SenderState state = *session_.replication->sender;
  if (!session_.sender) session_.sender = std::make_shared<logical::Sender>(state.options);
  StatementTask task(*session_.handle);
  logical::ChangeBatch batch = session_.sender->read_batch(state, update, task);
  StatementScope scope(environment_, session_, kPurpose);
  session_.sender->append_messages(output_, std::move(batch), state, scope.get_context());
  if (needs_fragments(output_.size()))
    stage_parts(environment_, session_, {session_.reply.get_accepted_bytes(), output_}, nullptr);
  if (state.position != session_.replication->sender->position)
    session_.replication.edit().sender = std::move(state);
}

void ReplicationSteps::confirm_last_update(const logical::StatusUpdate& update) {
  const std::string slot_name = session_.replication->sender->slot_name;
  StatementTask task(*session_.handle);
  task.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    SlotManager::get_instance(task).advance_slot(slot_name, update.flushed_position, Lsn{});
  });
}

void ReplicationSteps::end_stream() {
  session_.replication.edit().sender.reset();
  session_.sender.reset();
  session_.handle->post_effect([](TransactionManager& manager, SessionId session_id) {
    manager.slots->release_slots(session_id);
  });
}

sql::ReplicationRole StatementScope::get_replication_role() const {
  using enum sql::ReplicationRole;
  if (!get_present_settings().get_parsed_values().is_replica) return kOrigin;
  return session_.identity->is_subscription_worker ? kSubscription : kReplica;
}

std::uint64_t StatementScope::get_step_hash() const {
  const RequestProgress& progress = *session_.progress;
  const std::uint64_t hash = storage::compute_checksum(encode_value(std::array<std::uint64_t, 5>{
      to_integer(session_.id), session_.identity->secret_key,
      to_integer(session_.reply.get_sequence_number()), progress.message_offset,
      progress.query ? progress.query->statement_index : 0}));
  return add_call_index(hash, slot_call_count_++);
}

LogPosition StatementScope::advance_slot(const std::string& name, LogPosition position) {
  return access_.run_on_write_thread(
      [&]() HOLDFAST_ON_WRITE_THREAD { return logical::skip_changes(access_, name, position); });
}

std::string StatementScope::export_snapshot() const {
  if (session_.distribution) sql::throw_not_distributable("pg_export_snapshot()");
  if (context_.concurrency_mode != sql::ConcurrencyMode::kTransactionSnapshot) {
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "pg_export_snapshot() needs a transaction that is REPEATABLE READ, or "
                    "SERIALIZABLE and READ ONLY");
  }
  return make_snapshot_name(session_, access_.get_reader().get_snapshot_sequence());
}

}  // namespace holdfast

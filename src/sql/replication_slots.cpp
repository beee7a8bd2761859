#include "sql/replication_slots.h"

#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/publications.h"
#include "sql/distribution/distribution_context.h"
#include "sql/functions/function_builder.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"
#include "txn/slot_manager.h"

namespace holdfast::sql {
namespace {

std::unique_ptr<RowGenerator> make_position_row(const Value& name, LogPosition position) {
  return make_row_generator([name, position, is_finished = false](std::span<Value> row) mutable {
    if (std::exchange(is_finished, true)) return false;
    row[0] = name;
    row[1] = make_lsn_value(position);
    return true;
  });
}

std::unique_ptr<RowGenerator> create_logical_slot(Arguments arguments, const CallContext& call) {
  ExecutionContext& context = *call.execution;
  check_replication_privilege(context);
  if (arguments.size() > 3 && arguments[3].get_bool()) throw_unsupported("a two-phase slot");
  const std::string name(arguments[0].get_string());
  start_slot_creation(name, arguments[1].get_string(),
                      arguments.size() > 2 && arguments[2].get_bool(), context);
  DataAccess& access = context.access;
  return make_position_row(arguments[0], access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    return SlotManager::get_instance(access).finish_creation(access, name,
                                                             access.get_published_sequence());
  }));
}

std::unique_ptr<RowGenerator> advance_slot(Arguments arguments, const CallContext& call) {
  check_replication_privilege(*call.execution);
  return make_position_row(
      arguments[0], call.execution->session.advance_slot(std::string(arguments[0].get_string()),
                                                         get_lsn(arguments[1])));
}

Value drop_named_slot(std::string_view name, const CallContext& call) {
  check_replication_privilege(*call.execution);
  drop_slot(std::string(name), WaitPolicy::kNoWait, *call.execution);
  return Value::from_string("");
}

}  // namespace

void check_replication_privilege(const ExecutionContext& context) {
  if (context.distribution != nullptr) throw_not_distributable("a replication slot");
  if (is_administrator(context)) return;
  const auto role = CatalogReader(context.access, ReadMode::kLatest).find_role(context.user_name);
  if (role && role->id == context.role_id && role->can_replicate) return;
  throw SqlException({.sqlstate = sqlstate::kInsufficientPrivilege,
                      .message = "permission denied to use replication slots",
                      .detail = "Only a role with REPLICATION or SUPERUSER may do that."});
}

void start_slot_creation(const std::string& name, std::string_view plugin, bool is_temporary,
                         ExecutionContext& context) {
  if (plugin != kOutputPluginName) {
    throw SqlException({.sqlstate = sqlstate::kFeatureNotSupported,
                        .message = fmt::format("output plugin \"{}\" is not supported", plugin),
                        .hint = fmt::format("Use {}.", kOutputPluginName)});
  }
  DataAccess& access = context.access;
  access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    const auto list_table_ids = [&] {
      CatalogReader catalog(access, ReadMode::kLatest);
      return list_published_table_ids(read_publications(catalog), catalog);
    };
    SlotManager::get_instance(access).start_creation(
        access, name,
        {is_temporary, context.session.get_step_hash(), access.get_locks().get_lock_timeout(),
         make_catalog_key(CatalogKeyKind::kPublications), list_table_ids});
  });
}

void drop_slot(const std::string& name, WaitPolicy policy, ExecutionContext& context) {
  DataAccess& access = context.access;
  access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    SlotManager::get_instance(access).drop_slot(access, name, context.session.get_step_hash(),
                                                policy);
  });
}

FunctionTable make_slot_functions() {
  using enum TypeId;
  FunctionBuilder builder;
  const auto add_generator = [&](std::string_view name, std::vector<TypeId> parameter_types,
                                 RowGeneratorFactory factory, std::string_view position_column) {
    Function& function = builder.add_generator(name, std::move(parameter_types), kRecord, factory);
    function.volatility = Volatility::kVolatile;
    function.output_columns = {{"slot_name", kName}, {position_column, kPgLsn}};
  };
  for (std::vector types = {kName, kName}; types.size() <= 4; types.push_back(kBool))
    add_generator("pg_create_logical_replication_slot", types, create_logical_slot, "lsn");
  add_generator("pg_replication_slot_advance", {kName, kPgLsn}, advance_slot, "end_lsn");
  builder.add_function("pg_drop_replication_slot", {kName}, kVoid, call_adapted<drop_named_slot>,
                       Volatility::kVolatile);
  return builder.take_table();
}

}  // namespace holdfast::sql

// Functions of the session, the clock, the random source and the server.

#include <cmath>

#include "sql/catalog/extensions.h"
#include "sql/catalog/user_types.h"
#include "sql/distribution/branch_gate.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/setting_reads.h"
#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/key_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/type_oid.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using enum Volatility;

constexpr std::int64_t kUtf8EncodingId = 6;
constexpr double kMaxSleepSeconds = 1e9;

Value make_void() { return Value::from_string(""); }

// Returns the start of the transaction in the call's result type.
std::int64_t get_transaction_time(const CallContext& context) {
  return convert_datetime(convert_wall_time_to_timestamp(context.execution->transaction_time),
                          kTimestampTz, context.result_type,
                          get_zone_of_type(kTimestampTz, context));
}

Value sleep_seconds(double seconds, const CallContext& context) {
  if (seconds > 0) {
    context.execution->access.sleep_for(
        Duration(std::llrint(std::min(seconds, kMaxSleepSeconds) * kMicrosecondsPerSecond)));
  }
  return make_void();
}

void add_clock_functions(FunctionBuilder& builder) {
  const auto add_transaction_time = [&](std::string_view name, TypeId type) {
    builder.add_function(name, {}, type, call_adapted<get_transaction_time>, kStable);
  };
  add_transaction_time("now", kTimestampTz);
  add_transaction_time("transaction_timestamp", kTimestampTz);
  add_transaction_time("localtimestamp", kTimestamp);
  add_transaction_time("localtime", kTime);
  add_transaction_time("current_date", kDate);
  const auto get_statement_time = [](const CallContext& context) {
    return convert_wall_time_to_timestamp(context.execution->statement_time);
  };
  builder.add_function("statement_timestamp", {}, kTimestampTz, get_statement_time, kStable);
  const auto get_clock_time = [](const CallContext& context) {
    return convert_wall_time_to_timestamp(context.execution->loop.get_wall_time());
  };
  builder.add_function("clock_timestamp", {}, kTimestampTz, get_clock_time, kVolatile);
  builder.add_function("pg_sleep", {kFloat8}, kVoid, call_adapted<sleep_seconds>, kVolatile);
  const auto sleep_interval = [](Interval interval, const CallContext& context) {
    return sleep_seconds(static_cast<double>(get_interval_span(interval)) / kMicrosecondsPerSecond,
                         context);
  };
  builder.add_function("pg_sleep_for", {kInterval}, kVoid, sleep_interval, kVolatile);
}

double generate_fraction(const CallContext& context) {
  return static_cast<double>(context.execution->random.generate_value<std::uint64_t>() >> 12) *
         0x1p-52;
}

Value get_setting(Arguments arguments, const CallContext& context) {
  const std::string_view name = arguments[0].get_string();
  record_setting_read(name, *context.execution);
  if (const auto value = context.execution->session.get_setting(name))
    return Value::from_string(*value);
  if (arguments.size() > 1 && arguments[1].is_true()) return {};
  throw_formatted_error(sqlstate::kUndefinedObject, "unrecognized configuration parameter {}",
                        quote_input(name));
}

Value set_setting(Arguments arguments, const CallContext& context) {
  if (arguments[0].is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed, "SET requires parameter name");
  std::optional<std::string> value;
  if (!arguments[1].is_null()) value = arguments[1].get_string();
  context.execution->set_setting(arguments[0].get_string(), std::move(value),
                                 arguments[2].is_true());
  if (DistributionContext* distribution = context.execution->distribution)
    distribution->recheck_shard_keys(*context.execution);
  record_setting_assignment(arguments[0].get_string(), *context.execution);
  return get_setting(arguments.first(1), context);
}

// One int8 and two int4 arguments never yield the same key, because the encoding is prefix-free.
std::string encode_advisory_key(Arguments arguments) {
  std::string key;
  for (const Value& argument : arguments) append_key_value(key, kInt8, argument);
  return key;
}

// Returns the context of a call that uses advisory locks, which one pair keeps for its database.
ExecutionContext& enter_advisory_call(const CallContext& context) {
  if (DistributionContext* distribution = context.execution->distribution)
    distribution->require_pair(kFirstPair);
  return *context.execution;
}

template <LockScope kScope, LockMode kMode, WaitPolicy kPolicy>
Value acquire_advisory_lock(Arguments arguments, const CallContext& context) {
  const std::string key = encode_advisory_key(arguments);
  ExecutionContext& execution = enter_advisory_call(context);
  if (kPolicy == WaitPolicy::kNoWait) {
    const auto holds_lock = [&](const LockState& locks, SessionId holder_id) {
      return holds_key(locks, holder_id, kAdvisoryLockSpace, key);
    };
    wait_for_overdue_branches(LockConflictAction::kFail, holds_lock, execution);
  }
  const bool is_acquired =
      kScope == LockScope::kSession
          ? execution.session.acquire_advisory_lock(key, kMode, kPolicy)
          : execution.access.get_locks().lock_key(kAdvisoryLockSpace, key, kMode, kPolicy);
  return kPolicy == WaitPolicy::kWait ? make_void() : Value::from_bool(is_acquired);
}

template <LockMode kMode>
Value release_advisory_lock(Arguments arguments, const CallContext& context) {
  SessionServices& session = enter_advisory_call(context).session;
  const bool is_released = session.release_advisory_lock(encode_advisory_key(arguments), kMode);
  if (!is_released) {
    session.send_notice(
        "WARNING",
        {.sqlstate = sqlstate::kWarning,
         .message = fmt::format("you don't own a lock of type {}",
                                kMode == LockMode::kShare ? "ShareLock" : "ExclusiveLock")});
  }
  return Value::from_bool(is_released);
}

void add_advisory_lock_functions(FunctionBuilder& builder) {
  using enum LockScope;
  using enum WaitPolicy;
  constexpr LockMode kExclusive = LockMode::kExclusive;
  constexpr LockMode kShare = LockMode::kShare;
  const auto add_overloads = [&](std::string_view name, TypeId result_type,
                                 ScalarFunction evaluate) {
    builder.add_function(name, {kInt8}, result_type, evaluate, kVolatile);
    builder.add_function(name, {kInt4, kInt4}, result_type, evaluate, kVolatile);
  };
  add_overloads("pg_advisory_lock", kVoid, acquire_advisory_lock<kSession, kExclusive, kWait>);
  add_overloads("pg_advisory_lock_shared", kVoid, acquire_advisory_lock<kSession, kShare, kWait>);
  add_overloads("pg_try_advisory_lock", kBool,
                acquire_advisory_lock<kSession, kExclusive, kNoWait>);
  add_overloads("pg_try_advisory_lock_shared", kBool,
                acquire_advisory_lock<kSession, kShare, kNoWait>);
  add_overloads("pg_advisory_xact_lock", kVoid,
                acquire_advisory_lock<kTransaction, kExclusive, kWait>);
  add_overloads("pg_advisory_xact_lock_shared", kVoid,
                acquire_advisory_lock<kTransaction, kShare, kWait>);
  add_overloads("pg_try_advisory_xact_lock", kBool,
                acquire_advisory_lock<kTransaction, kExclusive, kNoWait>);
  add_overloads("pg_try_advisory_xact_lock_shared", kBool,
                acquire_advisory_lock<kTransaction, kShare, kNoWait>);
  add_overloads("pg_advisory_unlock", kBool, release_advisory_lock<kExclusive>);
  add_overloads("pg_advisory_unlock_shared", kBool, release_advisory_lock<kShare>);
  const auto release_all = [](const CallContext& context) {
    enter_advisory_call(context).session.release_all_advisory_locks();
    return make_void();
  };
  builder.add_function("pg_advisory_unlock_all", {}, kVoid, release_all, kVolatile);
}

Value list_blocking_processes(std::int64_t process_id, const CallContext& context) {
  std::vector<Value> process_ids;
  for (const SessionId id :
       context.execution->access.get_locks().find_blockers(static_cast<SessionId>(process_id))) {
    process_ids.push_back(
        Value::from_integer(is_prepared_holder(id) ? 0 : static_cast<std::int32_t>(id)));
  }
  return Value::from_array(std::move(process_ids));
}

template <SessionSignal kSignal>
bool signal_process(std::int64_t process_id, const CallContext& context) {
  SessionServices& session = context.execution->session;
  if (!session.signal_session(*context.execution, static_cast<SessionId>(process_id), kSignal)) {
    session.send_notice("WARNING", {.sqlstate = sqlstate::kWarning,
                                    .message = fmt::format(
                                        "PID {} is not a PostgreSQL backend process", process_id)});
    return false;
  }
  // The session may have signalled itself.
  context.execution->access.check_interrupts();
  return true;
}

void add_process_functions(FunctionBuilder& builder) {
  builder.add_function("pg_blocking_pids", {kInt4}, kInt4Array,
                       call_adapted<list_blocking_processes>, kVolatile);
  builder.add_function("pg_cancel_backend", {kInt4}, kBool,
                       call_adapted<signal_process<SessionSignal::kCancel>>, kVolatile);
  builder.add_function("pg_terminate_backend", {kInt4}, kBool,
                       call_adapted<signal_process<SessionSignal::kTerminate>>, kVolatile);
}

Value format_type(const Value& oid, const Value& modifier, const CallContext& context) {
  if (oid.is_null()) return {};
  const auto type = get_type_by_oid(oid.get_integer());
  if (is_user_type(type)) {
    return Value::from_string(find_user_type_name(type, context).value_or("???"));
  }
  if (!get_owning_extension(type).empty()) {
    CatalogReader catalog(*context.execution);
    return Value::from_string(replace_type_references(format_type_name(type), catalog));
  }
  if (modifier.is_null()) return Value::from_string(format_type_name(type));
  // "character" without a length would mean character(1).
  if (type == kBpchar && modifier.get_integer() < 0) return Value::from_string("bpchar");
  if (type == kBpcharArray && modifier.get_integer() < 0) return Value::from_string("bpchar[]");
  // Likewise bit(1).
  if (type == kBit && modifier.get_integer() < 0) return Value::from_string("\"bit\"");
  if (type == kBitArray && modifier.get_integer() < 0) return Value::from_string("\"bit\"[]");
  return Value::from_string(
      format_type_name(type, static_cast<TypeModifier>(modifier.get_integer())));
}

void add_information_functions(FunctionBuilder& builder) {
  const auto get_version = [](const CallContext& context) {
    return fmt::format("PostgreSQL {} on x86_64-pc-linux-gnu, 64-bit",
                       context.execution->session.get_setting("server_version").value_or("15.0"));
  };
  builder.add_function("version", {}, kText, get_version, kStable);
  const auto get_user = [](const CallContext& context) { return context.execution->user_name; };
  builder.add_function("current_user", {}, kName, get_user, kStable);
  const auto get_session_user = [](const CallContext& context) {
    return context.execution->session_user_name;
  };
  builder.add_function("session_user", {}, kName, get_session_user, kStable);
  const auto get_database = [](const CallContext& context) {
    return context.execution->database_name;
  };
  builder.add_function("current_database", {}, kName, get_database, kStable);

  const auto get_process_id = [](const CallContext& context) {
    return static_cast<std::int32_t>(context.execution->access.get_session_id());
  };
  builder.add_function("pg_backend_pid", {}, kInt4, get_process_id, kStable);
  // Only a primary executes statements.
  builder.add_function("pg_is_in_recovery", {}, kBool, [] { return false; }, kVolatile);
  for (const char* name : {"pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn"})
    builder.add_function(name, {}, kPgLsn, [] { return Value(); }, kVolatile);
  builder.add_function("pg_client_encoding", {}, kName, [] { return "UTF8"; }, kStable);
  builder.add_function("pg_encoding_to_char", {kInt4}, kName, [](std::int64_t encoding) {
    return encoding == kUtf8EncodingId ? "UTF8" : "";
  });
  builder.add_function("format_type", {kOid, kInt4}, kText, call_adapted<format_type>, kStable)
      .is_strict = false;
  for (const TypeId type : {kAny, kUnknown}) {
    const auto get_type = [](const CallContext& context) {
      return std::int64_t{get_type_oid(context.argument_types[0])};
    };
    builder.add_function("pg_typeof", {type}, kRegtype, get_type, kStable).is_strict = false;
  }
}

}  // namespace

void add_session_functions(FunctionBuilder& builder) {
  add_clock_functions(builder);
  add_advisory_lock_functions(builder);
  add_process_functions(builder);
  add_information_functions(builder);
  builder.add_function("random", {}, kFloat8, call_adapted<generate_fraction>, kVolatile);
  builder.add_function("current_setting", {kText}, kText, get_setting, kStable);
  builder.add_function("current_setting", {kText, kBool}, kText, get_setting, kStable);
  builder.add_function("set_config", {kText, kText, kBool}, kText, set_setting, kVolatile)
      .is_strict = false;
}

}  // namespace holdfast::sql

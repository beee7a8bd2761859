// Transaction ids and their outcomes.

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

// PostgreSQL reports its ids 1 and 2, for bootstrap and frozen rows, as committed.
constexpr std::int64_t kFrozenId = 2;

std::int64_t assign_current_id(const CallContext& context) {
  DataAccess& access = context.execution->access;
  const TransactionId transaction_id = access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    return access.get_manager().versions.assign_transaction_id(access.get_session_id());
  });
  const Duration delay = TransactionIdTable::compute_disclosure_delay(
      transaction_id, access.get_scheduler().get_loop().get_wall_time());
  if (delay > Duration::zero()) access.sleep_for(delay);
  return static_cast<std::int64_t>(transaction_id);
}

Value find_current_id(const CallContext& context) {
  DataAccess& access = context.execution->access;
  const std::optional<TransactionId> transaction_id =
      access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
        return access.get_manager().versions.get_transaction_ids().find_id(access.get_session_id());
      });
  return transaction_id ? Value::from_integer(static_cast<std::int64_t>(*transaction_id)) : Value();
}

Value get_transaction_status(std::int64_t number, const CallContext& context) {
  if (number > 0 && number <= kFrozenId) return Value::from_string("committed");
  const auto transaction_id = static_cast<TransactionId>(number);
  DataAccess& access = context.execution->access;
  const TransactionStatus status = access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    const VersionStore& versions = access.get_manager().versions;
    const TransactionIdTable& table = versions.get_transaction_ids();
    // The primary of an abandoned history may have had a later clock, and so any higher id.
    if (transaction_id >= table.get_next_id() && !versions.get_counter(kAbandonedHistoryCounter)) {
      throw_formatted_error(sqlstate::kInvalidParameterValue, "transaction ID {} is in the future",
                            to_integer(transaction_id));
    }
    return table.get_status(transaction_id);
  });
  switch (status) {
    case TransactionStatus::kCommitted:
      return Value::from_string("committed");
    case TransactionStatus::kAborted:
      return Value::from_string("aborted");
    case TransactionStatus::kInProgress:
      return Value::from_string("in progress");
    case TransactionStatus::kUnknown:
      break;
  }
  return {};
}

}  // namespace

// PostgreSQL declares the first four stable. Here only a volatile function may have an effect.
void add_transaction_functions(FunctionBuilder& builder) {
  using enum TypeId;
  constexpr Volatility kVolatile = Volatility::kVolatile;
  builder.add_function("pg_current_xact_id", {}, kXid8, call_adapted<assign_current_id>, kVolatile);
  builder.add_function("txid_current", {}, kInt8, call_adapted<assign_current_id>, kVolatile);
  builder.add_function("pg_current_xact_id_if_assigned", {}, kXid8, call_adapted<find_current_id>,
                       kVolatile);
  builder.add_function("txid_current_if_assigned", {}, kInt8, call_adapted<find_current_id>,
                       kVolatile);
  builder.add_function("pg_xact_status", {kXid8}, kText, call_adapted<get_transaction_status>,
                       kVolatile);
  builder.add_function("txid_status", {kInt8}, kText, call_adapted<get_transaction_status>,
                       kVolatile);
}

}  // namespace holdfast::sql

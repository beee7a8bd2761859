#include "sql/executor/live_reads.h"

#include <algorithm>
#include <array>

#include "sql/functions/routine_calls.h"
#include "txn/transaction_handle.h"

namespace holdfast::sql {
namespace {

// A sequence value is live unless it is replayed, which RowWriter::advance_counter() detects.
constexpr auto kIndependentNamePrefixes = std::to_array<std::string_view>(
    {"array_sample", "array_shuffle", "currval", "gen_random_", "lastval", "next_identity",
     "nextval", "pg_advisory_", "pg_notify", "pg_sleep", "pg_try_advisory_", "random", "set_config",
     "setval", "uuidv4"});

}  // namespace

void record_live_read(const ExecutionContext& context) {
  if (TransactionHandle* handle = context.access.find_session_handle())
    handle->get_snapshot_log().end_replay();
}

void record_volatile_call(const Function& function, const ExecutionContext& context) {
  if (!context.session.is_step_repeated() || is_routine_caller(function)) return;
  const auto is_prefix = [&](std::string_view prefix) { return function.name.starts_with(prefix); };
  if (std::ranges::none_of(kIndependentNamePrefixes, is_prefix)) record_live_read(context);
}

}  // namespace holdfast::sql

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/event_loop.h"
#include "common/ids.h"
#include "sql/privilege.h"

namespace holdfast::sql {

enum class ActivityState : std::uint8_t { kActive, kIdle, kInTransaction, kInFailedTransaction };

// What a session waits for, apart from locks.
enum class ActivityWait : std::uint8_t { kNone, kClientRead, kClientWrite, kCommit };

// What pg_stat_activity shows of one session.
struct SessionActivity {
  SessionId session_id;
  RoleId role_id;
  std::string user_name;
  std::string application_name;
  std::string client_host;
  std::optional<std::int32_t> client_port;
  ActivityState state;
  ActivityWait wait;
  WallTime start_time;
  std::optional<WallTime> transaction_start_time;
  // The arrival of the request in progress, or else the end of the last one.
  WallTime state_change_time;
  // The running statement, or else the latest one. It may contain a password.
  std::string statement_text;
};

}  // namespace holdfast::sql

#pragma once

#include <optional>
#include <string_view>
#include <variant>

#include "logical/sender_state.h"

// The commands of a connection with replication=database, apart from SQL.
namespace holdfast::logical {

struct IdentifySystem {};

struct CreateSlot {
  enum class SnapshotAction : std::uint8_t { kExport, kUse, kNothing };

  std::string slot_name;
  bool is_temporary = false;
  std::string plugin;
  SnapshotAction snapshot_action = SnapshotAction::kExport;
};

struct DropSlot {
  std::string slot_name;
  bool waits = false;
};

struct StartReplication {
  std::string slot_name;
  LogPosition position{};
  OutputOptions options;
};

using ReplicationCommand = std::variant<IdentifySystem, CreateSlot, DropSlot, StartReplication>;

// Returns nothing if `text` is SQL. Throws 42601, 22023, or 0A000 as for physical replication.
std::optional<ReplicationCommand> parse_replication_command(std::string_view text);

}  // namespace holdfast::logical

#include "sql/executor/locked_rows.h"

#include "common/encoding.h"

namespace holdfast::sql {
namespace {

struct LockedRow {
  TreeId tree_id{};
  std::string_view key;
  WriteId write_id_limit{};
};

}  // namespace

void append_locked_row(std::string& locked_rows, TreeId tree_id, std::string_view key,
                       const DataAccess& access) {
  append_encoded(locked_rows, LockedRow{tree_id, key, access.get_write_id_limit()});
}

bool has_written_locked_row(std::string_view locked_rows, DataAccess& access) {
  for (Decoder decoder(locked_rows); !decoder.is_at_end();) {
    const auto row = decoder.read_value<LockedRow>();
    if (access.has_written_key(row.tree_id, row.key, row.write_id_limit)) return true;
  }
  return false;
}

}  // namespace holdfast::sql

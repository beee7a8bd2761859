#include "sql/executor/locked_rows.h"

#include "common/encoding.h"

namespace holdfast::sql {
namespace {

struct LockedRow {
  TreeId tree_id{};
  std::string_view key;
  WriteId write_id_limit{};
  bool forbids_omission = false;  // If set, the entry is only a marker.
  bool starts_inputs = false;     // Likewise.
};

}  // namespace

void append_locked_row(std::string& locked_rows, TreeId tree_id, std::string_view key,
                       const DataAccess& access) {
  append_encoded(locked_rows, LockedRow{tree_id, key, access.get_write_id_limit()});
}

void forbid_row_omission(std::string& locked_rows) {
  append_encoded(locked_rows, LockedRow{.forbids_omission = true});
}

void append_locked_inputs(std::string& locked_rows, std::string_view input_rows) {
  append_encoded(locked_rows, LockedRow{.starts_inputs = true});
  locked_rows += input_rows;
}

bool has_written_locked_row(std::string_view locked_rows, DataAccess& access) {
  bool has_written = false;
  bool forbids_omission = false;
  bool is_input = false;
  for (Decoder decoder(locked_rows); !decoder.is_at_end();) {
    const auto row = decoder.read_value<LockedRow>();
    if (row.forbids_omission) {
      forbids_omission = true;
    } else if (row.starts_inputs) {
      is_input = true;
    } else if (!has_written) {
      has_written = access.has_written_key(row.tree_id, row.key, row.write_id_limit);
      forbids_omission |= has_written && is_input;
    }
  }
  if (has_written && forbids_omission) {
    throw SqlException(
        {.sqlstate = sqlstate::kFeatureNotSupported,
         .message = "cannot omit a row that the transaction wrote after the cursor locked it",
         .detail =
             "Other rows of the stored result depend on it through LIMIT, a join or a subquery.",
         .hint = "Fetch the row before writing it."});
  }
  return has_written;
}

}  // namespace holdfast::sql

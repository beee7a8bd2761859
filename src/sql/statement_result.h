#pragma once

// What describing and running a statement produce.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "distributed/shard_map.h"
#include "sql/execution_context.h"
#include "sql/open_query.h"
#include "sql/types/collation.h"
#include "sql/types/value.h"

namespace holdfast::sql {

struct ResultColumn {
  std::string name;
  TypeId type_id;
  std::int32_t type_modifier = -1;
  std::uint32_t table_oid = 0;
  std::int16_t column_number = 0;
  Collation collation = Collation::kDefault;

  bool operator==(const ResultColumn&) const = default;
};

struct CopyFormat {
  bool is_binary = false;
  std::uint16_t column_count = 0;
};

struct StatementDescription {
  std::vector<TypeId> parameter_types;  // A domain has its own OID.
  // Absent if the statement returns no rows, and for COPY.
  std::optional<std::vector<ResultColumn>> columns;
  // Present for COPY. COPY TO produces the rows that copy/copy_to.h describes.
  std::optional<CopyFormat> copy_format;
  // For a SELECT without nested DML: its relations, and the trees that it scans.
  std::vector<TreeId> read_object_ids;
};

struct StatementAnalysis {
  std::shared_ptr<const StatementDescription> description;
  // Present if the value of a literal depends on a setting or the clock. It identifies the catalog
  // entries and the search path that gave the literals their types.
  std::optional<std::uint64_t> literal_dependency_hash;
  std::optional<KeyParameter> key_parameter;
};

struct OpenedSelect {
  std::shared_ptr<const StatementDescription> description;
  OpenQuery query;
};

class RowSink {
 public:
  virtual ~RowSink() = default;

  // Called once, before any row, with the description of the plan that runs.
  virtual void start_result(const std::shared_ptr<const StatementDescription>& description) = 0;
  // `row` is valid during the call. Returns false to ask for a pause. A query that writes no rows
  // then stops if it has a PauseOptions::storage, and any other statement continues to its end.
  virtual bool write_row(std::span<const Value> row) = 0;
};

class DiscardingSink final : public RowSink {
 public:
  void start_result(const std::shared_ptr<const StatementDescription>& /*description*/) override {}
  bool write_row(std::span<const Value> /*row*/) override { return true; }
};

struct ExecutionResult {
  // Such as "SELECT", "INSERT 0" or "CREATE TABLE". Refers to static storage.
  std::string_view command_tag;
  // Rows returned or affected by this call; present if the tag is followed by a count.
  std::optional<std::uint64_t> row_count;
  std::optional<QueryState> state;  // Present if the query has paused.
  // With `state`, unless the query was open already, and after a repeatable sole query of many
  // rows.
  OpenQuery query;
  bool is_repeatable = false;  // SqlProcessor::repeat_query() can produce these rows again.
};

}  // namespace holdfast::sql

#pragma once

#include "common/sql_error.h"
#include "sql/catalog/catalog_reader.h"
#include "txn/change_logger.h"

// What the WAL has about published tables. These types are part of the data format.
namespace holdfast::sql {

// The rows are in the table's RowFormat. Only the replica identity of `old_row` is valid, and an
// update omits it unless that has changed or is FULL.
struct LoggedRowChange {
  std::uint64_t description_hash;
  TriggerEvent event;
  std::optional<KeyValue> old_row;
  std::optional<KeyValue> new_row;
};

struct LoggedTruncation {
  std::vector<std::uint64_t> description_hashes;
  bool is_cascade = false;
  bool is_restart_identity = false;
};

// The bytes of an AnnotationKind::kChange.
using LoggedChange = std::variant<LoggedRowChange, LoggedTruncation>;

// See PublishedRelation.
struct DescribedPublication {
  std::string name;
  std::uint8_t events = 0;
  std::uint32_t level = 0;
  std::vector<ColumnNumber> columns;
  StoredExpression filter;
};

// A published table as it was at the time of a change. LoggedDescription::bytes has it as a catalog
// entry.
struct TableDescription {
  std::vector<TableDefinition> lineage;  // Without the parts that decoding does not need.
  std::vector<DescribedPublication> publications;
};

// What the writers of a published table need.
struct LoggingPlan {
  LoggedDescriptionPtr description;
  std::uint8_t events = 0;  // Those that a publication has.
  std::vector<ColumnNumber> identity_columns;
  bool is_identity_in_key = false;  // The key of a row determines it, and has nothing else.
  // The events that fail, because the replica identity does not suit a publication.
  std::map<TriggerEvent, SqlError> errors_by_event;

  [[nodiscard]] bool has_event(TriggerEvent event) const {
    return (events & to_integer(event)) != 0;
  }
  void check_event(TriggerEvent event) const {
    if (const auto error = errors_by_event.find(event); error != errors_by_event.end())
      throw SqlException(error->second);
  }
};

// Returns null if no publication has `table`.
std::shared_ptr<const LoggingPlan> make_logging_plan(const TablePtr& table, CatalogReader& catalog);

// Logs the published ones of `tables`. `truncation` has the options.
void log_truncation(std::span<TableDefinition* const> tables, LoggedTruncation truncation,
                    CatalogReader& catalog, DataAccess& access);

}  // namespace holdfast::sql

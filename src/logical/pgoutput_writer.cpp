#include "logical/pgoutput_writer.h"

#include "logical/stream_messages.h"
#include "sql/binder/definition_binder.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/standard_functions.h"
#include "sql/executor/evaluator.h"
#include "sql/types/type_oid.h"
#include "sql/types/user_type.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::logical {

using postgres::append_integers;
using sql::ColumnNumber;
using sql::TriggerEvent;

// A TableDescription, as the publications of the stream see it.
struct PgOutputWriter::Table {
  explicit Table(const sql::TableDefinition& stored_table)
      : format(stored_table), column_map(stored_table.columns.size()) {}

  // `row` gets the columns of `relation` that `map` names, and is NULL in the others.
  void decode_row(KeyValue entry, const sql::ColumnMap& map, sql::Row& stored_row,
                  sql::Row& row) const {
    stored_row.resize(map.size());
    format.decode_row(entry.key, entry.value, stored_row);
    row.assign(relation.columns.size(), {});
    sql::copy_to_target(map, stored_row, row);
  }

  // One of the publications that publish `event` must select the row.
  [[nodiscard]] bool passes_filters(const sql::Row& row, TriggerEvent event,
                                    sql::StatementRuntime& runtime) const {
    if ((unfiltered_events & to_integer(event)) != 0) return true;
    return std::ranges::any_of(filters, [&](const auto& entry) {
      const auto& [filtered_events, filter] = entry;
      if ((filtered_events & to_integer(event)) == 0) return false;
      sql::Evaluator evaluator(runtime, std::max<std::size_t>(filter.slot_count, row.size()));
      evaluator.load_table_row(row);
      return evaluator.test_condition(filter.expression);
    });
  }

  sql::RowFormat format;
  sql::ColumnMap column_map;    // From the stored table to `relation`.
  sql::ColumnMap identity_map;  // The same for the replica identity alone.
  sql::TableDefinition relation;
  std::string relation_message;
  std::uint8_t events = 0;
  std::vector<ColumnNumber> columns;
  std::uint8_t unfiltered_events = 0;
  std::vector<std::pair<std::uint8_t, sql::StandaloneExpression>> filters;  // With their events.
};

namespace {

std::string make_relation_message(const sql::TableDefinition& relation,
                                  std::span<const ColumnNumber> columns) {
  std::string message;
  append_integers(message, 'R', to_integer(relation.id));
  postgres::append_string(message, relation.schema);
  postgres::append_string(message, relation.name);
  append_integers(message, sql::get_replica_identity_code(relation),
                  static_cast<std::uint16_t>(columns.size()));
  const std::vector<ColumnNumber> identity = sql::list_identity_columns(relation);
  for (const ColumnNumber number : columns) {
    const sql::ColumnDefinition& column = relation.get_column(number);
    message.push_back(std::ranges::binary_search(identity, number) ? 1 : 0);
    postgres::append_string(message, column.name);
    append_integers(message, sql::get_type_oid(column.type_id), column.type_modifier);
  }
  return message;
}

// Returns an empty string for a built-in or dropped type.
std::string make_type_message(sql::TypeId type, const sql::ExecutionContext& context) {
  std::string message;
  if (!sql::is_user_type(type)) return message;
  const auto append_name = [&](const auto& definition) {
    append_integers(message, 'Y', to_integer(type));
    postgres::append_string(message, definition.schema);
    postgres::append_string(message, (sql::is_user_array_type(type) ? "_" : "") + definition.name);
  };
  sql::CatalogReader catalog(context);
  if (const auto definition = catalog.find_enum(sql::get_definition_id(type))) {
    append_name(*definition);
  } else if (const auto relation = catalog.find_relation(sql::get_definition_id(type))) {
    append_name(*relation);
  }
  return message;
}

}  // namespace

PgOutputWriter::PgOutputWriter(OutputOptions options) : options_(std::move(options)) {}
PgOutputWriter::~PgOutputWriter() = default;

void PgOutputWriter::append_message(Call& call, LogPosition position, const auto& append_payload) {
  postgres::build_message(call.output, postgres::BackendType::kCopyData, [&] {
    append_log_data(call.output, {position, call.send_time});
    append_payload();
  });
}

void PgOutputWriter::append_batch(std::string& output, ChangeBatch batch, bool& has_sent_begin,
                                  sql::ExecutionContext& context) {
  for (LoggedDescription& description : batch.descriptions)
    unused_descriptions_[description.hash] = std::move(description.bytes);
  Call call{output, has_sent_begin, sql::StatementRuntime(context), context.loop.get_wall_time()};
  std::string_view changes = batch.changes;
  for (const TransactionPart& part : batch.parts) {
    call.commit = &part.commit;
    for (Decoder decoder(changes.substr(0, part.size)); !decoder.is_at_end();) {
      const auto change = decoder.read_value<BufferedChange>();
      call.change_position = change.position;
      std::visit([&](const auto& content) { append_change(call, content); },
                 decode_value<sql::LoggedChange>(change.bytes));
      call.runtime.check_interrupts();
    }
    changes.remove_prefix(part.size);
    if (!part.is_last || !std::exchange(has_sent_begin, false)) continue;
    const LogPosition end_position = get_successor(part.commit.position);
    append_message(call, end_position, [&] {
      append_integers(output, 'C', '\0', to_integer(part.commit.position), to_integer(end_position),
                      encode_time(part.commit.time));
    });
  }
  for (sql::Row* row : {&stored_row_, &old_row_, &new_row_}) row->clear();
}

PgOutputWriter::Table& PgOutputWriter::get_table(std::uint64_t description_hash,
                                                 sql::ExecutionContext& context) {
  if (const auto known = tables_.find(description_hash); known != tables_.end())
    return *known->second;
  const auto bytes = unused_descriptions_.extract(description_hash);
  if (!bytes) throw_sql_error(sqlstate::kDataCorrupted, "the WAL lacks the description of a table");
  auto [lineage, publications] = sql::decode_catalog_entry<sql::TableDescription>(bytes.mapped());
  std::erase_if(publications, [&](const sql::DescribedPublication& publication) {
    return std::ranges::count(options_.publication_names, publication.name) == 0;
  });
  Table& table = *(tables_[description_hash] = std::make_unique<Table>(lineage[0]));
  if (publications.empty()) return table;

  // The topmost ancestor under whose name a publication has the rows decides their form.
  std::uint32_t level = 0;
  for (const sql::DescribedPublication& publication : publications) {
    table.events |= publication.events;
    level = std::max(level, publication.level);
  }
  std::erase_if(publications, [&](const auto& publication) { return publication.level < level; });
  // The truncation of one partition has no equivalent for its ancestor.
  if (level > 0) table.events &= ~to_integer(TriggerEvent::kTruncate);
  table.relation = lineage[level];
  table.columns = publications[0].columns;
  table.relation_message = make_relation_message(table.relation, table.columns);
  table.column_map = sql::map_columns(lineage[0], table.relation);
  table.identity_map.resize(table.column_map.size());
  for (const ColumnNumber number : sql::list_identity_columns(lineage[0]))
    table.identity_map[number - 1] = table.column_map[number - 1];
  sql::CatalogReader catalog(context);
  std::uint8_t filtered_events = 0;
  for (const sql::DescribedPublication& publication : publications) {
    if (publication.columns != table.columns) {
      sql::throw_formatted_error(
          sqlstate::kFeatureNotSupported,
          "cannot use different column lists for table \"{}.{}\" in different publications",
          table.relation.schema, table.relation.name);
    }
    if (publication.filter.is_empty()) {
      table.unfiltered_events |= publication.events;
      continue;
    }
    filtered_events |= publication.events;
    table.filters.emplace_back(
        publication.events,
        sql::bind_stored_expression(publication.filter,
                                    {.table = &table.relation, .target_type = sql::TypeId::kBool},
                                    {sql::get_function_registry(), catalog, context}));
  }
  // Only a publication of a lower level has these, and its filter does not apply.
  table.unfiltered_events |= table.events & ~filtered_events;
  return table;
}

void PgOutputWriter::announce_table(Call& call, const Table& table) {
  if (!std::exchange(call.has_sent_begin, true)) {
    append_message(call, call.change_position, [&] {
      append_integers(call.output, 'B', to_integer(call.commit->position),
                      encode_time(call.commit->time), call.commit->transaction_id);
    });
  }
  const std::string* announced =
      std::exchange(announced_relations_[table.relation.id], &table.relation_message);
  if (announced == &table.relation_message ||
      (announced != nullptr && *announced == table.relation_message))
    return;
  for (const ColumnNumber number : table.columns) {
    const std::string message =
        make_type_message(table.relation.get_column(number).type_id, call.runtime.get_context());
    if (!message.empty()) append_message(call, {}, [&] { call.output += message; });
  }
  append_message(call, {}, [&] { call.output += table.relation_message; });
}

void PgOutputWriter::append_change(Call& call, const sql::LoggedRowChange& change) {
  const Table& table = get_table(change.description_hash, call.runtime.get_context());
  if ((table.events & to_integer(change.event)) == 0) return;
  if (change.old_row) table.decode_row(*change.old_row, table.identity_map, stored_row_, old_row_);
  if (change.new_row) table.decode_row(*change.new_row, table.column_map, stored_row_, new_row_);
  const bool has_old_row =
      change.old_row && table.passes_filters(old_row_, change.event, call.runtime);
  const bool has_new_row =
      change.new_row && table.passes_filters(new_row_, change.event, call.runtime);
  if (!has_old_row && !has_new_row) return;

  // An update that moves a row across the filters becomes an insert or a delete.
  const bool is_update =
      change.event == TriggerEvent::kUpdate && has_new_row && (has_old_row || !change.old_row);
  announce_table(call, table);
  append_message(call, call.change_position, [&] {
    const std::size_t start_size = call.output.size();
    append_integers(call.output,
                    is_update     ? 'U'
                    : has_new_row ? 'I'
                                  : 'D',
                    to_integer(table.relation.id));
    const bool is_full = table.relation.replica_identity == sql::ReplicaIdentity::kFull;
    if (has_old_row) append_tuple(call, is_full ? 'O' : 'K', table, old_row_);
    if (has_new_row) append_tuple(call, 'N', table, new_row_);
    sql::check_row_text_size(call.output.size() - start_size);
  });
}

void PgOutputWriter::append_change(Call& call, const sql::LoggedTruncation& truncation) {
  std::vector<sql::ObjectId> ids;
  for (const std::uint64_t hash : truncation.description_hashes) {
    const Table& table = get_table(hash, call.runtime.get_context());
    if ((table.events & to_integer(TriggerEvent::kTruncate)) == 0) continue;
    announce_table(call, table);
    ids.push_back(table.relation.id);
  }
  if (ids.empty()) return;
  append_message(call, call.change_position, [&] {
    append_integers(call.output, 'T', static_cast<std::uint32_t>(ids.size()),
                    static_cast<std::uint8_t>((truncation.is_cascade ? 1 : 0) |
                                              (truncation.is_restart_identity ? 2 : 0)));
    for (const sql::ObjectId id : ids) append_integers(call.output, to_integer(id));
  });
}

void PgOutputWriter::append_tuple(Call& call, char kind, const Table& table,
                                  const sql::Row& row) const {
  std::string& output = call.output;
  append_integers(output, kind, static_cast<std::uint16_t>(table.columns.size()));
  for (const ColumnNumber number : table.columns) {
    const sql::Value& value = row[sql::get_column_index(number)];
    if (value.is_null()) {
      output.push_back('n');
      continue;
    }
    append_integers(output, options_.is_binary ? 'b' : 't', std::uint32_t{0});
    const std::size_t offset = output.size();
    const sql::TypeId type = table.relation.get_column(number).type_id;
    if (options_.is_binary) {
      sql::append_binary_value(output, type, value);
    } else {
      sql::get_function_registry().append_output_text(output, type, value,
                                                      call.runtime.get_context());
    }
    postgres::store_length(output, offset - sizeof(std::uint32_t), output.size() - offset);
  }
}

}  // namespace holdfast::logical

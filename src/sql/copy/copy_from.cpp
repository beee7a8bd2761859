#include "sql/copy/copy_from.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/encoding.h"
#include "common/fiber.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/row_security.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/index_versions.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/copy/copy_reader.h"
#include "sql/copy/input_advice.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/distribution/row_forwarding.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/index_catch_up.h"
#include "sql/executor/object_use_scope.h"
#include "sql/executor/table_writer.h"
#include "sql/functions/large_values.h"
#include "sql/functions/routine_calls.h"
#include "sql/types/interval.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/utf8.h"
#include "sql/types/wire_format.h"
#include "txn/nested_view.h"
#include "txn/snapshot_expiry.h"

namespace holdfast::sql {
namespace {

using Header = ast::CopyOptions::Header;

struct CopyState {
  CopyReaderState reader;
  std::uint64_t row_count = 0;
  bool has_header_line = false;
  bool has_reported_empty_row = false;
  std::string schema;  // Set by the first piece, because a new table may later hide the target.
  std::optional<WriteId> write_id_limit;  // That of the first piece.
  // Likewise, at READ COMMITTED and if a routine can read it.
  std::optional<CommitSequence> snapshot_sequence;
};

// Each piece starts with the latest snapshot, and so does the rest of a row after a table lock.
void restore_first_snapshot(const CopyState& state, DataAccess& access) {
  if (!state.snapshot_sequence) return;
  SnapshotReader& reader = access.get_reader();
  reader.restore_snapshot(*state.snapshot_sequence, [] { return true; });
  if (reader.get_snapshot_sequence() != *state.snapshot_sequence) throw_snapshot_too_old();
}

bool has_non_volatile_routine(const ExpressionPtr& expression) {
  check_stack_depth();
  if (expression == nullptr) return false;
  const Function* function = expression->function;
  return (function != nullptr && is_routine_caller(*function) &&
          function->volatility != Volatility::kVolatile) ||
         std::ranges::any_of(expression->arguments, has_non_volatile_routine);
}

// Returns whether an insertion can call a routine that reads the snapshot of its statement.
bool may_read_snapshot(const WritePlan& plan, CatalogReader& catalog) {
  const auto is_reading_trigger = [&](const BoundTrigger& trigger) {
    const RoutinePtr routine = catalog.find_stored_routine(trigger.definition->routine_id);
    return trigger.definition->has_event(TriggerEvent::kInsert) &&
           (has_non_volatile_routine(trigger.condition) ||
            (routine && routine->volatility != Volatility::kVolatile));
  };
  return std::ranges::any_of(plan.defaults, has_non_volatile_routine) ||
         std::ranges::any_of(plan.checks, has_non_volatile_routine) ||
         std::ranges::any_of(plan.domain_checks, has_non_volatile_routine) ||
         std::ranges::any_of(plan.triggers, is_reading_trigger) ||
         std::ranges::any_of(plan.member_plans, [&](const auto& entry) {
           return may_read_snapshot(*entry.second, catalog);
         });
}

// The column that one field of the input is loaded into.
struct FieldTarget {
  const ColumnDefinition* column;
  bool is_force_not_null = false;
  bool is_force_null = false;
};

bool is_binary_format(const ast::CopyOptions& options) {
  return options.format == ast::CopyOptions::Format::kBinary;
}

void check_insert_privilege(const ast::CopyFrom& statement, const TableDefinition& table,
                            const ExecutionContext& context) {
  PrivilegesByPart columns;
  for (const ast::ColumnName& name : statement.columns) {
    if (const ColumnDefinition* column = table.find_column(name.name))
      columns[{table.id, column->number}] = kInsertPrivilege;
  }
  if (columns.empty()) columns[{table.id, 0}] = kInsertPrivilege;
  check_all_privileges(context, {{{table.id, kInsertPrivilege}}, columns});
}

TablePtr resolve_table(const ast::CopyFrom& statement, CatalogReader& catalog,
                       const ExecutionContext& context) {
  if (context.is_read_only) {
    throw_sql_error(sqlstate::kReadOnlySqlTransaction,
                    "cannot execute COPY FROM in a read-only transaction");
  }
  catalog.check_schema_usage(statement.table.schema);
  TablePtr table = catalog.get_table({statement.table.schema, statement.table.name});
  const bool has_insert_trigger = std::ranges::any_of(table->triggers, [](const auto& trigger) {
    return trigger.timing == TriggerTiming::kInsteadOf && trigger.has_event(TriggerEvent::kInsert);
  });
  if (!has_insert_trigger &&
      (table->kind != RelationKind::kTable || table->is_materialized_view())) {
    throw_sql_error(
        sqlstate::kWrongObjectType,
        fmt::format("cannot copy to {} \"{}\"",
                    table->kind == RelationKind::kView ? "view" : "system catalog", table->name));
  }
  check_insert_privilege(statement, *table, context);
  return table;
}

std::vector<FieldTarget> resolve_targets(const ast::CopyFrom& statement,
                                         const TableDefinition& table) {
  std::vector<FieldTarget> targets;
  const auto find_target = [&](const std::string& name) {
    return std::ranges::find(targets, &table.get_column(name), &FieldTarget::column);
  };
  for (const ast::ColumnName& column : statement.columns) {
    if (find_target(column.name) != targets.end()) {
      throw_sql_error(sqlstate::kDuplicateColumn,
                      fmt::format("column \"{}\" specified more than once", column.name));
    }
    targets.push_back({&table.get_copyable_column(column.name)});
  }
  for (const ColumnDefinition& column : table.columns) {
    if (column.is_dropped || column.is_generated()) continue;
    if (statement.columns.empty()) targets.push_back({&column});
  }
  const auto set_flags = [&](const std::vector<std::string>& names, bool FieldTarget::* flag,
                             std::string_view option_name) {
    for (const std::string& name : names) {
      const auto target = find_target(name);
      if (target == targets.end()) {
        throw_sql_error(sqlstate::kInvalidColumnReference,
                        fmt::format("{} column \"{}\" not referenced by COPY", option_name, name));
      }
      (*target).*flag = true;
    }
  };
  set_flags(statement.options.force_not_null_columns, &FieldTarget::is_force_not_null,
            "FORCE_NOT_NULL");
  set_flags(statement.options.force_null_columns, &FieldTarget::is_force_null, "FORCE_NULL");
  return targets;
}

std::string quote_input(std::string_view text) {
  constexpr std::size_t kMaxSize = 100;
  return fmt::format(": \"{}{}\"", truncate_utf8(text, kMaxSize),
                     text.size() > kMaxSize ? "..." : "");
}

// Converts the rows of one piece of input and inserts them.
class PieceLoader {
 public:
  PieceLoader(const ast::CopyFrom& statement, CopyState& state, CopyReader& reader,
              TableWriter& writer, ExecutionContext& context)
      : options_(statement.options),
        state_(state),
        reader_(reader),
        writer_(writer),
        context_(context),
        targets_(resolve_targets(statement, writer.get_table())),
        row_(writer.get_table().columns.size()) {
    CatalogReader catalog(context);
    for (const ColumnDefinition& column : writer.get_table().columns) {
      if (!column.is_dropped &&
          (!find_effective_default(column, catalog).is_empty() ||
           find_identity_owner(writer.get_table(), column, catalog)) &&
          std::ranges::count(targets_, &column, &FieldTarget::column) == 0) {
        defaulted_columns_.push_back(column.number);
      }
    }
    // Dumps use the text format, and spreadsheets CSV.
    if (options_.format == ast::CopyOptions::Format::kText &&
        can_value_start_with_byte_order_mark())
      reader_.keep_byte_order_mark();
  }

  void load_rows() {
    try {
      while (reader_.read_row()) load_row();
    } catch (SqlException& exception) {
      SqlError& error = exception.get_error();
      error.context = describe_position();
      if (error.hint.empty() && !is_binary_format(options_)) error.hint = make_hint(error);
      throw;
    }
  }

 private:
  // PostgreSQL neither escapes nor quotes U+FEFF, so such a value looks like a byte order mark.
  [[nodiscard]] bool can_value_start_with_byte_order_mark() const {
    if (is_binary_format(options_) || options_.header != Header::kAbsent || targets_.empty())
      return false;
    const TypeId type = targets_.front().column->type_id;
    return is_enum_type(type) || get_type_info(type).category == TypeCategory::kString;
  }

  void warn_about_byte_order_mark() const {
    if (!can_value_start_with_byte_order_mark()) return;
    const auto send_warning = [&](std::string_view treatment, std::string hint) {
      context_.session.send_notice(
          "WARNING", {.sqlstate = sqlstate::kWarning,
                      .message = fmt::format("the input starts with a byte order mark (U+FEFF), "
                                             "which is {} as part of column \"{}\"",
                                             treatment, targets_.front().column->name),
                      .hint = std::move(hint)});
    };
    const bool is_csv = options_.format == ast::CopyOptions::Format::kCsv;
    if (is_csv && reader_.has_skipped_byte_order_mark()) {
      send_warning("not loaded",
                   "That is correct for a file from a spreadsheet or an editor. If the "
                   "character belongs to the value, use HEADER, or quote the value.");
    } else if (!is_csv && reader_.get_line().starts_with(kByteOrderMark)) {
      send_warning("loaded",
                   "That is correct for a dump. If an editor added the mark, save the "
                   "file without it, or use HEADER or FORMAT csv, which skip it.");
    }
  }

  void load_row() {
    restore_first_snapshot(state_, context_.access);
    if (state_.row_count == 0) warn_about_byte_order_mark();
    const std::span<const CopyField> fields = reader_.get_fields();
    if (options_.header != Header::kAbsent && !std::exchange(state_.has_header_line, true)) {
      if (options_.header == Header::kMatch) {
        check_header(fields);
      } else if (const auto warning = find_header_order_warning(fields, get_column_names())) {
        context_.session.send_notice("WARNING", *warning);
      }
      return;
    }
    if (fields.size() != targets_.size()) check_field_count(fields);
    // A trigger may have assigned a column that the input lacks.
    if (targets_.size() + defaulted_columns_.size() < row_.size()) std::ranges::fill(row_, Value());
    for (std::size_t index = 0; index < targets_.size(); ++index) {
      converted_field_index_ = index;
      row_[get_column_index(targets_[index].column->number)] =
          convert_field(fields[index], targets_[index]);
    }
    converted_field_index_.reset();
    for (const ColumnNumber number : defaulted_columns_) {
      row_[get_column_index(number)] = writer_.evaluate_default(number);
    }
    if (context_.distribution != nullptr)
      context_.distribution->copy_line_number = state_.reader.line_number;
    if (!writer_.prepare_write({}, {}, row_)) return;
    if (writer_.get_table().kind == RelationKind::kTable) writer_.insert_row(row_);
    warn_if_all_fields_are_empty();
    ++state_.row_count;
  }

  [[nodiscard]] Value convert_field(const CopyField& field, const FieldTarget& target) const {
    if (field.is_null ? !target.is_force_not_null
                      : target.is_force_null && field.bytes == options_.null_text) {
      return {};
    }
    const ColumnDefinition& column = *target.column;
    Value value = parse_field(field.bytes, column);
    if (column.type_modifier == kNoTypeModifier) return value;
    return apply_type_modifier(column.type_id, column.type_modifier, value);
  }

  [[nodiscard]] Value parse_field(std::string_view bytes, const ColumnDefinition& column) const {
    const InputFormat format =
        is_binary_format(options_) ? InputFormat::kBinary : InputFormat::kText;
    if (is_user_type(column.type_id)) {
      return parse_user_type_input(column.type_id, bytes, format, context_);
    }
    if (format == InputFormat::kText && has_object_names(column.type_id)) {
      return get_function_registry().parse_object_name(column.type_id, bytes, context_);
    }
    if (format == InputFormat::kText && column.type_modifier != kNoTypeModifier) {
      if (auto value = parse_by_modifier(column.type_id, column.type_modifier, bytes))
        return *value;
    }
    if (bytes.size() >= Value::kLargeSize) {
      return parse_input_value(context_.access.get_scheduler(), column.type_id, bytes, format,
                               context_.format_settings);
    }
    if (format == InputFormat::kBinary) return parse_binary_value(column.type_id, bytes);
    return parse_text_value(column.type_id, bytes, context_.format_settings);
  }

  void check_field_count(std::span<const CopyField> fields) const {
    if (is_binary_format(options_)) {
      throw_sql_error(
          sqlstate::kBadCopyFileFormat,
          fmt::format("row field count is {}, expected {}", fields.size(), targets_.size()));
    }
    // A row of a table without columns is an empty line.
    if (targets_.empty() && reader_.get_line().empty()) return;
    throw SqlException(
        make_field_count_error(options_, reader_.get_line(), fields.size(), get_column_names()));
  }

  [[nodiscard]] std::vector<std::string_view> get_column_names() const {
    std::vector<std::string_view> names;
    names.reserve(targets_.size());
    for (const FieldTarget& target : targets_) names.emplace_back(target.column->name);
    return names;
  }

  // A spreadsheet saves its blank rows in this form.
  [[nodiscard]] bool has_only_delimiters() const {
    const std::string_view line = reader_.get_line();
    return !is_binary_format(options_) && !line.empty() &&
           line.find_first_not_of(options_.delimiter) == std::string_view::npos;
  }

  void warn_if_all_fields_are_empty() {
    if (!has_only_delimiters() || std::exchange(state_.has_reported_empty_row, true)) return;
    context_.session.send_notice(
        "WARNING", {.sqlstate = sqlstate::kWarning,
                    .message = fmt::format("line {} has only empty fields, and is loaded as a row",
                                           state_.reader.line_number),
                    .detail = "Further such lines are not reported."});
  }

  void check_header(std::span<const CopyField> fields) const {
    if (fields.size() != targets_.size()) {
      throw_sql_error(sqlstate::kBadCopyFileFormat,
                      fmt::format("wrong number of fields in header line: got {}, expected {}",
                                  fields.size(), targets_.size()));
    }
    for (std::size_t index = 0; index < fields.size(); ++index) {
      const std::string& name = targets_[index].column->name;
      if (fields[index].bytes == name) continue;
      throw_sql_error(
          sqlstate::kBadCopyFileFormat,
          fmt::format("column name mismatch in header line field {}: got \"{}\", expected \"{}\"",
                      index + 1, fields[index].bytes, name));
    }
  }

  [[nodiscard]] std::string make_hint(const SqlError& error) const {
    if (error.sqlstate == sqlstate::kCharacterNotInRepertoire) {
      return "Convert the input to UTF-8. In a spreadsheet, save it as \"CSV UTF-8\".";
    }
    if (has_only_delimiters())
      return "The line has only empty fields. Remove such rows from the input.";
    if (!converted_field_index_) return "";
    return make_invalid_field_hint(options_, reader_.get_fields()[*converted_field_index_].bytes,
                                   targets_[*converted_field_index_].column->name);
  }

  [[nodiscard]] std::string describe_position() const {
    std::string text =
        fmt::format("COPY {}, line {}", writer_.get_table().name, state_.reader.line_number);
    std::string_view input = reader_.get_line();
    if (converted_field_index_) {
      text += ", column " + targets_[*converted_field_index_].column->name;
      input = reader_.get_fields()[*converted_field_index_].bytes;
    }
    const bool has_input = converted_field_index_ || !input.empty();
    return has_input && !is_binary_format(options_) ? text + quote_input(input) : text;
  }

  const ast::CopyOptions& options_;
  CopyState& state_;
  CopyReader& reader_;
  TableWriter& writer_;
  ExecutionContext& context_;
  std::vector<FieldTarget> targets_;
  std::vector<ColumnNumber> defaulted_columns_;
  Row row_;
  std::optional<std::size_t> converted_field_index_;
};

WritePlanPtr open_table(const ast::CopyFrom& statement, ExecutionContext& context) {
  WritePlanPtr plan;
  const auto read_and_lock = [&](CatalogReader& catalog) {
    const TablePtr table = resolve_table(statement, catalog, context);
    if (find_restricted_roles(*table, /*is_in_view=*/false,
                              {get_function_registry(), catalog, context}))
      throw_unsupported("COPY FROM with row-level security");
    plan = bind_write_plan(table, {get_function_registry(), catalog, context});
    lock_table(context.access, table->id, LockMode::kRowExclusive);
    if (!table->is_partitioned()) return;
    for (const TablePtr& member : list_hierarchy(table, catalog))
      lock_table(context.access, member->id, LockMode::kRowExclusive);
  };
  read_catalog_under_locks(context, read_and_lock, [&](ObjectId id) {
    return id == plan->table->id || plan->member_plans.contains(id);
  });
  // A REVOKE may have committed during the wait for the lock.
  check_insert_privilege(statement, *plan->table, context);
  catch_up_new_indexes(context);
  return plan;
}

void add_immediate_constraints(const WritePlan& plan, DataAccess& access, std::set<ObjectId>& ids) {
  for (const ForeignKeyDefinition& key : plan.table->foreign_keys) {
    if (!is_constraint_deferred(key, access)) ids.insert(key.id);
  }
  for (const IndexDefinition& index : plan.table->indexes) {
    if (index.is_deferrable && !is_constraint_deferred(index, access))
      ids.insert(index.constraint_id);
  }
  for (const auto& [id, member_plan] : plan.member_plans)
    add_immediate_constraints(*member_plan, access, ids);
}

// Returns the constraints whose checks load_postponed_statement() must order among the events.
// Without a row trigger, run_postponed_checks() runs them without holding them in memory.
std::set<ObjectId> list_ordered_constraints(const WritePlan& plan, DataAccess& access) {
  const auto has_row_trigger = [](const WritePlan& table_plan) {
    return std::ranges::any_of(table_plan.table->triggers, [](const TriggerDefinition& trigger) {
      return trigger.is_row_level && trigger.timing == TriggerTiming::kAfter &&
             trigger.has_event(TriggerEvent::kInsert);
    });
  };
  std::set<ObjectId> constraint_ids;
  if (has_row_trigger(plan) || std::ranges::any_of(plan.member_plans, [&](const auto& entry) {
        return has_row_trigger(*entry.second);
      }))
    add_immediate_constraints(plan, access, constraint_ids);
  return constraint_ids;
}

// See ForeignKeyEnforcer::postpone_failed_checks().
void run_postponed_checks(const WritePlan& plan, ExecutionContext& context) {
  if (!context.access.get_writer().has_written_tree(kDeferredCheckTree)) return;
  context.access.advance_command();
  std::set<ObjectId> constraint_ids;
  add_immediate_constraints(plan, context.access, constraint_ids);
  if (!constraint_ids.empty()) run_stored_checks(constraint_ids, context);
}

}  // namespace

CopyFormat describe_copy_from(const ast::CopyFrom& statement, ExecutionContext& context) {
  TablePtr table;
  read_catalog(context,
               [&](CatalogReader& catalog) { table = resolve_table(statement, catalog, context); });
  return {is_binary_format(statement.options),
          static_cast<std::uint16_t>(resolve_targets(statement, *table).size())};
}

std::uint64_t load_copy_piece(ast::CopyFrom statement, std::string& state, std::string_view data,
                              bool is_last, ExecutionContext& context) {
  CopyState copy_state = state.empty() ? CopyState{} : decode_value<CopyState>(state);
  if (!state.empty()) statement.table.schema = copy_state.schema;
  // A pair that has left its database has an outdated catalog, and redirects the statement here.
  if (context.distribution != nullptr) context.distribution->get_step_map(context);
  // Each piece may run on another primary, for which other indexes are outdated.
  read_catalog(context, [&](CatalogReader& catalog) {
    const TablePtr table = resolve_table(statement, catalog, context);
    if (has_outdated_object(*table)) rebuild_outdated_indexes({&table->id, 1}, context);
  });
  StatementRuntime runtime(context);
  ForeignKeyEnforcer foreign_keys(runtime);
  if (!is_last) foreign_keys.postpone_failed_checks();
  const WritePlanPtr plan = open_table(statement, context);
  ObjectUseScope written_tables(context);
  written_tables.add_written_tables(*plan);
  if (context.distribution != nullptr) route_copy_piece(*plan->table, is_last, context);
  TableWriter writer(plan, runtime, &foreign_keys);
  if (state.empty()) copy_state.write_id_limit = NestedView::save_statement_view(context.access);
  if (state.empty() && context.concurrency_mode == ConcurrencyMode::kStatementSnapshot) {
    if (CatalogReader catalog(context); may_read_snapshot(*plan, catalog))
      copy_state.snapshot_sequence = context.access.get_reader().get_snapshot_sequence();
  }
  TriggerQueue& triggers = foreign_keys.get_triggers();
  request_commit_action(*plan->table, context.access);
  triggers.start_statement(plan, TriggerEvent::kInsert, {}, /*is_continued=*/!state.empty());
  if (is_last && plan->has_triggers)
    foreign_keys.load_postponed_statement(plan, list_ordered_constraints(*plan, context.access));
  if (copy_state.write_id_limit)
    NestedView::restore_statement_view(context.access, *copy_state.write_id_limit);
  copy_state.schema = writer.get_table().schema;
  CopyReader reader(statement.options, copy_state.reader, data, is_last,
                    [&] { context.access.check_interrupts(); });
  PieceLoader(statement, copy_state, reader, writer, context).load_rows();
  if (is_last) {
    run_postponed_checks(*plan, context);
    restore_first_snapshot(copy_state, context.access);
    foreign_keys.finish_statement();
  } else {
    foreign_keys.postpone_statement();
  }
  state = encode_value(copy_state);
  return copy_state.row_count;
}

std::optional<CommitSequence> find_copy_snapshot(std::string_view state) {
  return state.empty() ? std::nullopt : decode_value<CopyState>(state).snapshot_sequence;
}

}  // namespace holdfast::sql

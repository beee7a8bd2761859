#include "sql/ddl/sequence_ddl.h"

#include <fmt/format.h>

#include <limits>
#include <utility>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/sequence_bounds.h"
#include "sql/catalog/sequences.h"
#include "sql/ddl/object_names.h"
#include "sql/distribution/distribution_context.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

std::int64_t get_type_maximum(TypeId type) {
  if (type == TypeId::kInt2) return std::numeric_limits<std::int16_t>::max();
  if (type == TypeId::kInt4) return std::numeric_limits<std::int32_t>::max();
  return std::numeric_limits<std::int64_t>::max();
}

std::int64_t get_type_minimum(TypeId type) { return -get_type_maximum(type) - 1; }

template <typename... Arguments>
void reject_option_if(bool is_invalid, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
  if (!is_invalid) return;
  throw_sql_error(sqlstate::kInvalidParameterValue,
                  fmt::format(format, std::forward<Arguments>(arguments)...));
}

void check_within_bounds(const SequenceDefinition& sequence, std::string_view option_name,
                         std::int64_t value) {
  reject_option_if(value < sequence.minimum, "{} value ({}) cannot be less than MINVALUE ({})",
                   option_name, value, sequence.minimum);
  reject_option_if(value > sequence.maximum, "{} value ({}) cannot be greater than MAXVALUE ({})",
                   option_name, value, sequence.maximum);
}

// A bound that is the limit of the old type follows a change of type.
void apply_type_and_bounds(SequenceDefinition& sequence, const ast::SequenceOptions& options,
                           bool is_new, CatalogReader& catalog) {
  const TypeId old_type = is_new ? TypeId::kInt8 : sequence.type_id;
  const TypeId type = options.type ? resolve_type_name(*options.type, catalog).type_id : old_type;
  reject_option_if(!is_integer_type(type), "sequence type must be smallint, integer, or bigint");
  sequence.type_id = type;
  if (sequence.maximum == get_type_maximum(old_type)) sequence.maximum = get_type_maximum(type);
  if (sequence.minimum == get_type_minimum(old_type)) sequence.minimum = get_type_minimum(type);

  const bool is_ascending = sequence.increment > 0;
  if (is_new || options.maximum) {
    sequence.maximum =
        options.maximum.value_or(std::nullopt).value_or(is_ascending ? get_type_maximum(type) : -1);
  }
  if (is_new || options.minimum) {
    sequence.minimum =
        options.minimum.value_or(std::nullopt).value_or(is_ascending ? 1 : get_type_minimum(type));
  }
  for (const auto& [name, bound] :
       {std::pair{"MAXVALUE", sequence.maximum}, std::pair{"MINVALUE", sequence.minimum}}) {
    reject_option_if(bound < get_type_minimum(type) || bound > get_type_maximum(type),
                     "{} ({}) is out of range for sequence data type {}", name, bound,
                     format_type_name(type));
  }
  reject_option_if(sequence.minimum >= sequence.maximum,
                   "MINVALUE ({}) must be less than MAXVALUE ({})", sequence.minimum,
                   sequence.maximum);
}

bool changes_generation(const ast::SequenceOptions& options) {
  return options.type || options.increment || options.minimum || options.maximum || options.start ||
         options.cache_size || options.is_cyclic;
}

void set_sequence_owner(SequenceDefinition& sequence, TableDefinition& table, ColumnNumber number) {
  sequence.owner_table_id = table.id;
  sequence.owner_column_number = number;
  table.owned_sequence_ids.push_back(sequence.id);
}

void apply_statement_options(CatalogEditor& editor, SequenceDefinition& sequence,
                             const ast::SequenceOptions& options) {
  if (options.sequence_name) {
    throw_sql_error(sqlstate::kSyntaxError, "invalid sequence option SEQUENCE NAME");
  }
  apply_sequence_options(editor, sequence, options);
  if (!options.owner) return;
  if (sequence.is_identity) {
    throw_sql_error(sqlstate::kFeatureNotSupported, "cannot change ownership of identity sequence");
  }
  clear_sequence_owner(editor, sequence);
  if (const auto& owner = *options.owner) {
    TableDefinition& table = editor.edit_table(owner->table, LockMode::kAccessShare);
    if (table.schema != sequence.schema) {
      throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                      "sequence must be in same schema as table it is linked to");
    }
    set_sequence_owner(sequence, table, std::as_const(table).get_column(owner->column_name).number);
  }
}

}  // namespace

void create_sequence(CatalogEditor& editor, const ast::CreateSequence& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  if (editor.is_creation_skipped(name, statement.if_not_exists)) return;
  apply_statement_options(editor, editor.create_sequence(name), statement.options);
}

void alter_sequence(CatalogEditor& editor, const ast::AlterSequence& statement) {
  constexpr LockMode kMode = LockMode::kShareRowExclusive;
  const auto entry = editor.lock_existing_relation(statement.name, kMode, statement.if_exists);
  if (!entry) return;
  if (entry->kind != RelationKind::kSequence)
    throw_wrong_kind(entry->name, RelationKind::kSequence);
  apply_statement_options(editor, editor.edit_sequence(entry->id, kMode), statement.options);
}

void create_column_sequence(CatalogEditor& editor, TableDefinition& table, ColumnNumber number,
                            ast::SequenceOptions options, IdentityKind identity) {
  ColumnDefinition& column = table.get_column(number);
  reject_option_if(!is_integer_type(column.type_id),
                   "identity column type must be smallint, integer, or bigint");
  if (options.type || options.owner) {
    throw_sql_error(sqlstate::kSyntaxError, "conflicting or redundant options");
  }
  options.type = {.name = std::string(get_type_info(column.type_id).name)};
  SequenceDefinition& sequence = editor.create_sequence(
      {table.schema, options.sequence_name
                         ? options.sequence_name->name
                         : choose_object_name(editor, table, {column.name}, "seq")});
  apply_sequence_options(editor, sequence, options);
  set_sequence_owner(sequence, table, number);
  sequence.is_identity = identity != IdentityKind::kNone;
  column.identity = identity;
  column.default_id = editor.get_access().get_writer().allocate_id();
  column.default_expression = make_nextval_expression(sequence.id);
}

SequenceDefinition& edit_identity_sequence(CatalogEditor& editor, const TableDefinition& table,
                                           const ColumnDefinition& column) {
  for (const ObjectId id : table.owned_sequence_ids) {
    SequenceDefinition& sequence = editor.edit_sequence(id, LockMode::kShareRowExclusive);
    if (sequence.is_identity && sequence.owner_column_number == column.number) return sequence;
  }
  throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                  fmt::format("column \"{}\" of relation \"{}\" is not an identity column",
                              column.name, table.name));
}

void apply_sequence_options(CatalogEditor& editor, SequenceDefinition& sequence,
                            const ast::SequenceOptions& options) {
  const bool is_new = sequence.counter_id == kNoObject;
  const std::int64_t old_increment =
      std::exchange(sequence.increment, options.increment.value_or(sequence.increment));
  reject_option_if(sequence.increment == 0, "INCREMENT must not be zero");
  sequence.is_cyclic = options.is_cyclic.value_or(sequence.is_cyclic);
  apply_type_and_bounds(sequence, options, is_new, editor.open_reader());
  if (is_new) sequence.start = sequence.increment > 0 ? sequence.minimum : sequence.maximum;
  sequence.start = options.start.value_or(sequence.start);
  check_within_bounds(sequence, "START", sequence.start);
  reject_option_if(options.cache_size.value_or(1) <= 0, "CACHE ({}) must be greater than zero",
                   options.cache_size.value_or(1));

  sequence.cache_size = options.cache_size.value_or(sequence.cache_size);

  DataAccess& access = editor.get_access();
  DistributionContext* distribution = editor.get_context().distribution;
  const bool is_assigned =
      distribution != nullptr &&
      (is_new || options.restart || distribution->has_assignment(sequence.counter_id));
  if (distribution != nullptr && !is_new && (options.restart || changes_generation(options))) {
    replace_bound_counter(sequence, access);
    if (!options.restart) announce_copied_bound(sequence, access);
  }
  if (is_new || options.restart) {
    restart_sequence(access, sequence,
                     options.restart.value_or(std::nullopt).value_or(sequence.start));
  } else if (changes_generation(options)) {
    // With new counters, a rollback restores the position together with the options.
    const SequencePosition position = get_sequence_position(sequence, access);
    restart_sequence(access, sequence, position.value);
    if (position.is_called) access.get_writer().set_counter(sequence.counter_id, position.value);
    if (distribution != nullptr && sequence.increment != old_increment)
      align_sequence_positions(sequence, old_increment, editor.get_context());
  }
  check_within_bounds(sequence, "RESTART", get_sequence_position(sequence, access).value);
  if (is_assigned) distribution->restarted_counter_ids.push_back(sequence.counter_id);
  if (!is_new && options.restart && distribution != nullptr)
    reset_sequence_bound(sequence, sequence.first_value, access);
}

void restart_sequence(DataAccess& access, SequenceDefinition& sequence, std::int64_t value) {
  for (TreeId* counter_id : {&sequence.counter_id, &sequence.pending_counter_id}) {
    if (*counter_id != kNoObject) access.get_writer().drop_id(*counter_id);
    *counter_id = access.get_writer().allocate_id();
  }
  sequence.first_value = value;
}

void clear_sequence_owner(CatalogEditor& editor, SequenceDefinition& sequence) {
  if (sequence.owner_table_id == kNoObject) return;
  std::erase(editor.edit_table(sequence.owner_table_id, LockMode::kAccessShare).owned_sequence_ids,
             sequence.id);
  sequence.owner_table_id = kNoObject;
  sequence.owner_column_number = 0;
}

}  // namespace holdfast::sql

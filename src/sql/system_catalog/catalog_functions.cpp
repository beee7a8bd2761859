#include "sql/system_catalog/catalog_functions.h"

#include <fmt/format.h>

#include "sql/catalog/oid_input.h"
#include "sql/catalog/sequences.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/functions/function_builder.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/comments.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/relation_keys.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

ObjectId get_object_id(const Value& value) { return static_cast<ObjectId>(value.get_integer()); }

Value make_comment_value(const std::string& comment) {
  return comment.empty() ? Value() : Value::from_string(comment);
}

bool get_optional_flag(Arguments arguments, std::size_t index) {
  return index < arguments.size() && arguments[index].get_bool();
}

// Sequences.

Value evaluate_nextval(Arguments arguments, const CallContext& context) {
  return Value::from_integer(advance_sequence(
      get_object_id(arguments[0]), kUsagePrivilege | kUpdatePrivilege, *context.execution));
}

Value evaluate_currval(Arguments arguments, const CallContext& context) {
  const SequenceDefinition sequence =
      read_sequence(get_object_id(arguments[0]), context.execution->access);
  check_sequence_privilege(sequence, kSelectPrivilege | kUsagePrivilege, *context.execution);
  if (const auto value = context.execution->session.get_sequence_value(sequence.id)) {
    return Value::from_integer(*value);
  }
  throw_sql_error(
      sqlstate::kObjectNotInPrerequisiteState,
      fmt::format("currval of sequence \"{}\" is not yet defined in this session", sequence.name));
}

Value evaluate_lastval(Arguments /*arguments*/, const CallContext& context) {
  ExecutionContext& execution = *context.execution;
  const ObjectId id = execution.session.get_last_sequence_id();
  if (const auto value = execution.session.get_sequence_value(id)) {
    if (const SequencePtr sequence =
            CatalogReader(execution, ReadMode::kLatest).find_sequence(id)) {
      check_sequence_privilege(*sequence, kSelectPrivilege | kUsagePrivilege, execution);
      return Value::from_integer(*value);
    }
  }
  throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                  "lastval is not yet defined in this session");
}

Value evaluate_setval(Arguments arguments, const CallContext& context) {
  set_sequence_position(get_object_id(arguments[0]), arguments[1].get_integer(),
                        arguments.size() == 2 || arguments[2].get_bool(), *context.execution);
  return arguments[1];
}

TablePtr get_named_table(CatalogReader& catalog, std::string_view text) {
  const ast::RelationName name = parse_relation_name(text);
  catalog.check_schema_exists(name.schema);
  catalog.check_schema_usage(name.schema);
  return catalog.get_table(name);
}

Value get_serial_sequence(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const TablePtr table = get_named_table(catalog, arguments[0].get_string());
  const ColumnNumber number = table->get_column(arguments[1].get_string()).number;
  for (const ObjectId id : table->owned_sequence_ids) {
    const SequencePtr sequence = catalog.find_sequence(id);
    if (sequence && sequence->owner_column_number == number) {
      return Value::from_string(format_qualified_name(sequence->schema, sequence->name));
    }
  }
  return {};
}

// Descriptions of objects. As in PostgreSQL, an unknown OID gives NULL.

// A pg_node_tree value already holds SQL text.
Value get_expression_text(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const bool is_pretty = get_optional_flag(arguments, 2);
  const TablePtr table = is_pretty ? catalog.find_table(get_object_id(arguments[1])) : nullptr;
  if (table == nullptr) return arguments[0];
  return Value::from_string(reformat_node_tree(arguments[0].get_string(), *table,
                                               {catalog, *context.execution, is_pretty}));
}

Value get_index_definition(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const auto relation = catalog.find_relation(get_object_id(arguments[0]));
  const TablePtr table = relation ? catalog.find_table(relation->table_id) : nullptr;
  const IndexDefinition* index = table ? table->find_index(relation->id) : nullptr;
  if (index == nullptr) return {};
  const DeparseContext deparse_context{catalog, *context.execution,
                                       get_optional_flag(arguments, 2)};
  const auto number =
      static_cast<std::size_t>(arguments.size() > 1 ? arguments[1].get_integer() : 0);
  if (number == 0) {
    return Value::from_string(format_index_definition(*table, *index, deparse_context));
  }
  if (number <= index->keys.size()) {
    return Value::from_string(format_index_key(*table, index->keys[number - 1], deparse_context));
  }
  const std::size_t included_index = number - 1 - index->keys.size();
  if (included_index >= index->included_columns.size()) return Value::from_string("");
  return Value::from_string(format_column_names(*table, {index->included_columns[included_index]}));
}

Value get_constraint_definition(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  if (const TablePtr table = catalog.find_constraint_table(get_object_id(arguments[0]))) {
    if (const auto text = format_constraint_definition(
            *table, get_object_id(arguments[0]),
            {catalog, *context.execution, get_optional_flag(arguments, 1)})) {
      return Value::from_string(*text);
    }
  }
  return {};
}

Value get_view_definition(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const TablePtr view = context.argument_types[0] == TypeId::kText
                            ? get_named_table(catalog, arguments[0].get_string())
                            : catalog.find_table(get_object_id(arguments[0]));
  if (!view || view->view_query.is_empty()) return {};
  return Value::from_string(format_view_definition(
      *view, {catalog, *context.execution, get_optional_flag(arguments, 1)}));
}

Value get_object_comment(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const auto relation = catalog.find_relation(get_object_id(arguments[0]));
  const auto matches_catalog = [&](std::string_view name) {
    return arguments.size() == 1 || arguments[1].get_string() == name;
  };
  if (!relation) {
    const auto owners = find_key_relations(RelationKeyKind::kObjectId, arguments[0], catalog);
    for (const ObjectComment& comment :
         list_comments(catalog, owners ? *owners : catalog.list_relations())) {
      if (comment.object_id == get_object_id(arguments[0]) && matches_catalog(comment.catalog_name))
        return Value::from_string(comment.text);
    }
    return {};
  }
  if (!matches_catalog("pg_class")) return {};
  if (relation->kind == RelationKind::kSequence) {
    const SequencePtr sequence = catalog.find_sequence(relation->id);
    return sequence ? make_comment_value(sequence->comment) : Value();
  }
  const TablePtr table = catalog.find_table(relation->table_id);
  if (!table) return {};
  const IndexDefinition* index = table->find_index(relation->id);
  return make_comment_value(index != nullptr ? index->comment : table->comment);
}

Value get_column_comment(Arguments arguments, const CallContext& context) {
  const TablePtr table = CatalogReader(*context.execution).find_table(get_object_id(arguments[0]));
  const std::int64_t number = arguments[1].get_integer();
  if (!table || number < 1 || number > std::ssize(table->columns)) return {};
  return make_comment_value(table->get_column(static_cast<ColumnNumber>(number)).comment);
}

// Describes a kind of object that cannot exist, so that every OID is unknown.
Value describe_absent_object(Arguments /*arguments*/, const CallContext& /*context*/) { return {}; }

Value export_snapshot(Arguments /*arguments*/, const CallContext& context) {
  return Value::from_string(context.execution->session.export_snapshot());
}

// Splits each element of the form name=value.
std::unique_ptr<RowGenerator> list_options(Arguments arguments, const CallContext& /*context*/) {
  return make_row_generator(
      [options = arguments[0], index = std::size_t{0}](std::span<Value> row) mutable {
        if (index == options.get_elements().size()) return false;
        const Value& option = options.get_elements()[index++];
        if (option.is_null())
          throw_sql_error(sqlstate::kNullValueNotAllowed,
                          "null array element not allowed in this context");
        const std::string_view text = option.get_string();
        const std::size_t offset = text.find('=');
        row[0] = Value::from_string(text.substr(0, offset));
        row[1] = offset == std::string_view::npos ? Value()
                                                  : Value::from_string(text.substr(offset + 1));
        return true;
      });
}

// There is no logical replication.
std::unique_ptr<RowGenerator> list_keywords(Arguments /*arguments*/,
                                            const CallContext& /*context*/) {
  return make_row_generator([index = 0](std::span<Value> row) mutable {
    const std::optional<std::string_view> keyword = find_keyword(index++);
    if (keyword) row[0] = Value::from_string(*keyword);
    return keyword.has_value();
  });
}

}  // namespace

FunctionTable make_catalog_functions() {
  using enum TypeId;
  constexpr Volatility kStable = Volatility::kStable;
  constexpr Volatility kVolatile = Volatility::kVolatile;
  return {
      .functions =
          {
              {"nextval", {kRegclass}, kInt8, evaluate_nextval, kVolatile},
              {"currval", {kRegclass}, kInt8, evaluate_currval, kVolatile},
              {"lastval", {}, kInt8, evaluate_lastval, kVolatile},
              {"setval", {kRegclass, kInt8}, kInt8, evaluate_setval, kVolatile},
              {"setval", {kRegclass, kInt8, kBool}, kInt8, evaluate_setval, kVolatile},
              {"pg_get_serial_sequence", {kText, kText}, kText, get_serial_sequence, kStable},

              {"pg_get_expr", {kPgNodeTree, kOid}, kText, get_expression_text, kStable},
              {"pg_get_expr", {kPgNodeTree, kOid, kBool}, kText, get_expression_text, kStable},
              {"pg_get_indexdef", {kOid}, kText, get_index_definition, kStable},
              {"pg_get_indexdef", {kOid, kInt4, kBool}, kText, get_index_definition, kStable},
              {"pg_get_constraintdef", {kOid}, kText, get_constraint_definition, kStable},
              {"pg_get_constraintdef", {kOid, kBool}, kText, get_constraint_definition, kStable},
              {"pg_get_viewdef", {kOid}, kText, get_view_definition, kStable},
              {"pg_get_viewdef", {kOid, kBool}, kText, get_view_definition, kStable},
              {"pg_get_viewdef", {kText}, kText, get_view_definition, kStable},
              {"pg_get_viewdef", {kText, kBool}, kText, get_view_definition, kStable},
              {"obj_description", {kOid}, kText, get_object_comment, kStable},
              {"obj_description", {kOid, kName}, kText, get_object_comment, kStable},
              {"col_description", {kOid, kInt4}, kText, get_column_comment, kStable},
              {"shobj_description", {kOid, kName}, kText, describe_absent_object, kStable},
              {"pg_export_snapshot", {}, kText, export_snapshot, kVolatile},

              {"pg_get_ruledef", {kOid, kBool}, kText, describe_absent_object, kStable},
              {"pg_get_statisticsobjdef_columns", {kOid}, kText, describe_absent_object, kStable},
              {.name = "pg_options_to_table",
               .parameter_types = {kTextArray},
               .result_type = kRecord,
               .create_generator = list_options,
               .output_columns = {{"option_name", kText}, {"option_value", kText}}},
              {.name = "pg_get_keywords",
               .result_type = kText,
               .create_generator = list_keywords,
               .output_columns = {{"word", kText}}},
          },
      .internal_functions = {&get_identity_function()}};
}

}  // namespace holdfast::sql

#include "sql/resolver/record_types.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "sql/catalog/enums.h"
#include "sql/parser/sql_text.h"
#include "sql/resolved/row_types.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/literals.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// In PostgreSQL, the data decides whether a mismatch after the first field is an error.
SqlError make_mismatch_error(std::span<const RecordField> left,
                             std::span<const RecordField> right) {
  if (left.empty() || right.empty() || left[0].type_id == right[0].type_id) {
    return {.sqlstate = sqlstate::kFeatureNotSupported,
            .message = "sorting or grouping records with different field types is not supported"};
  }
  return {.sqlstate = sqlstate::kDatatypeMismatch,
          .message =
              fmt::format("cannot compare dissimilar column types {} and {} at record column 1",
                          format_type_name(left[0].type_id), format_type_name(right[0].type_id))};
}

}  // namespace

void append_field(RowType& row_type, std::string name, const ValueType& type) {
  check_output_count(row_type.fields.size() + 1);
  const auto number = static_cast<ColumnNumber>(row_type.fields.size() + 1);
  row_type.fields.push_back({name.empty() ? fmt::format("f{}", number) : std::move(name), number,
                             type.id, type.modifier, type.collation.collation});
}

ValueType make_record_type(RowType row_type) {
  return {.id = TypeId::kRecord, .row_type = std::make_shared<const RowType>(std::move(row_type))};
}

std::shared_ptr<const RowType> unify_row_types(ResolverState& state, ResolvedList& alternatives) {
  std::shared_ptr<const RowType> row_type;
  std::vector<RecordField> first_fields;
  bool are_all_known = true;
  for (const ResolvedPtr& alternative : alternatives) {
    if (alternative->type.row_type == nullptr) {
      are_all_known &= is_null_constant(*alternative);
      continue;
    }
    state.check_interrupts();
    std::vector<RecordField> fields =
        list_row_fields(*alternative->type.row_type, state.context.catalog);
    if (row_type == nullptr) {
      row_type = alternative->type.row_type;
      first_fields = std::move(fields);
    } else if (!std::ranges::equal(first_fields, fields, {}, &RecordField::type_id,
                                   &RecordField::type_id)) {
      state.record_key_error = make_mismatch_error(first_fields, fields);
      return nullptr;
    } else {
      // DDL can change the columns of one table without those of the other alternative.
      are_all_known &= row_type->table_id == alternative->type.row_type->table_id;
    }
  }
  if (!are_all_known) return nullptr;
  for (ResolvedPtr& alternative : alternatives) {
    if (alternative->type.row_type != nullptr) continue;
    alternative = make_null_constant({.id = TypeId::kRecord, .row_type = row_type});
  }
  return row_type;
}

void check_record_key(const ResolverState& state, const ValueType& type) {
  if (!state.record_key_error || type.row_type != nullptr) return;
  if (type.id == TypeId::kRecord || get_element_type(type.id) == TypeId::kRecord) {
    throw SqlException(*state.record_key_error);
  }
}

TablePtr find_row_type(const ast::TypeName& name, CatalogReader& catalog) {
  if (name.is_array || !name.modifiers.empty() || find_type(name.schema, name.name, catalog))
    return nullptr;
  const std::optional<RelationEntry> relation = catalog.find_relation(name.schema, name.name);
  return relation ? catalog.find_table(relation->id) : nullptr;
}

ResolvedPtr cast_to_row_type(const ResolverState& state, const ResolvedPtr& value,
                             const TableDefinition& table, ast::Location location) {
  if (is_null_constant(*value) && value->type.id == TypeId::kUnknown) {
    return make_null_constant(make_record_type({.table_id = table.id}));
  }
  const auto is_same_field = [](const RecordField& left, const RecordField& right) {
    return left.name == right.name && left.type_id == right.type_id;
  };
  if (value->type.row_type != nullptr &&
      std::ranges::equal(list_row_fields(*value->type.row_type, state.context.catalog),
                         list_row_fields(table), is_same_field)) {
    return value;
  }
  throw_error_at(location, sqlstate::kFeatureNotSupported,
                 fmt::format("a cast of another value than its row to type {} is not supported",
                             format_identifier(table.name)));
}

ResolvedPtr select_record_field(const ResolverState& state, const ResolvedPtr& record,
                                std::string_view name, ast::Location location) {
  if (record->type.id != TypeId::kRecord) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   fmt::format("column notation .{} applied to type {}, which is not a composite "
                               "type",
                               name, format_type_name(record->type.id)));
  }
  if (record->type.row_type == nullptr)
    throw_unsupported("field selection from this kind of record");
  const std::vector<RecordField> fields =
      list_row_fields(*record->type.row_type, state.context.catalog);
  const auto field = std::ranges::find(fields, name, &RecordField::name);
  if (field == fields.end()) {
    throw_error_at(location, sqlstate::kUndefinedColumn,
                   fmt::format("could not identify column \"{}\" in record data type", name));
  }
  return make_resolved(resolved::FieldSelection{field->number},
                       make_value_type({field->type_id}, DerivedCollation{field->collation}),
                       {record}, location);
}

}  // namespace holdfast::sql

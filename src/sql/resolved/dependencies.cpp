#include "sql/resolved/dependencies.h"

#include "sql/catalog/extensions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolved/used_columns.h"
#include "sql/types/type_info.h"
#include "sql/types/type_oid.h"

namespace holdfast::sql {
namespace {

class DependencyCollector {
 public:
  explicit DependencyCollector(ObjectId table_id) : table_id_(table_id) {}

  template <typename Tree>
  TreeDependencies collect_from_tree(const Tree& tree) && {
    visit_nodes(tree, {std::bind_front(&DependencyCollector::add_expression, this),
                       std::bind_front(&DependencyCollector::add_query, this)});
    return std::move(dependencies_);
  }

 private:
  void add_query(const ResolvedQuery& query) {
    for (const resolved::Relation& relation : query.relations) {
      if (const auto* table = std::get_if<resolved::Table>(&relation.source)) {
        dependencies_.relation_ids.insert(table->id);
      } else if (const auto* functions = std::get_if<resolved::FunctionTable>(&relation.source)) {
        add_column_definitions(*functions);
      }
    }
    PrivilegesByPart written_columns;
    if (query.has_write()) collect_used_columns(query, written_columns);
    for (const auto& [column, privileges] : written_columns)
      add_column(column.first, column.second);
    dependencies_.primary_key_table_ids.insert(query.primary_key_table_ids.begin(),
                                               query.primary_key_table_ids.end());
  }

  void add_expression(const ResolvedExpression& expression, EnclosingQueries queries) {
    if (const auto* column = expression.find_node<resolved::Column>()) {
      add_column(*column, queries);
    } else if (const auto* field = expression.find_node<resolved::FieldSelection>()) {
      add_column(expression.arguments[0]->type.row_type->table_id, field->number);
    } else if (const auto* cast = expression.find_node<resolved::Cast>()) {
      add_domain(cast->domain_id);
    } else if (const auto* builtin_call = expression.find_node<resolved::Call>()) {
      if (const Function* function =
              get_function_registry().find_function(builtin_call->function_id))
        dependencies_.extensions.insert(get_owning_extension(*function));
    } else if (const auto* call = expression.find_node<resolved::RoutineCall>()) {
      dependencies_.routine_ids.insert(call->routine_id);
      for (const ObjectId domain_id : call->input_domain_ids) add_domain(domain_id);
    } else if (const auto* aggregate = expression.find_node<resolved::AggregateCall>()) {
      if (aggregate->routine_id != kNoObject)
        dependencies_.routine_ids.insert(aggregate->routine_id);
      for (const ObjectId domain_id : aggregate->input_domain_ids) add_domain(domain_id);
    } else if (const auto* constant = expression.find_node<resolved::Constant>()) {
      add_constant(expression.type.id, constant->value);
    }
    // The type of any other node follows from those of its columns and arguments.
    if (!expression.has_node<resolved::Constant, resolved::Cast, resolved::ArrayConstructor,
                             resolved::RowConstructor>())
      return;
    dependencies_.add_type(expression.type.id);
    if (expression.type.row_type != nullptr && expression.type.row_type->table_id != kNoObject) {
      dependencies_.relation_ids.insert(expression.type.row_type->table_id);
    }
  }

  void add_column(const resolved::Column& column, EnclosingQueries queries) {
    const auto [levels_up, relation_index] = column.relation;
    if (levels_up == queries.size()) return add_column(table_id_, column.number);
    const auto& source = queries[queries.size() - 1 - levels_up]->relations[relation_index].source;
    if (const auto* table = std::get_if<resolved::Table>(&source))
      return add_column(table->id, column.number);
    const auto* functions = std::get_if<resolved::FunctionTable>(&source);
    if (functions == nullptr) return;
    auto field_index = static_cast<std::size_t>(column.number - 1);
    for (std::size_t index = 0; index < functions->expansions.size(); ++index) {
      const std::vector<RecordField>& fields = functions->expansions[index].fields;
      const auto& row_type = functions->calls[index]->type.row_type;
      if (field_index < fields.size() && row_type != nullptr)
        add_column(row_type->table_id, fields[field_index].number);
      const std::size_t column_count = std::max<std::size_t>(fields.size(), 1);
      if (field_index < column_count) return;
      field_index -= column_count;
    }
  }

  void add_column_definitions(const resolved::FunctionTable& functions) {
    for (const std::uint32_t index : functions.defined_call_indexes) {
      if (index >= functions.expansions.size()) continue;
      for (const RecordField& field : functions.expansions[index].fields)
        add_domain(field.domain_id != kNoObject ? field.domain_id : field.element_domain_id);
    }
  }

  void add_domain(ObjectId domain_id) {
    if (domain_id != kNoObject) dependencies_.relation_ids.insert(domain_id);
  }

  void add_column(ObjectId table_id, ColumnNumber number) {
    if (table_id != kNoObject) dependencies_.columns.emplace(table_id, number);
  }

  // As in PostgreSQL, the elements of an array are no dependencies.
  void add_constant(TypeId type, const Value& value) {
    if (value.is_null()) return;
    if (type == TypeId::kRegclass) {
      dependencies_.relation_ids.insert(static_cast<ObjectId>(value.get_integer()));
    } else if (type == TypeId::kRegnamespace) {
      dependencies_.schema_ids.insert(static_cast<ObjectId>(value.get_integer()));
    } else if (type == TypeId::kRegtype) {
      dependencies_.add_type(get_type_by_oid(value.get_integer()));
    }
  }

  ObjectId table_id_;
  TreeDependencies dependencies_;
};

TreeDependencies list_unresolved_dependencies(const std::optional<Refusal>& refusal) {
  TreeDependencies dependencies;
  if (!refusal) return dependencies;
  for (const auto& [relation_id, column_number] : refusal->referenced_columns) {
    if (column_number == 0) {
      dependencies.relation_ids.insert(relation_id);
    } else {
      dependencies.columns.emplace(relation_id, column_number);
    }
  }
  return dependencies;
}

}  // namespace

void TreeDependencies::add_type(TypeId type) {
  extensions.insert(get_owning_extension(type));
  if (!is_user_type(type)) return;
  (has_row_elements(type) ? relation_ids : enum_ids).insert(get_definition_id(type));
}

TreeDependencies collect_dependencies(const StoredExpression& expression, ObjectId table_id) {
  if (expression.bytes.empty()) return list_unresolved_dependencies(expression.refusal);
  return DependencyCollector(table_id).collect_from_tree(*decode_expression(expression));
}

TreeDependencies collect_dependencies(const StoredQuery& query) {
  if (query.bytes.empty()) return list_unresolved_dependencies(query.refusal);
  return DependencyCollector(kNoObject).collect_from_tree(*decode_query(query));
}

}  // namespace holdfast::sql

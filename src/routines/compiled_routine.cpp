#include "routines/compiled_routine.h"

#include "common/overloaded.h"
#include "routines/program_parser.h"
#include "sql/binder/domain_lowering.h"
#include "sql/catalog/routines.h"
#include "sql/resolver/binding_context.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {
namespace {

using sql::ResolvedType;

// `collation` receives that of a referenced column or variable.
ResolvedType resolve_reference(const TypeReference& reference, const CompiledRoutine& routine,
                               sql::Collation& collation, sql::CatalogReader& catalog) {
  const std::vector<std::string>& names = reference.names;
  if (reference.is_row) {
    return {sql::make_row_type(
        sql::get_row_relation({names.size() > 1 ? names[names.size() - 2] : "", names.back()},
                              catalog)
            ->id)};
  }
  if (const auto match = routine.program.find_variable(reference.scope, names)) {
    const VariableType& type = routine.variable_types[match->variable];
    collation = type.collation;
    if (match->name_count == names.size())
      return {type.id, type.modifier, type.domain_id, type.element_domain_id};
    if (const auto index = type.layout ? type.layout->find_field(names.back()) : std::nullopt) {
      const sql::RecordField& field = type.layout->fields[*index];
      collation = field.collation;
      return {field.type_id, field.type_modifier, field.domain_id};
    }
  }
  const sql::ColumnDefinition column = sql::get_referenced_column(names, catalog);
  collation = column.get_collation();
  return {column.type_id, column.type_modifier, column.domain_id};
}

ResolvedType resolve_declared_type(const VariableDeclaration& declaration,
                                   const CompiledRoutine& routine, sql::Collation& collation,
                                   sql::CatalogReader& catalog) {
  return std::visit(
      Overloaded{[](TypeId type) { return ResolvedType{type}; },
                 [&](const sql::ast::TypeName& name) {
                   const ResolvedType type = sql::resolve_type_or_domain(name, catalog);
                   if (type.type_id == TypeId::kRecord ||
                       sql::get_type_info(type.type_id).category != sql::TypeCategory::kPseudo)
                     return type;
                   sql::throw_formatted_error(
                       sqlstate::kFeatureNotSupported, "variable \"{}\" has pseudo-type {}",
                       declaration.name, sql::format_type_name(type.type_id));
                 },
                 [&](const TypeReference& reference) {
                   ResolvedType type = resolve_reference(reference, routine, collation, catalog);
                   if (reference.is_array && type.domain_id != sql::kNoObject)
                     throw_unsupported("an array of a domain");
                   if (reference.is_array && !sql::is_array_type(type.type_id))
                     type.type_id = sql::get_array_type(type.type_id);
                   return type;
                 },
                 [&](ParameterType type) -> ResolvedType {
                   if (routine.trigger_table_id != sql::kNoObject)
                     return {sql::make_row_type(routine.trigger_table_id)};
                   if (!type.parameter_index)
                     return {.type_id = routine.result_type.id,
                             .domain_id = routine.result_type.domain_id,
                             .element_domain_id = routine.result_type.element_domain_id};
                   const sql::RoutineParameter& parameter =
                       routine.definition->parameters[*type.parameter_index];
                   return {.type_id = sql::instantiate_type(parameter.type_id, *routine.definition,
                                                            routine.input_types),
                           .domain_id = sql::get_parameter_domain(parameter, *routine.definition,
                                                                  routine.input_domain_ids),
                           .element_domain_id = sql::instantiate_element_domain(
                               parameter.type_id, *routine.definition, routine.input_domain_ids)};
                 }},
      declaration.type);
}

// Adds the row type to `layouts`.
VariableType describe_type(ResolvedType type, RowLayoutSet& layouts, sql::CatalogReader& catalog) {
  layouts.add_type(type.type_id, catalog);
  const sql::ObjectId domain_id =
      type.domain_id != sql::kNoObject ? type.domain_id : type.element_domain_id;
  return {.id = type.type_id,
          .modifier = sql::find_domain_modifier(domain_id, catalog).value_or(type.type_modifier),
          .layout = layouts.find_layout(type.type_id),
          .domain_id = type.domain_id,
          .element_domain_id = type.element_domain_id};
}

// For an array of a domain, the result's domain is that of the elements.
ResolvedType resolve_argument_type(TypeId type, sql::CatalogReader& catalog) {
  if (!sql::is_user_array_type(type)) return sql::resolve_declared_type(type, catalog);
  ResolvedType result = sql::resolve_declared_type(sql::get_element_type(type), catalog);
  result.type_id = sql::get_array_type(result.type_id);
  return result;
}

std::string describe_routine(const sql::RoutineDefinition& definition,
                             sql::CatalogReader& catalog) {
  if (definition.language == sql::RoutineLanguage::kSql)
    return fmt::format("SQL function \"{}\"", definition.name);
  return "PL/pgSQL function " + (definition.id == sql::kNoObject
                                     ? definition.name
                                     : sql::format_routine_signature(definition, catalog));
}

}  // namespace

CompiledPtr compile_routine(sql::RoutinePtr definition, const CallSignature& signature,
                            sql::CatalogReader& catalog, ExecutionContext& context) {
  const auto routine = std::make_shared<CompiledRoutine>(CompiledRoutine{
      .definition = std::move(definition),
      .argument_types = {signature.argument_types.begin(), signature.argument_types.end()},
      .collation = signature.collation,
      .trigger_table_id = signature.trigger_table_id});
  const sql::RoutineDefinition& source = *routine->definition;
  routine->program = parse_program(source, [&] { context.access.check_interrupts(); });
  routine->description = describe_routine(source, catalog);
  for (const TypeId declared_type : routine->argument_types) {
    const ResolvedType type = resolve_argument_type(declared_type, catalog);
    routine->input_types.push_back(type.type_id);
    routine->input_domain_ids.push_back(type.domain_id);
  }
  const auto layouts = std::make_shared<RowLayoutSet>();
  routine->result_type = describe_type(
      {.type_id = sql::instantiate_type(source.result_type, source, routine->input_types),
       .domain_id = sql::get_result_domain(source, routine->input_domain_ids),
       .element_domain_id =
           sql::instantiate_element_domain(source.result_type, source, routine->input_domain_ids)},
      *layouts, catalog);
  if (source.result_type == TypeId::kRecord && source.has_output_parameter()) {
    std::vector<sql::RecordField> fields =
        sql::list_output_fields(source, routine->input_types, routine->input_domain_ids);
    for (sql::RecordField& field : fields) {
      field.type_modifier = describe_type({field.type_id, field.type_modifier, field.domain_id,
                                           field.element_domain_id},
                                          *layouts, catalog)
                                .modifier;
    }
    routine->result_type.layout =
        std::make_shared<const RowLayout>(TypeId::kRecord, std::move(fields));
  }
  for (VariableIndex index = 0; index < source.parameters.size(); ++index) {
    if (sql::is_input_mode(source.parameters[index].mode))
      routine->input_variables.push_back(index);
    if (sql::is_output_mode(source.parameters[index].mode))
      routine->output_variables.push_back(index);
  }
  routine->variable_types.assign(signature.variable_types.begin(), signature.variable_types.end());
  for (const VariableDeclaration& declaration :
       std::span(routine->program.variables).subspan(signature.variable_types.size())) {
    // As in PostgreSQL, the collations of a RETURN or BEGIN ATOMIC body do not depend on the call.
    sql::Collation collation =
        source.body_form == sql::BodyForm::kString ? signature.collation : sql::Collation::kDefault;
    const ResolvedType type = resolve_declared_type(declaration, *routine, collation, catalog);
    routine->variable_types.emplace_back(describe_type(type, *layouts, catalog)).collation =
        collation;
  }
  for (const EmbeddedSql& statement : routine->program.statements)
    routine->statements.emplace_back(statement);
  layouts->read_set = routine->read_set = catalog.get_read_set();
  routine->layouts = layouts;
  return routine;
}

}  // namespace holdfast::routines

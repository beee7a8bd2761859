#pragma once

#include "sql/catalog/catalog_reader.h"
#include "sql/resolved/resolved_expression.h"

namespace holdfast::sql {

// Looks up built-in and stored routines alike. The functions may suspend.

// Returns null for an unknown `id`.
RoutinePtr find_routine(ObjectId id, CatalogReader& catalog);
// Returns the overloads of `name`. An empty `schema` stands for the search path, in which a routine
// hides the later ones with the same input types.
std::vector<RoutinePtr> find_routines(std::string_view schema, std::string_view name,
                                      CatalogReader& catalog);
// The read set does not cover this.
std::vector<RoutinePtr> list_all_routines(CatalogReader& catalog);

// A cast is a routine of pg_catalog with this name. Its parameters have the source and target
// types.
std::string make_cast_name(TypeId source_type);
std::vector<RoutinePtr> list_declared_casts(TypeId source_type, CatalogReader& catalog);
// Returns null unless CREATE CAST has declared one, other than those in EnumDefinition::casts.
RoutinePtr find_declared_cast(TypeId source_type, TypeId target_type, CatalogReader& catalog);

// Throws 42883 if the routine has been dropped.
RoutinePtr get_called_routine(const resolved::RoutineCall& call, CatalogReader& catalog);
// Returns the value of each input parameter: one of the call's `arguments`, or its default.
ResolvedList list_routine_inputs(const RoutineDefinition& routine,
                                 const resolved::RoutineCall& call, const ResolvedList& arguments);

bool is_polymorphic_type(TypeId type);
// Returns what `type`, which may be polymorphic, stands for if the inputs have `input_types`.
TypeId instantiate_type(TypeId type, const RoutineDefinition& routine,
                        std::span<const TypeId> input_types);
// Returns whether `type` is polymorphic, and can stand for a domain.
bool can_stand_for_domain(TypeId type);
// Returns whether `type` is a polymorphic array, whose elements can have a domain.
bool is_polymorphic_array(TypeId type);
// Returns whether both types are polymorphic, and one determines the other in a call.
bool are_in_one_family(TypeId left, TypeId right);
// Returns the domain that `type` stands for, or kNoObject. See RoutineCall::input_domain_ids.
ObjectId instantiate_domain(TypeId type, const RoutineDefinition& routine,
                            std::span<const ObjectId> input_domain_ids);
// The same for the elements of `type`.
ObjectId instantiate_element_domain(TypeId type, const RoutineDefinition& routine,
                                    std::span<const ObjectId> input_domain_ids);
// Like instantiate_domain(), but these also return the declared domain of `parameter` or of the
// result.
ObjectId get_parameter_domain(const RoutineParameter& parameter, const RoutineDefinition& routine,
                              std::span<const ObjectId> input_domain_ids);
ObjectId get_result_domain(const RoutineDefinition& routine,
                           std::span<const ObjectId> input_domain_ids);
std::vector<RecordField> list_output_fields(const RoutineDefinition& routine,
                                            std::span<const TypeId> input_types,
                                            std::span<const ObjectId> input_domain_ids = {});
// Returns the table, view or composite type of `name%ROWTYPE`.
TablePtr get_row_relation(const ast::RelationName& name, CatalogReader& catalog);
// Returns the column of `table.column%TYPE`.
ColumnDefinition get_referenced_column(std::span<const std::string> names, CatalogReader& catalog);

bool is_routine_visible(const RoutineDefinition& routine, CatalogReader& catalog);
// Qualifies the name unless `routine` is visible.
std::string format_routine_name(const RoutineDefinition& routine, CatalogReader& catalog);
// Returns the text of a regprocedure, such as `sales.book(integer,text)`.
std::string format_routine_signature(const RoutineDefinition& routine, CatalogReader& catalog);

}  // namespace holdfast::sql

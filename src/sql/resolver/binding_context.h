#pragma once

#include <span>
#include <string_view>

#include "sql/catalog/catalog_reader.h"
#include "sql/functions/function_registry.h"
#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

class ReleasedTextRules;

// The values of a statement's parameters, with their declared types in parallel.
struct ParameterValues {
  std::span<const TypeId> types;
  std::span<const Value> values;
};

// Resolution and lowering may suspend. They record the entries that they depend on in `catalog`.
struct BindingContext {
  const FunctionRegistry& functions;
  CatalogReader& catalog;
  ExecutionContext& execution;
  ParameterValues constant_parameters;  // For a plan that runs once. They become constants.
  ReleasedTextRules* released_text_rules = nullptr;  // Set only by the catalog's migration.
};

struct ResolvedType {
  TypeId type_id = TypeId::kUnspecified;
  TypeModifier type_modifier = kNoTypeModifier;
  ObjectId domain_id = kNoObject;          // If set, the other members describe its base type.
  ObjectId element_domain_id = kNoObject;  // If set, they describe an array of its base type.
};

// Replaces a domain with its base type. Throws 0A000 if that would lose a constraint.
ResolvedType resolve_type_name(const ast::TypeName& name, CatalogReader& catalog);
// For a caller that enforces the constraints of ResolvedType::domain_id.
ResolvedType resolve_type_or_domain(const ast::TypeName& name, CatalogReader& catalog);
// The inverse of get_declared_type(). Throws 42704 if a row type or a domain has been dropped.
ResolvedType resolve_declared_type(TypeId declared_type, CatalogReader& catalog);

// The surroundings of an expression outside a query.
struct ExpressionOptions {
  // Names the construct in error messages: "check constraints", "DEFAULT expressions",
  // "column generation expressions", "index expressions", "index predicates",
  // "transform expressions" or "EXECUTE parameters".
  std::string_view construct;
  // The columns in scope. Without a table, a column reference is an error.
  const TableDefinition* table = nullptr;
  // The result gets an assignment cast to this type, or fails with 42804. With kUnspecified it
  // keeps its own type, and an untyped literal becomes text.
  TypeId target_type = TypeId::kUnspecified;
  TypeModifier target_modifier = kNoTypeModifier;
  std::string_view target_column_name;  // For the 42804 message. May be empty.
};

}  // namespace holdfast::sql

#include "sql/catalog/index_versions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/overloaded.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/types/unicode.h"

namespace holdfast::sql {
namespace {

// Increment it when the result of an immutable function changes, and list the function below.
constexpr int kFunctionRevision = 1;

constexpr auto kVersionedNames = std::to_array<std::string_view>({"lower",
                                                                  "upper",
                                                                  "initcap",
                                                                  "~~*",
                                                                  "!~~*",
                                                                  "~",
                                                                  "!~",
                                                                  "~*",
                                                                  "!~*",
                                                                  "regexp_like",
                                                                  "regexp_match",
                                                                  "regexp_replace",
                                                                  "regexp_split_to_array",
                                                                  "substring",
                                                                  "timezone",
                                                                  "regexp_count",
                                                                  "regexp_instr",
                                                                  "regexp_substr",
                                                                  "date_trunc",
                                                                  "to_char"});

bool is_versioned_name(std::string_view name) {
  return std::ranges::count(kVersionedNames, name) > 0;
}

bool is_versioned_node(const ast::Expression& expression) {
  return std::visit(
      Overloaded{
          [](const ast::FunctionCall& node) { return is_versioned_name(node.name); },
          [](const ast::OperatorCall& node) { return is_versioned_name(node.name); },
          [](const ast::ArrayComparison& node) { return is_versioned_name(node.operator_name); },
          [](const ast::Subscript&) { return true; },
          // A timestamp with this zone abbreviation.
          [](const ast::Literal& node) {
            return absl::StrContains(absl::AsciiStrToLower(node.text), "msk");
          },
          [](const auto&) { return false; }},
      expression.node);
}

bool has_versioned_node(const std::string& stored_text) {
  if (stored_text.empty()) return false;
  bool is_found = false;
  format_expression(*parse_expression(stored_text), [&](const ast::Expression& node) {
    is_found |= is_versioned_node(node);
    return std::nullopt;
  });
  return is_found;
}

bool is_writing_action(ReferentialAction action) {
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

}  // namespace

std::string get_function_version() {
  return std::to_string(kFunctionRevision) + ", Unicode " + get_unicode_version();
}

bool calls_versioned_function(const IndexDefinition& index) {
  return has_versioned_node(index.predicate) ||
         std::ranges::any_of(index.keys, has_versioned_node, &IndexKey::expression);
}

bool is_index_outdated(const IndexDefinition& index, CatalogReader& catalog) {
  return calls_versioned_function(index) &&
         catalog.find_index_version(index.id) != get_function_version();
}

std::vector<ObjectId> find_outdated_tables(std::vector<ObjectId> table_ids,
                                           CatalogReader& catalog) {
  std::set<ObjectId> visited_ids;
  std::vector<ObjectId> outdated_ids;
  while (!table_ids.empty()) {
    const TablePtr table = catalog.find_table(table_ids.back());
    table_ids.pop_back();
    if (table == nullptr || !visited_ids.insert(table->id).second) continue;
    if (std::ranges::any_of(table->indexes,
                            [&](const auto& index) { return is_index_outdated(index, catalog); })) {
      outdated_ids.push_back(table->id);
    }
    for (const ForeignKeyReference& reference : table->referencing_foreign_keys) {
      const TablePtr owner = catalog.find_table(reference.table_id);
      const ForeignKeyDefinition* key =
          owner ? owner->find_foreign_key(reference.constraint_id) : nullptr;
      if (key != nullptr &&
          (is_writing_action(key->on_update) || is_writing_action(key->on_delete))) {
        table_ids.push_back(owner->id);
      }
    }
  }
  std::ranges::sort(outdated_ids);
  return outdated_ids;
}

}  // namespace holdfast::sql

#include "sql/catalog/index_versions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/overloaded.h"
#include "sql/catalog/expression_upgrade.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/unicode.h"

namespace holdfast::sql {
namespace {

// When the result of an immutable function changes, list it under a new revision.
constexpr auto kFirstRevisionNames = std::to_array<std::string_view>(
    {"lower", "upper", "initcap", "~~*", "!~~*", "~", "!~", "~*", "!~*", "regexp_like",
     "regexp_split_to_array", "regexp_count", "similar_to_escape", "timezone", "date_trunc",
     "to_char", "jsonb_extract_path", "jsonb_extract_path_text"});
constexpr auto kSecondRevisionNames = std::to_array<std::string_view>(
    {"regexp_match", "regexp_replace", "regexp_instr", "regexp_substr", "substring", "#>", "#>>",
     "json_extract_path", "json_extract_path_text", "ln", "log", "log10"});

int get_name_revision(std::string_view name) {
  if (std::ranges::count(kSecondRevisionNames, name) > 0) return 2;
  return std::ranges::count(kFirstRevisionNames, name) > 0 ? 1 : 0;
}

// The literal may be a time with a decimal point, with AM or PM, or in the zone MSK.
int get_literal_revision(const ast::Literal& literal) {
  const std::string text = absl::AsciiStrToLower(literal.text);
  const auto has_part = [&](const char* part) { return absl::StrContains(text, part); };
  const std::size_t colon_offset = text.find(':');
  if (colon_offset != std::string::npos) {
    const std::size_t end_offset = text.find_first_not_of("0123456789", colon_offset + 1);
    const bool has_decimal_point = end_offset != std::string::npos && text[end_offset] == '.';
    if (has_decimal_point || has_part("am") || has_part("pm")) return 2;
  }
  return has_part("msk") ? 1 : 0;
}

// Returns the argument that names the time zone of a call, without its casts, or null.
const ast::Expression* find_zone_argument(const ast::Expression& expression) {
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  if (call == nullptr) return nullptr;
  const ast::Expression* argument = nullptr;
  if (call->name == "timezone" && call->arguments.size() == 2) argument = call->arguments[0].get();
  if (call->name == "date_trunc" && call->arguments.size() == 3)
    argument = call->arguments[2].get();
  while (argument != nullptr && std::holds_alternative<ast::Cast>(argument->node))
    argument = std::get<ast::Cast>(argument->node).operand.get();
  return argument;
}

int get_node_revision(const ast::Expression& expression) {
  if (find_cross_type_nullif(expression) != nullptr) return 2;
  if (const ast::Expression* zone = find_zone_argument(expression)) {
    const auto* name = std::get_if<ast::Literal>(&zone->node);
    if (name == nullptr || has_changing_offset(name->text)) return 3;
  }
  return std::visit(
      Overloaded{
          [](const ast::FunctionCall& node) { return get_name_revision(node.name); },
          [](const ast::OperatorCall& node) { return get_name_revision(node.name); },
          [](const ast::ArrayComparison& node) { return get_name_revision(node.operator_name); },
          [](const ast::Subscript& node) { return node.is_next_dimension ? 2 : 1; },
          [](const ast::Literal& node) { return get_literal_revision(node); },
          [](const auto&) { return 0; }},
      expression.node);
}

std::string format_zone_versions(std::string_view text) {
  std::string versions;
  for (const absl::TimeZone zone : list_installed_zones(text))
    versions += fmt::format(", {} {:x}", zone.name(), hash_zone_rules(zone));
  return versions;
}

// Returns an empty string if `expression` reads no installed time zone.
std::string format_zone_version(const ast::Expression& expression) {
  // Earlier releases stored a timestamp as it was written, with the name of its zone.
  if (const auto* literal = std::get_if<ast::Literal>(&expression.node)) {
    const bool has_digit = std::ranges::any_of(literal->text, absl::ascii_isdigit);
    return has_digit ? format_zone_versions(literal->text) : "";
  }
  const ast::Expression* argument = find_zone_argument(expression);
  if (argument == nullptr) return "";
  const auto* literal = std::get_if<ast::Literal>(&argument->node);
  if (literal == nullptr) return fmt::format(", all zones {:x}", hash_all_zone_rules());
  return format_zone_versions(literal->text);
}

bool has_upgraded_text(const TableDefinition& table, ObjectId object_id) {
  return std::ranges::count(table.extension->text->upgrade->outdated_ids, object_id) > 0;
}

bool is_writing_action(ReferentialAction action) {
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

}  // namespace

std::optional<std::string> find_function_version(const IndexDefinition& index) {
  int revision = 0;
  std::string zone_versions;
  const auto add_expression = [&](const std::string& stored_text) {
    if (stored_text.empty()) return;
    format_expression(*parse_expression(stored_text), [&](const ast::Expression& node) {
      revision = std::max(revision, get_node_revision(node));
      zone_versions += format_zone_version(node);
      return std::nullopt;
    });
  };
  add_expression(index.predicate);
  for (const IndexKey& key : index.keys) add_expression(key.expression);
  if (revision == 0 && zone_versions.empty()) return std::nullopt;
  return fmt::format("{}, Unicode {}{}", revision, get_unicode_version(), zone_versions);
}

bool is_check_outdated(const TableDefinition& table, const CheckDefinition& check,
                       CatalogReader& catalog) {
  return has_upgraded_text(table, check.id) ||
         (may_need_upgrade(check.expression) && !catalog.find_index_version(check.id));
}

bool has_outdated_object(const TableDefinition& table, CatalogReader& catalog) {
  return std::ranges::any_of(
             table.indexes,
             [&](const auto& index) { return is_index_outdated(table, index, catalog); }) ||
         std::ranges::any_of(table.checks, [&](const auto& check) {
           return is_check_outdated(table, check, catalog);
         });
}

bool is_index_outdated(const TableDefinition& table, const IndexDefinition& index,
                       CatalogReader& catalog) {
  if (has_upgraded_text(table, index.id)) return true;
  const std::optional<std::string> version = find_function_version(index);
  return version && catalog.find_index_version(index.id) != version;
}

std::vector<ObjectId> find_outdated_tables(std::vector<ObjectId> table_ids,
                                           CatalogReader& catalog) {
  std::set<ObjectId> visited_ids;
  std::vector<ObjectId> outdated_ids;
  while (!table_ids.empty()) {
    const TablePtr table = catalog.find_table(table_ids.back());
    table_ids.pop_back();
    if (table == nullptr || !visited_ids.insert(table->id).second) continue;
    if (has_outdated_object(*table, catalog)) outdated_ids.push_back(table->id);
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

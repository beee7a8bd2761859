#include "sql/catalog/index_versions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"
#include "sql/types/key_encoding.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/type_info.h"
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

constexpr int kPowerRevision = 4;
// Stored routines apply the collation of their arguments, and the modifiers of domains (5), also to
// polymorphic parameters and the fields of a record (6), and to array elements and returned
// records. That revision has also added reverse entries.
constexpr int kRoutineRevision = 8;
// The order of tsvector and tsquery values, and words with combining marks.
constexpr int kSearchRevision = 8;

constexpr int kSeventhRevision = 7;

// That revision changed the text of some large floats, the tests of existence in a lax jsonpath,
// and the position in an empty bit string.
bool is_in_seventh_revision(const ResolvedExpression& expression) {
  const auto has_argument = [&](TypeId type) {
    return std::ranges::any_of(expression.arguments,
                               [&](const ResolvedPtr& value) { return value->type.id == type; });
  };
  if (!expression.has_node<resolved::Call, resolved::Cast>()) return false;
  if (has_argument(TypeId::kFloat4) || has_argument(TypeId::kFloat8))
    return get_type_info(expression.type.id).category == TypeCategory::kString;
  return has_argument(TypeId::kJsonPath) ||
         (has_argument(TypeId::kBit) && expression.has_node<resolved::Call>() &&
          get_callee(expression).name == "position");
}

// Returns whether the result of `expression` can depend on the order of tsvector or tsquery values.
bool has_search_order(const ResolvedExpression& expression) {
  if (expression.arguments.empty() || has_key_ranges(expression.arguments[0]->type.id))
    return false;
  if (expression.has_node<resolved::Call>())
    return get_callee(expression).comparison_kind != ComparisonKind::kNone;
  return expression.has_node<resolved::ArrayComparison, resolved::ConditionalFunction>();
}

int get_name_revision(std::string_view name) {
  if (name == "^" || name == "pow" || name == "power") return kPowerRevision;
  if (name == "to_tsvector" || name.ends_with("_to_tsvector") || name.ends_with("to_tsquery"))
    return kSearchRevision;
  if (std::ranges::count(kSecondRevisionNames, name) > 0) return 2;
  return std::ranges::count(kFirstRevisionNames, name) > 0 ? 1 : 0;
}

// Returns the argument that names the time zone of a call, without its casts, or null.
const ResolvedExpression* find_zone_argument(const ResolvedExpression& expression) {
  if (!expression.has_node<resolved::Call>()) return nullptr;
  const std::string_view name = get_callee(expression).name;
  const ResolvedList& arguments = expression.arguments;
  const ResolvedExpression* argument = nullptr;
  if (name == "timezone" && arguments.size() == 2) argument = arguments[0].get();
  if (name == "date_trunc" && arguments.size() == 3) argument = arguments[2].get();
  while (argument != nullptr && argument->has_node<resolved::Cast>()) {
    argument = argument->arguments[0].get();
  }
  return argument;
}

// Returns nothing unless `argument` is a constant. An interval or NULL has an empty name.
std::optional<std::string_view> find_zone_name(const ResolvedExpression& argument) {
  const auto* constant = argument.find_node<resolved::Constant>();
  if (constant == nullptr) return std::nullopt;
  if (constant->value.is_null() ||
      get_type_info(argument.type.id).category != TypeCategory::kString)
    return "";
  return constant->value.get_string();
}

int get_node_revision(const ResolvedExpression& expression) {
  if (const ResolvedExpression* zone = find_zone_argument(expression)) {
    const std::optional<std::string_view> name = find_zone_name(*zone);
    if (!name || has_changing_offset(*name)) return 3;
  }
  if (expression.has_node<resolved::RoutineCall>()) return kRoutineRevision;
  if (has_search_order(expression)) return kSearchRevision;
  if (is_in_seventh_revision(expression)) return kSeventhRevision;
  if (expression.has_node<resolved::Call>()) return get_name_revision(get_callee(expression).name);
  if (const auto* comparison = expression.find_node<resolved::ArrayComparison>()) {
    return get_name_revision(get_function(comparison->function_id).name);
  }
  if (const auto* subscript = expression.find_node<resolved::Subscript>()) {
    const bool is_nested = subscript->dimensions.size() > 1 ||
                           expression.arguments[0]->has_node<resolved::Subscript>();
    return is_nested ? 2 : 1;
  }
  return 0;
}

// Returns an empty string if `expression` reads no installed time zone.
std::string format_zone_version(const ResolvedExpression& expression) {
  const ResolvedExpression* argument = find_zone_argument(expression);
  if (argument == nullptr) return "";
  const std::optional<std::string_view> name = find_zone_name(*argument);
  if (!name) return fmt::format(", all zones {:x}", hash_all_zone_rules());
  std::string versions;
  for (const absl::TimeZone zone : list_installed_zones(*name))
    versions += fmt::format(", {} {:x}", zone.name(), hash_zone_rules(zone));
  return versions;
}

bool has_routine_call(const StoredExpression& expression) {
  bool has_call = false;
  const auto check_node = [&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
    has_call |= node.has_node<resolved::RoutineCall>();
  };
  if (!expression.bytes.empty()) visit_nodes(*decode_expression(expression), {check_node});
  return has_call;
}

bool is_writing_action(ReferentialAction action) {
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

}  // namespace

std::optional<std::string> find_function_version(const IndexDefinition& index) {
  if (index.is_primary) return std::nullopt;
  int revision = 0;
  std::string zone_versions;
  const auto add_node = [&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
    revision = std::max(revision, get_node_revision(node));
    zone_versions += format_zone_version(node);
  };
  const auto add_expression = [&](const StoredExpression& expression) {
    if (!expression.bytes.empty()) visit_nodes(*decode_expression(expression), {add_node});
  };
  add_expression(index.predicate);
  for (const IndexKey& key : index.keys) {
    add_expression(key.expression);
    if (key.type_id == TypeId::kCitext || key.type_id == TypeId::kCitextArray ||
        key.strategy == KeyStrategy::kTrigrams)
      revision = std::max(revision, 1);
  }
  if (revision == 0 && zone_versions.empty()) return std::nullopt;
  return fmt::format("{}, Unicode {}{}", revision, get_unicode_version(), zone_versions);
}

bool has_changed_power_call(const StoredExpression& expression) {
  bool has_call = false;
  const auto check_node = [&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
    has_call |= get_node_revision(node) == kPowerRevision;
  };
  if (!expression.bytes.empty()) visit_nodes(*decode_expression(expression), {check_node});
  return has_call;
}

void record_function_version(IndexDefinition& index) {
  index.function_version = find_function_version(index).value_or("");
}

bool has_routine_in_keys(const IndexDefinition& index) {
  return std::ranges::any_of(index.keys, has_routine_call, &IndexKey::expression);
}

bool has_routine_in_predicate(const IndexDefinition& index) {
  return has_routine_call(index.predicate);
}

bool has_zone_abbreviation(const StoredExpression& expression) {
  bool has_abbreviation = false;
  const auto check_node = [&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
    const ResolvedExpression* zone = find_zone_argument(node);
    const std::string_view name = zone != nullptr ? find_zone_name(*zone).value_or("") : "";
    has_abbreviation |= !name.empty() && is_local_abbreviation(name);
  };
  if (!expression.bytes.empty()) visit_nodes(*decode_expression(expression), {check_node});
  return has_abbreviation;
}

// No query uses such a key or predicate, so only a constraint can show what it means.
void choose_abbreviation_source(IndexDefinition& index) {
  index.reads_session_abbreviations =
      (index.is_unique || index.has_exclusion()) &&
      (has_zone_abbreviation(index.predicate) ||
       std::ranges::any_of(index.keys, has_zone_abbreviation, &IndexKey::expression));
}

bool has_reverse_entries(const IndexDefinition& index) {
  const auto can_change = [&](const StoredExpression& expression) {
    return has_routine_call(expression) ||
           (index.reads_session_abbreviations && has_zone_abbreviation(expression));
  };
  return !index.is_inverted() && can_change(index.predicate) &&
         std::ranges::any_of(index.keys, can_change, &IndexKey::expression);
}

bool has_outdated_object(const TableDefinition& table) {
  return std::ranges::any_of(table.indexes, is_index_outdated) ||
         std::ranges::any_of(table.checks, &CheckDefinition::needs_revalidation);
}

bool is_index_outdated(const IndexDefinition& index) {
  if (index.needs_rebuild) return true;
  const std::optional<std::string> version = find_function_version(index);
  return version && index.function_version != *version;
}

std::vector<ObjectId> find_outdated_tables(std::vector<ObjectId> table_ids,
                                           CatalogReader& catalog) {
  std::set<ObjectId> visited_ids;
  std::vector<ObjectId> outdated_ids;
  while (!table_ids.empty()) {
    const TablePtr table = catalog.find_table(table_ids.back());
    table_ids.pop_back();
    if (table == nullptr || !visited_ids.insert(table->id).second) continue;
    if (has_outdated_object(*table)) outdated_ids.push_back(table->id);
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

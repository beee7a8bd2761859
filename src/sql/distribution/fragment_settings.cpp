#include "sql/distribution/fragment_settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/fiber.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/setting_reads.h"
#include "sql/functions/routine_calls.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

struct SettingReads {
  bool may_read_any = false;   // By current_setting or a routine.
  SettingNames names;          // Of other built-in functions.
  SettingNames literal_names;  // The constant arguments of current_setting, in lower case.
  std::set<std::int64_t> callees;
};

// Adds the settings that a built-in function may read for a value of `type`.
void add_type_reads(TypeId type, bool converts_text, SettingNames& names) {
  const TypeInfo* info = find_type_info(type);
  switch (info != nullptr ? info->category : TypeCategory::kUserDefined) {
    case TypeCategory::kBoolean:
    case TypeCategory::kString:
      break;
    case TypeCategory::kNumeric:
      if (converts_text && info->family == TypeFamily::kFloat) names.insert("extra_float_digits");
      break;
    case TypeCategory::kDateTime:
      names.insert("timezone");
      if (converts_text) names.insert("datestyle");
      break;
    case TypeCategory::kTimespan:
      if (converts_text) names.insert("intervalstyle");
      break;
    default:
      names.insert(
          {"timezone", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output"});
  }
}

void add_format_reads(const Expression& call, SettingNames& names) {
  // Their strings are units, zones or explicit formats.
  constexpr auto kFormatlessNames = std::to_array<std::string_view>(
      {"extract", "date_part", "date_trunc", "timezone", "to_char", "to_date", "to_timestamp"});
  std::vector<TypeId> types{call.type_id};
  for (const ExpressionPtr& argument : call.arguments) types.push_back(argument->type_id);
  const auto may_contain_text = [](TypeId type) {
    const TypeInfo* info = find_type_info(type);
    return info == nullptr ||
           (info->category != TypeCategory::kBoolean && info->category != TypeCategory::kNumeric &&
            info->category != TypeCategory::kDateTime && info->category != TypeCategory::kTimespan);
  };
  const bool converts_text = std::ranges::any_of(types, may_contain_text) &&
                             std::ranges::count(kFormatlessNames, call.function->name) == 0;
  names.insert("default_text_search_config");  // Also for may_read_settings().
  for (const TypeId type : types) add_type_reads(type, converts_text, names);
}

void add_function_reads(const Expression& call, SettingReads& reads) {
  const Function& function = *call.function;
  constexpr auto kIndependentNames =
      std::to_array<std::string_view>({"now", "transaction_timestamp", "statement_timestamp"});
  const std::string_view name = function.name;
  if (is_routine_caller(function) || name == "current_setting") {
    reads.may_read_any = true;
  } else if (name.ends_with("_user") || name.starts_with("has_") || name == "pg_has_role" ||
             name == "row_security_active") {
    reads.names.insert({"role", "session_authorization"});
  } else if (name.starts_with("current_schema") || name.starts_with("reg") ||
             name.starts_with("to_reg")) {
    reads.names.insert("search_path");
  } else if (std::ranges::count(kIndependentNames, name) == 0) {
    add_format_reads(call, reads.names);
  }
}

void add_expression_reads(const Expression& expression, SettingReads& reads) {
  if (expression.volatility == Volatility::kImmutable) return;
  check_stack_depth();
  if (expression.function != nullptr && expression.function->volatility == Volatility::kStable) {
    add_function_reads(expression, reads);
    if (is_routine_caller(*expression.function) && !expression.arguments.empty()) {
      const Expression& callee = *expression.arguments[0];
      if (callee.kind == ExpressionKind::kConstant &&
          callee.constant.get_kind() == Value::Kind::kInteger)
        reads.callees.insert(callee.constant.get_integer());
    } else if (expression.function->name == "current_setting") {
      const Expression& name = *expression.arguments[0];
      if (name.kind == ExpressionKind::kConstant && !name.constant.is_null())
        reads.literal_names.insert(absl::AsciiStrToLower(std::string(name.constant.get_string())));
    }
  }
  for (const ExpressionPtr& argument : expression.arguments) add_expression_reads(*argument, reads);
}

SettingReads find_setting_reads(BoundQuery& query) {
  SettingReads reads;
  visit_expressions(query, [&](ExpressionPtr& value) { add_expression_reads(*value, reads); });
  return reads;
}

// Returns the first string literal after each set_config in `body`.
SettingNames list_set_names(std::string_view body) {
  SettingNames names;
  for (std::size_t offset = 0; (offset = body.find("set_config", offset)) != body.npos;) {
    const std::size_t start = body.find('\'', offset);
    offset = start == body.npos ? start : body.find('\'', start + 1);
    if (offset != body.npos) names.emplace(body.substr(start + 1, offset - start - 1));
  }
  return names;
}

[[noreturn]] void throw_changed_setting(const std::string& name) {
  throw_not_distributable(
      "changing a setting that the other pairs have used for the statement",
      "Change \"" + name + "\" before the statement starts or its cursor is declared.");
}

bool has_before_insert_trigger(const WritePlan& plan) {
  const auto fires_before_insert = [](const BoundTrigger& trigger) {
    return trigger.definition->timing == TriggerTiming::kBefore &&
           trigger.definition->has_event(TriggerEvent::kInsert);
  };
  return std::ranges::any_of(plan.triggers, fires_before_insert) ||
         std::ranges::any_of(plan.member_plans, [&](const auto& member) {
           return std::ranges::any_of(member.second->triggers, fires_before_insert);
         });
}

// Returns whether a trigger of the statement fires before it has read its last row.
bool has_early_trigger(const BoundQuery& query) {
  const auto* insert = std::get_if<InsertNode>(&query.write);
  return insert != nullptr && has_before_insert_trigger(*insert->write_plan);
}

}  // namespace

SettingChanges::SettingChanges(BoundStatement& statement, const CatalogReadSet& read_set)
    : may_change_setting_(has_early_trigger(*statement.query)) {
  const auto visit_value = [this](ExpressionPtr& value) { visit_calls(*value); };
  visit_expressions(*statement.query, visit_value);
  for (const BoundCtePtr& cte : statement.ctes) visit_expressions(*cte->query, visit_value);
  for (const BoundSubquery& subquery : statement.subqueries)
    visit_expressions(*subquery.query, visit_value);
  for (const auto& [key, value] : read_set.get_entries()) {
    if (get_key_kind(key) != CatalogKeyKind::kRoutine || !value) continue;
    auto routine = decode_catalog_entry<RoutineDefinition>(*value);
    absl::AsciiStrToLower(&routine.body);
    SettingNames set_names = list_set_names(routine.body);
    routine_set_names_.insert(set_names.begin(), set_names.end());
    if (routine.volatility != Volatility::kStable) continue;
    stable_routines_.push_back({encode_callee(routine.id, Collation::kDefault).get_integer(),
                                std::move(routine.body), std::move(set_names)});
  }
}

void SettingChanges::visit_calls(const Expression& expression) {
  if (!expression.is_volatile()) return;
  check_stack_depth();
  for (const ExpressionPtr& argument : expression.arguments) visit_calls(*argument);
  const Function* function = expression.function;
  if (function == nullptr) return;
  if (is_routine_caller(*function)) {
    may_change_setting_ |= function->volatility == Volatility::kVolatile;
  } else if (function->name == "set_config") {
    const Expression& name = *expression.arguments[0];
    may_change_setting_ = true;
    sets_builtin_setting_ |= name.kind != ExpressionKind::kConstant || name.constant.is_null() ||
                             name.constant.get_string().find('.') == std::string_view::npos;
  }
}

bool SettingChanges::may_affect_query(BoundQuery& query) const {
  if (!may_change_setting_ && stable_routines_.empty()) return false;
  const SettingReads reads = find_setting_reads(query);
  if (may_change_setting_) {
    return reads.may_read_any || std::ranges::any_of(reads.names, [this](const std::string& name) {
             return sets_builtin_setting_ || routine_set_names_.contains(name);
           });
  }
  const auto is_read_indirectly = [&](const std::string& name) {
    return reads.names.contains(name) ||
           std::ranges::any_of(stable_routines_, [&](const StableRoutine& reader) {
             return reads.callees.contains(reader.callee) &&
                    reader.body.find('\'' + name + '\'') != std::string::npos;
           });
  };
  return std::ranges::any_of(stable_routines_, [&](const StableRoutine& setter) {
    const auto is_in_body = [&](std::string_view text) {
      return setter.body.find(text) != std::string::npos;
    };
    // A routine of `query` itself may cache a value in a setting.
    return (is_in_body("set_config") && std::ranges::any_of(reads.literal_names, is_in_body)) ||
           (!reads.callees.contains(setter.callee) &&
            std::ranges::any_of(setter.set_names, is_read_indirectly));
  });
}

void SettingChanges::collect_watched_settings(BoundQuery& query, SettingNames& names) const {
  if (may_change_setting_) names.merge(find_setting_reads(query).names);
  if (!stable_routines_.empty()) names.merge(find_setting_reads(query).literal_names);
}

bool may_read_settings(BoundQuery& query) {
  const SettingReads reads = find_setting_reads(query);
  return reads.may_read_any || !reads.names.empty();
}

SettingNames list_implicit_settings(BoundQuery& query) { return find_setting_reads(query).names; }

SettingOverrides read_setting_values(const SettingNames& names, const ExecutionContext& context) {
  SettingOverrides settings;
  for (const std::string& name : names) {
    if (!name.starts_with(kAssignmentPrefix))
      settings.values[name] = context.session.get_setting(name).value_or("");
  }
  return settings;
}

SettingOverrides find_common_settings(SettingNames names,
                                      std::span<const RemoteOperation> returned_operations,
                                      const ExecutionContext& context) {
  SettingNames differing_names;
  for (const RemoteOperation& operation : returned_operations) {
    const auto* settings = std::get_if<SettingOverrides>(&operation);
    if (settings == nullptr) continue;
    for (const auto& [name, value] : settings->values) {
      const bool is_equal = context.session.get_setting(name).value_or("") == value;
      (is_equal ? names : differing_names).insert(name);
    }
  }
  for (const std::string& name : differing_names) names.erase(name);
  return read_setting_values(names, context);
}

void check_fragment_settings(const SettingOverrides& settings, const ExecutionContext& context) {
  for (const auto& [name, value] : settings.values) {
    if (context.session.get_setting(name).value_or("") != value) throw_changed_setting(name);
  }
}

void watch_fragment_settings(const SettingNames& names, const StatementPlan& merge_plan,
                             ExecutionContext& context) {
  if (names.empty()) return;
  std::map<std::string, std::optional<std::string>> values;
  for (const std::string& name : names) values[name] = context.session.get_setting(name);
  const auto check_values = [values = std::move(values)](ExecutionContext& statement_context) {
    for (const auto& [name, value] : values) {
      if (statement_context.session.get_setting(name) != value) throw_changed_setting(name);
    }
  };
  context.distribution->set_key_check(merge_plan, context, check_values);
}

}  // namespace holdfast::sql

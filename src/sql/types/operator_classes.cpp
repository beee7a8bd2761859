#include "sql/types/operator_classes.h"

#include <algorithm>
#include <array>

#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// The default class of a type precedes its others.
constexpr auto kClasses = std::to_array<OperatorClass>({
    {"array_ops", kAnyArray},
    {"bool_ops", kBool},
    {"bpchar_ops", kBpchar},
    {"bytea_ops", kBytea},
    {"char_ops", kChar},
    {"date_ops", kDate},
    {"enum_ops", kAnyEnum},
    {"float4_ops", kFloat4},
    {"float8_ops", kFloat8},
    {"int2_ops", kInt2},
    {"int4_ops", kInt4},
    {"int8_ops", kInt8},
    {"interval_ops", kInterval},
    {"jsonb_ops", kJsonb},
    {"name_ops", kName},
    {"numeric_ops", kNumeric},
    {"oid_ops", kOid},
    {"text_ops", kText},
    {"time_ops", kTime},
    {"timestamp_ops", kTimestamp},
    {"timestamptz_ops", kTimestampTz},
    {"uuid_ops", kUuid},
    {"xid8_ops", kXid8},
    {"bpchar_pattern_ops", kBpchar, false},
    {"text_pattern_ops", kText, false},
    {"varchar_ops", kText, false},
    {"varchar_pattern_ops", kText, false},
});

}  // namespace

std::span<const OperatorClass> get_operator_classes() { return kClasses; }

const OperatorClass* find_operator_class(std::string_view name) {
  const auto* entry = std::ranges::find(kClasses, name, &OperatorClass::name);
  return entry == kClasses.end() ? nullptr : entry;
}

const OperatorClass* find_default_operator_class(TypeId type) {
  if (type == kVarchar) type = kText;
  if (is_enum_type(type)) type = kAnyEnum;
  if (is_array_type(type)) type = kAnyArray;
  if (is_oid_alias_type(type)) type = kOid;
  const auto* entry = std::ranges::find(kClasses, type, &OperatorClass::input_type);
  return entry == kClasses.end() ? nullptr : entry;
}

const OperatorClass* find_declared_operator_class(std::string_view key_clauses) {
  return find_operator_class(key_clauses.substr(key_clauses.rfind(' ') + 1));
}

}  // namespace holdfast::sql

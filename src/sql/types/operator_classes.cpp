#include "sql/types/operator_classes.h"

#include <algorithm>
#include <array>

#include "sql/types/range.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using enum IndexMethod;
using Strategy = KeyStrategy;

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
    {"pg_lsn_ops", kPgLsn},
    {"xid8_ops", kXid8},
    {"bpchar_pattern_ops", kBpchar, false},
    {"text_pattern_ops", kText, false},
    {"varchar_ops", kText, false},
    {"varchar_pattern_ops", kText, false},
    {"bit_ops", kBit},
    {"inet_ops", kInet},
    {"macaddr_ops", kMacAddress},
    {"multirange_ops", kAnyMultirange},
    {"range_ops", kAnyRange},
    {"varbit_ops", kVarbit},
    {"citext_ops", kCitext},
    {"citext_pattern_ops", kCitext, false, kBtree, Strategy::kOrdered, "citext"},
    {"timetz_ops", kTimeTz},
    {"tsvector_ops", kTsVector, true, kGin, Strategy::kLexemes},
    {"tsvector_ops", kTsVector, true, kGist, Strategy::kLexemes},
    {"array_ops", kAnyArray, true, kGin, Strategy::kElements},
    {"jsonb_ops", kJsonb, true, kGin, Strategy::kJsonKeysAndPaths},
    {"jsonb_path_ops", kJsonb, false, kGin, Strategy::kJsonPaths},
    {"gin_trgm_ops", kText, false, kGin, Strategy::kTrigrams, "pg_trgm"},
    {"gist_trgm_ops", kText, false, kGist, Strategy::kTrigrams, "pg_trgm"},
    {"inet_ops", kInet, false, kGist},
    {"multirange_ops", kAnyMultirange, true, kGist, Strategy::kInterval},
    {"range_ops", kAnyRange, true, kGist, Strategy::kInterval},
    {"range_inclusion_ops", kAnyRange, true, kBrin, Strategy::kInterval},
    {"inet_ops", kInet, true, kSpGist},
    {"range_ops", kAnyRange, true, kSpGist, Strategy::kInterval},
    {"text_ops", kText, true, kSpGist},
});

}  // namespace

std::span<const OperatorClass> get_operator_classes() { return kClasses; }

std::int64_t get_operator_class_oid(const OperatorClass& entry, bool is_hash) {
  constexpr std::int64_t kFirstOid = 10000;
  return kFirstOid + 2 * (&entry - kClasses.data()) + (is_hash ? 1 : 0);
}

const OperatorClass* find_operator_class(IndexMethod method, std::string_view name) {
  const auto* match = std::ranges::find_if(kClasses, [&](const OperatorClass& entry) {
    return entry.method == (method == kHash ? kBtree : method) && entry.name == name;
  });
  return match == kClasses.end() ? nullptr : match;
}

const OperatorClass* find_default_operator_class(TypeId type, IndexMethod method) {
  const auto* match = std::ranges::find_if(kClasses, [&](const OperatorClass& entry) {
    return entry.method == (method == kHash ? kBtree : method) && entry.is_default &&
           entry.input_type == get_class_input_type(type);
  });
  return match == kClasses.end() ? nullptr : match;
}

TypeId get_class_input_type(TypeId type) {
  if (type == kVarchar) return kText;
  if (type == kCidr) return kInet;
  if (is_enum_type(type)) return kAnyEnum;
  if (is_array_type(type)) return kAnyArray;
  if (const RangeType* range = find_range_type(type))
    return type == range->range_type ? kAnyRange : kAnyMultirange;
  return is_oid_alias_type(type) ? kOid : type;
}

std::string_view get_declared_class_name(std::string_view key_clauses) {
  const std::size_t index = key_clauses.rfind(' ');
  return key_clauses.substr(0, index) == " COLLATE" ? "" : key_clauses.substr(index + 1);
}

}  // namespace holdfast::sql

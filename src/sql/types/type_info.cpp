#include "sql/types/type_info.h"

#include <algorithm>
#include <array>

#include "sql/types/interval.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using Category = TypeCategory;
using Family = TypeFamily;

constexpr TypeInfo make_array_info(TypeId id, std::string_view name, std::string_view sql_name,
                                   TypeId element_type) {
  return {id,    name,         sql_name,    -1, Category::kArray, Family::kArray,
          false, kUnspecified, element_type};
}

constexpr TypeInfo make_pseudo_info(TypeId id, std::string_view name, std::string_view sql_name) {
  return {id, name, sql_name, 4, Category::kPseudo, Family::kString};
}

// clang-format off
constexpr auto kTypes = std::to_array<TypeInfo>({
  {kBool, "bool", "boolean", 1, Category::kBoolean, Family::kInteger, true, kBoolArray},
  {kBytea, "bytea", "bytea", -1, Category::kUserDefined, Family::kString, false, kByteaArray},
  {kChar, "char", "\"char\"", 1, Category::kInternal, Family::kString, false, kCharArray},
  {kName, "name", "name", 64, Category::kString, Family::kString, false, kNameArray},
  {kInt8, "int8", "bigint", 8, Category::kNumeric, Family::kInteger, false, kInt8Array},
  {kInt2, "int2", "smallint", 2, Category::kNumeric, Family::kInteger, false, kInt2Array},
  {kInt4, "int4", "integer", 4, Category::kNumeric, Family::kInteger, false, kInt4Array},
  {kRegproc, "regproc", "regproc", 4, Category::kNumeric, Family::kInteger, false, kRegprocArray},
  {kText, "text", "text", -1, Category::kString, Family::kString, true, kTextArray},
  {kOid, "oid", "oid", 4, Category::kNumeric, Family::kInteger, true, kOidArray},
  {kJson, "json", "json", -1, Category::kUserDefined, Family::kString, false, kJsonArray},
  {kPgNodeTree, "pg_node_tree", "pg_node_tree", -1, Category::kInternal, Family::kString},
  {kFloat4, "float4", "real", 4, Category::kNumeric, Family::kFloat, false, kFloat4Array},
  {kFloat8, "float8", "double precision", 8, Category::kNumeric, Family::kFloat, true,
   kFloat8Array},
  {kUnknown, "unknown", "unknown", -2, Category::kUnknown, Family::kString},
  {kAclItem, "aclitem", "aclitem", 12, Category::kUserDefined, Family::kString, false,
   kAclItemArray},
  {kBpchar, "bpchar", "character", -1, Category::kString, Family::kPaddedString, false,
   kBpcharArray},
  {kVarchar, "varchar", "character varying", -1, Category::kString, Family::kString, false,
   kVarcharArray},
  {kDate, "date", "date", 4, Category::kDateTime, Family::kInteger, false, kDateArray},
  {kTime, "time", "time without time zone", 8, Category::kDateTime, Family::kInteger, false,
   kTimeArray},
  {kTimestamp, "timestamp", "timestamp without time zone", 8, Category::kDateTime,
   Family::kInteger, false, kTimestampArray},
  {kTimestampTz, "timestamptz", "timestamp with time zone", 8, Category::kDateTime,
   Family::kInteger, true, kTimestampTzArray},
  {kInterval, "interval", "interval", 16, Category::kTimespan, Family::kInterval, true,
   kIntervalArray},
  {kNumeric, "numeric", "numeric", -1, Category::kNumeric, Family::kNumeric, false, kNumericArray},
  {kRefcursor, "refcursor", "refcursor", -1, Category::kUserDefined, Family::kString},
  {kRegprocedure, "regprocedure", "regprocedure", 4, Category::kNumeric, Family::kInteger},
  {kRegclass, "regclass", "regclass", 4, Category::kNumeric, Family::kInteger, false,
   kRegclassArray},
  {kRegtype, "regtype", "regtype", 4, Category::kNumeric, Family::kInteger, false, kRegtypeArray},
  {kRecord, "record", "record", -1, Category::kPseudo, Family::kRecord, false, kRecordArray},
  {kUuid, "uuid", "uuid", 16, Category::kUserDefined, Family::kString, false, kUuidArray},
  {kPgLsn, "pg_lsn", "pg_lsn", 8, Category::kUserDefined, Family::kString, false, kPgLsnArray},
  {kJsonb, "jsonb", "jsonb", -1, Category::kUserDefined, Family::kJsonb, false, kJsonbArray},
  {kRegnamespace, "regnamespace", "regnamespace", 4, Category::kNumeric, Family::kInteger, false,
   kRegnamespaceArray},
  {kXid8, "xid8", "xid8", 8, Category::kUserDefined, Family::kInteger, false, kXid8Array},
  {kCidr, "cidr", "cidr", -1, Category::kNetwork, Family::kString, false, kCidrArray},
  {kMacAddress, "macaddr", "macaddr", 6, Category::kUserDefined,
   Family::kString, false, kMacAddressArray},
  {kInet, "inet", "inet", -1, Category::kNetwork, Family::kString, true, kInetArray},
  {kBit, "bit", "bit", -1, Category::kBitString, Family::kString, false, kBitArray},
  {kVarbit, "varbit", "bit varying", -1, Category::kBitString, Family::kString, true, kVarbitArray},
  {kInt4Range, "int4range", "int4range", -1, Category::kRange,
   Family::kRange, false, kInt4RangeArray},
  {kInt4Multirange, "int4multirange", "int4multirange", -1, Category::kRange,
   Family::kRange, false, kInt4MultirangeArray},
  {kNumericRange, "numrange", "numrange", -1, Category::kRange,
   Family::kRange, false, kNumericRangeArray},
  {kNumericMultirange, "nummultirange", "nummultirange", -1, Category::kRange,
   Family::kRange, false, kNumericMultirangeArray},
  {kTimestampRange, "tsrange", "tsrange", -1, Category::kRange,
   Family::kRange, false, kTimestampRangeArray},
  {kTimestampMultirange, "tsmultirange", "tsmultirange", -1, Category::kRange,
   Family::kRange, false, kTimestampMultirangeArray},
  {kTimestampTzRange, "tstzrange", "tstzrange", -1, Category::kRange,
   Family::kRange, false, kTimestampTzRangeArray},
  {kTimestampTzMultirange, "tstzmultirange", "tstzmultirange", -1, Category::kRange,
   Family::kRange, false, kTimestampTzMultirangeArray},
  {kDateRange, "daterange", "daterange", -1, Category::kRange,
   Family::kRange, false, kDateRangeArray},
  {kDateMultirange, "datemultirange", "datemultirange", -1, Category::kRange,
   Family::kRange, false, kDateMultirangeArray},
  {kInt8Range, "int8range", "int8range", -1, Category::kRange,
   Family::kRange, false, kInt8RangeArray},
  {kInt8Multirange, "int8multirange", "int8multirange", -1, Category::kRange,
   Family::kRange, false, kInt8MultirangeArray},
  {kRowId, "tid", "tid", 6, Category::kUserDefined, Family::kString, false, kRowIdArray},
  {kTimeTz, "timetz", "time with time zone", 12, Category::kDateTime,
   Family::kString, false, kTimeTzArray},
  {kTsVector, "tsvector", "tsvector", -1, Category::kUserDefined,
   Family::kString, false, kTsVectorArray},
  {kTsQuery, "tsquery", "tsquery", -1, Category::kUserDefined,
   Family::kString, false, kTsQueryArray},
  {kRegconfig, "regconfig", "regconfig", 4, Category::kUserDefined,
   Family::kString, false, kRegconfigArray},
  {kRegdictionary, "regdictionary", "regdictionary", 4, Category::kUserDefined,
   Family::kString, false, kRegdictionaryArray},
  {kJsonPath, "jsonpath", "jsonpath", -1, Category::kUserDefined,
   Family::kString, false, kJsonPathArray},
  {kCitext, "citext", "citext", -1, Category::kString,
   Family::kCaselessString, false, kCitextArray},
  {kUuidRange, "pg_uuid_range", "pg_uuid_range", -1, Category::kRange,
   Family::kRange, false, kUuidRangeArray},
  {kUuidMultirange, "pg_uuid_multirange", "pg_uuid_multirange", -1, Category::kRange,
   Family::kRange, false, kUuidMultirangeArray},
  {kTimeRange, "pg_time_range", "pg_time_range", -1, Category::kRange,
   Family::kRange, false, kTimeRangeArray},
  {kTimeMultirange, "pg_time_multirange", "pg_time_multirange", -1, Category::kRange,
   Family::kRange, false, kTimeMultirangeArray},
  {kFloat8Range, "pg_float8_range", "pg_float8_range", -1, Category::kRange,
   Family::kRange, false, kFloat8RangeArray},
  {kFloat8Multirange, "pg_float8_multirange", "pg_float8_multirange", -1, Category::kRange,
   Family::kRange, false, kFloat8MultirangeArray},
  make_pseudo_info(kAny, "any", "\"any\""),
  make_pseudo_info(kAnyArray, "anyarray", "anyarray"),
  make_pseudo_info(kVoid, "void", "void"),
  make_pseudo_info(kTrigger, "trigger", "trigger"),
  make_pseudo_info(kEventTrigger, "event_trigger", "event_trigger"),
  make_pseudo_info(kCstring, "cstring", "cstring"),
  make_pseudo_info(kAnyElement, "anyelement", "anyelement"),
  make_pseudo_info(kAnyEnum, "anyenum", "anyenum"),
    make_pseudo_info(kAnyNonArray, "anynonarray", "anynonarray"),
  make_pseudo_info(kAnyRange, "anyrange", "anyrange"),
  make_pseudo_info(kAnyMultirange, "anymultirange", "anymultirange"),
  make_pseudo_info(kAnyCompatible, "anycompatible", "anycompatible"),
  make_pseudo_info(kAnyCompatibleArray, "anycompatiblearray", "anycompatiblearray"),
  make_array_info(kInt2Vector, "int2vector", "int2vector", kInt2),
  make_array_info(kOidVector, "oidvector", "oidvector", kOid),
  make_array_info(kJsonArray, "_json", "json[]", kJson),
  make_array_info(kBoolArray, "_bool", "boolean[]", kBool),
  make_array_info(kByteaArray, "_bytea", "bytea[]", kBytea),
  make_array_info(kCharArray, "_char", "\"char\"[]", kChar),
  make_array_info(kNameArray, "_name", "name[]", kName),
  make_array_info(kInt2Array, "_int2", "smallint[]", kInt2),
  make_array_info(kInt4Array, "_int4", "integer[]", kInt4),
  make_array_info(kRegprocArray, "_regproc", "regproc[]", kRegproc),
  make_array_info(kTextArray, "_text", "text[]", kText),
  make_array_info(kBpcharArray, "_bpchar", "character[]", kBpchar),
  make_array_info(kVarcharArray, "_varchar", "character varying[]", kVarchar),
  make_array_info(kInt8Array, "_int8", "bigint[]", kInt8),
  make_array_info(kFloat4Array, "_float4", "real[]", kFloat4),
  make_array_info(kFloat8Array, "_float8", "double precision[]", kFloat8),
  make_array_info(kOidArray, "_oid", "oid[]", kOid),
  make_array_info(kAclItemArray, "_aclitem", "aclitem[]", kAclItem),
  make_array_info(kTimestampArray, "_timestamp", "timestamp without time zone[]", kTimestamp),
  make_array_info(kDateArray, "_date", "date[]", kDate),
  make_array_info(kTimeArray, "_time", "time without time zone[]", kTime),
  make_array_info(kTimestampTzArray, "_timestamptz", "timestamp with time zone[]", kTimestampTz),
  make_array_info(kIntervalArray, "_interval", "interval[]", kInterval),
  make_array_info(kNumericArray, "_numeric", "numeric[]", kNumeric),
  make_array_info(kRegclassArray, "_regclass", "regclass[]", kRegclass),
  make_array_info(kRegtypeArray, "_regtype", "regtype[]", kRegtype),
  make_array_info(kRecordArray, "_record", "record[]", kRecord),
  make_array_info(kUuidArray, "_uuid", "uuid[]", kUuid),
  make_array_info(kPgLsnArray, "_pg_lsn", "pg_lsn[]", kPgLsn),
  make_array_info(kJsonbArray, "_jsonb", "jsonb[]", kJsonb),
  make_array_info(kRegnamespaceArray, "_regnamespace", "regnamespace[]", kRegnamespace),
  make_array_info(kCidrArray, "_cidr", "cidr[]", kCidr),
  make_array_info(kMacAddressArray, "_macaddr", "macaddr[]", kMacAddress),
  make_array_info(kInetArray, "_inet", "inet[]", kInet),
  make_array_info(kBitArray, "_bit", "bit[]", kBit),
  make_array_info(kVarbitArray, "_varbit", "bit varying[]", kVarbit),
  make_array_info(kInt4RangeArray, "_int4range", "int4range[]", kInt4Range),
  make_array_info(kInt4MultirangeArray, "_int4multirange", "int4multirange[]", kInt4Multirange),
  make_array_info(kNumericRangeArray, "_numrange", "numrange[]", kNumericRange),
  make_array_info(kNumericMultirangeArray, "_nummultirange", "nummultirange[]", kNumericMultirange),
  make_array_info(kTimestampRangeArray, "_tsrange", "tsrange[]", kTimestampRange),
  make_array_info(kTimestampMultirangeArray, "_tsmultirange", "tsmultirange[]",
                  kTimestampMultirange),
  make_array_info(kTimestampTzRangeArray, "_tstzrange", "tstzrange[]", kTimestampTzRange),
  make_array_info(kTimestampTzMultirangeArray, "_tstzmultirange", "tstzmultirange[]",
                  kTimestampTzMultirange),
  make_array_info(kDateRangeArray, "_daterange", "daterange[]", kDateRange),
  make_array_info(kDateMultirangeArray, "_datemultirange", "datemultirange[]", kDateMultirange),
  make_array_info(kInt8RangeArray, "_int8range", "int8range[]", kInt8Range),
  make_array_info(kInt8MultirangeArray, "_int8multirange", "int8multirange[]", kInt8Multirange),
  make_array_info(kRowIdArray, "_tid", "tid[]", kRowId),
  make_array_info(kTimeTzArray, "_timetz", "time with time zone[]", kTimeTz),
  make_array_info(kTsVectorArray, "_tsvector", "tsvector[]", kTsVector),
  make_array_info(kTsQueryArray, "_tsquery", "tsquery[]", kTsQuery),
  make_array_info(kRegconfigArray, "_regconfig", "regconfig[]", kRegconfig),
  make_array_info(kRegdictionaryArray, "_regdictionary", "regdictionary[]", kRegdictionary),
  make_array_info(kJsonPathArray, "_jsonpath", "jsonpath[]", kJsonPath),
  make_array_info(kCitextArray, "_citext", "citext[]", kCitext),
  make_array_info(kUuidRangeArray, "_pg_uuid_range", "pg_uuid_range[]", kUuidRange),
  make_array_info(kUuidMultirangeArray, "_pg_uuid_multirange", "pg_uuid_multirange[]",
                  kUuidMultirange),
  make_array_info(kTimeRangeArray, "_pg_time_range", "pg_time_range[]", kTimeRange),
  make_array_info(kTimeMultirangeArray, "_pg_time_multirange", "pg_time_multirange[]",
                  kTimeMultirange),
  make_array_info(kFloat8RangeArray, "_pg_float8_range", "pg_float8_range[]", kFloat8Range),
  make_array_info(kFloat8MultirangeArray, "_pg_float8_multirange", "pg_float8_multirange[]",
                  kFloat8Multirange),
  make_array_info(kXid8Array, "_xid8", "xid8[]", kXid8),
});
// clang-format on

constexpr TypeInfo kEnumInfo{kAnyEnum, "anyenum", "anyenum", 4, Category::kEnum, Family::kString};
constexpr TypeInfo kEnumArrayInfo = make_array_info(kAnyArray, "_anyenum", "anyenum[]", kAnyEnum);
constexpr TypeInfo kRowInfo{kRecord, "record", "record", -1, Category::kComposite, Family::kRecord};
constexpr TypeInfo kRowArrayInfo = make_array_info(kRecordArray, "_record", "record[]", kRecord);

// Maps an OID to its index in kTypes plus 1, or to 0.
constexpr auto kTypeIndexes = [] {
  std::array<std::uint8_t,
             static_cast<std::size_t>(std::ranges::max(kTypes, {}, &TypeInfo::id).id) + 1>
      indexes{};
  for (std::size_t index = 0; index < kTypes.size(); ++index) {
    indexes[static_cast<std::size_t>(kTypes[index].id)] = static_cast<std::uint8_t>(index + 1);
  }
  return indexes;
}();

constexpr auto kUnsupportedTypeNames =
    std::to_array<std::string_view>({"box", "circle", "line", "lseg", "macaddr8", "money", "path",
                                     "point", "polygon", "regrole", "xid", "xml"});

// PostgreSQL adds the size of its length header to length and numeric modifiers.
constexpr std::int32_t kModifierOffset = 4;
constexpr std::int32_t kMaxStringLength = 10485760;
constexpr std::int32_t kMaxNumericPrecision = 1000;

std::int32_t check_modifier_range(TypeId type, std::string_view name, std::int32_t value,
                                  std::int32_t minimum, std::int32_t maximum) {
  if (value < minimum || value > maximum) {
    throw_formatted_error(sqlstate::kInvalidParameterValue,
                          "{} {} for type {} must be between {} and {}", name, value,
                          get_type_info(type).name, minimum, maximum);
  }
  return value;
}

std::int32_t pack_second_precision(TypeId type, std::int32_t precision) {
  return std::min(check_modifier_range(type, "precision", precision, 0, INT32_MAX), 6);
}

}  // namespace

std::span<const TypeInfo> get_all_types() { return kTypes; }

const TypeInfo* find_type_info(TypeId type) {
  const auto oid = static_cast<std::size_t>(type);
  if (oid < kTypeIndexes.size() && kTypeIndexes[oid] != 0) return &kTypes[kTypeIndexes[oid] - 1];
  if (!is_user_type(type)) return nullptr;
  if (get_user_type_kind(type) == UserTypeKind::kRow)
    return is_row_type(type) ? &kRowInfo : &kRowArrayInfo;
  return is_enum_type(type) ? &kEnumInfo : &kEnumArrayInfo;
}

const TypeInfo& get_type_info(TypeId type) {
  const TypeInfo* info = find_type_info(type);
  if (info == nullptr) {
    throw_unsupported(fmt::format("type with OID {}", static_cast<std::uint32_t>(type)));
  }
  return *info;
}

void check_value_type(TypeId type) {
  if (get_type_info(type).category == Category::kPseudo && type != kRecord && type != kVoid) {
    throw_unsupported("a value of type " + format_type_name(type));
  }
}

std::optional<TypeId> find_type_by_name(std::string_view name) {
  const auto* info = std::ranges::find(kTypes, name, &TypeInfo::name);
  if (info == kTypes.end()) return std::nullopt;
  return info->id;
}

TypeId get_type_by_name(std::string_view name) {
  if (const auto type = find_type_by_name(name)) return *type;
  if (std::ranges::count(kUnsupportedTypeNames, name) > 0) {
    throw_unsupported(fmt::format("type {}", name));
  }
  throw_formatted_error(sqlstate::kUndefinedObject, "type \"{}\" does not exist", name);
}

TypeId find_array_type(TypeId element_type) {
  if (is_user_array_type(element_type)) return kUnspecified;
  if (is_user_type(element_type)) return static_cast<TypeId>(to_integer(element_type) + 1);
  return get_type_info(element_type).array_type;
}

TypeId get_array_type(TypeId element_type) {
  const TypeId type = find_array_type(element_type);
  if (type == kUnspecified) throw_unsupported("array of " + format_type_name(element_type));
  return type;
}

TypeId get_element_type(TypeId type) {
  if (is_user_array_type(type)) return static_cast<TypeId>(to_integer(type) - 1);
  const TypeInfo* info = find_type_info(type);
  return info == nullptr ? kUnspecified : info->element_type;
}

bool is_array_type(TypeId type) { return get_element_type(type) != kUnspecified; }

bool is_vector_type(TypeId type) { return type == kInt2Vector || type == kOidVector; }

int get_lower_bound(TypeId type, const Value& array) {
  return is_vector_type(type) || array.is_zero_based() ? 0 : 1;
}

bool is_integer_type(TypeId type) { return type == kInt2 || type == kInt4 || type == kInt8; }

bool has_object_names(TypeId type) {
  return is_oid_alias_type(type) || is_oid_alias_type(get_element_type(type));
}

bool is_oid_alias_type(TypeId type) {
  return type == kRegclass || type == kRegnamespace || type == kRegproc || type == kRegprocedure ||
         type == kRegtype;
}

bool is_comparable_type(TypeId type) {
  return type != kJson && type != kJsonArray && type != kVoid && type != kJsonPath &&
         type != kJsonPathArray;
}

std::string format_type_name(TypeId type, TypeModifier modifier) {
  if (is_user_type(type)) {
    return fmt::format("{}{}.enum{}", kTypeReferencePrefix, get_reference_number(type),
                       is_user_array_type(type) ? "[]" : "");
  }
  const TypeInfo* info = find_type_info(type);
  if (info == nullptr) return type == kUnspecified ? "-" : "???";
  std::string name(info->sql_name);
  if (modifier < 0) return name;
  switch (type) {
    case kBpchar:
    case kVarchar:
      return fmt::format("{}({})", name, unpack_length_modifier(modifier));
    case kBit:
    case kVarbit:
      return fmt::format("{}({})", name, modifier);
    case kNumeric: {
      const auto [precision, scale] = unpack_numeric_modifier(modifier);
      return fmt::format("{}({},{})", name, precision, scale);
    }
    case kTime:
    case kTimeTz:
    case kTimestamp:
    case kTimestampTz:
      return name.insert(name.find(' '), fmt::format("({})", modifier));
    case kInterval:
      return name + format_interval_modifier(modifier);
    default:
      return name.ends_with("[]") ? format_type_name(info->element_type, modifier) + "[]" : name;
  }
}

TypeModifier pack_type_modifier(TypeId type, std::span<const std::int32_t> modifiers) {
  if (modifiers.empty()) return kNoTypeModifier;
  if (is_array_type(type)) return pack_type_modifier(get_element_type(type), modifiers);
  const bool has_second_modifier = modifiers.size() > 1;
  const auto check_modifier_count = [&](std::size_t max_count) {
    if (modifiers.size() <= max_count) return;
    throw_formatted_error(sqlstate::kInvalidParameterValue, "too many type modifiers for type {}",
                          format_type_name(type));
  };
  switch (type) {
    case kBpchar:
    case kVarchar:
      check_modifier_count(1);
      return check_modifier_range(type, "length", modifiers[0], 1, kMaxStringLength) +
             kModifierOffset;
    case kBit:
    case kVarbit:
      check_modifier_count(1);
      return check_modifier_range(type, "length", modifiers[0], 1, kMaxStringLength);
    case kNumeric: {
      check_modifier_count(2);
      const std::int32_t precision =
          check_modifier_range(type, "precision", modifiers[0], 1, kMaxNumericPrecision);
      const std::int32_t scale =
          check_modifier_range(type, "scale", has_second_modifier ? modifiers[1] : 0,
                               -kMaxNumericPrecision, kMaxNumericPrecision);
      return (precision << 16 | (scale & 0x7FF)) + kModifierOffset;
    }
    case kTime:
    case kTimeTz:
    case kTimestamp:
    case kTimestampTz:
      check_modifier_count(1);
      return pack_second_precision(type, modifiers[0]);
    case kInterval:
      check_modifier_count(2);
      return pack_interval_modifier(modifiers[0],
                                    has_second_modifier
                                        ? std::optional(pack_second_precision(type, modifiers[1]))
                                        : std::nullopt);
    default:
      throw_formatted_error(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                            get_type_info(type).name);
  }
}

NumericModifier unpack_numeric_modifier(TypeModifier modifier) {
  const std::int32_t bits = modifier - kModifierOffset;
  // The scale is an 11-bit two's complement number.
  return {.precision = bits >> 16, .scale = ((bits & 0x7FF) ^ 0x400) - 0x400};
}

std::int32_t unpack_length_modifier(TypeModifier modifier) { return modifier - kModifierOffset; }

}  // namespace holdfast::sql

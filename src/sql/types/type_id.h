#pragma once

#include <cstdint>

namespace holdfast::sql {

// The static type of a column or an expression. The values are PostgreSQL's type OIDs.
enum class TypeId : std::uint32_t {
  kUnspecified = 0,
  kBool = 16,
  kBytea = 17,
  kChar = 18,  // The one-byte "char". char(n) is kBpchar.
  kName = 19,
  kInt8 = 20,
  kInt2 = 21,
  kInt2Vector = 22,
  kInt4 = 23,
  kRegproc = 24,
  kText = 25,
  kOid = 26,
  kOidVector = 30,
  kJson = 114,
  kPgNodeTree = 194,
  kJsonArray = 199,
  kXid8Array = 271,
  kFloat4 = 700,
  kFloat8 = 701,
  kUnknown = 705,  // An untyped literal or parameter.
  kBoolArray = 1000,
  kByteaArray = 1001,
  kCharArray = 1002,
  kNameArray = 1003,
  kInt2Array = 1005,
  kInt4Array = 1007,
  kRegprocArray = 1008,
  kTextArray = 1009,
  kBpcharArray = 1014,
  kVarcharArray = 1015,
  kInt8Array = 1016,
  kFloat4Array = 1021,
  kFloat8Array = 1022,
  kOidArray = 1028,
  kAclItem = 1033,
  kAclItemArray = 1034,
  kBpchar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestampArray = 1115,
  kDateArray = 1182,
  kTimeArray = 1183,
  kTimestampTz = 1184,
  kTimestampTzArray = 1185,
  kInterval = 1186,
  kIntervalArray = 1187,
  kNumericArray = 1231,
  kNumeric = 1700,
  kRefcursor = 1790,
  kRegprocedure = 2202,
  kRegclass = 2205,
  kRegtype = 2206,
  kRegclassArray = 2210,
  kRegtypeArray = 2211,
  kRecord = 2249,
  kCstring = 2275,
  kAny = 2276,
  kAnyArray = 2277,
  kVoid = 2278,
  kTrigger = 2279,
  kAnyElement = 2283,
  kRecordArray = 2287,
  kAnyNonArray = 2776,
  kUuid = 2950,
  kUuidArray = 2951,
  kAnyEnum = 3500,
  kJsonb = 3802,
  kJsonbArray = 3807,
  kRegnamespace = 4089,
  kRegnamespaceArray = 4090,
  kXid8 = 5069,  // Limited to the non-negative values of an int8.
  kAnyCompatible = 5077,
  kAnyCompatibleArray = 5078,
};

// PostgreSQL's packed type modifier, such as the precision and scale of numeric(10,2).
using TypeModifier = std::int32_t;
inline constexpr TypeModifier kNoTypeModifier = -1;

}  // namespace holdfast::sql

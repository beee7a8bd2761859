#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/types/enum_type.h"
#include "sql/types/type_id.h"
#include "sql/types/user_type.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// The values are those of pg_type.typcategory.
enum class TypeCategory : char {
  kArray = 'A',
  kBitString = 'V',
  kBoolean = 'B',
  kComposite = 'C',
  kDateTime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumeric = 'N',
  kPseudo = 'P',
  kRange = 'R',
  kString = 'S',
  kTimespan = 'T',
  kUserDefined = 'U',
  kUnknown = 'X',
  kInternal = 'Z',
};

// Types of one family have the same representation, order, hash and key encoding.
enum class TypeFamily : std::uint8_t {
  kInteger,
  kFloat,
  kNumeric,
  kString,
  kPaddedString,    // char(n): trailing spaces are insignificant.
  kCaselessString,  // citext.
  kInterval,
  kJsonb,
  kArray,
  kRecord,
  kRange,  // Also multiranges. Only those of one subtype are comparable.
};

struct TypeInfo {
  TypeId id;
  std::string_view name;      // pg_type.typname, such as "int4" or "_int4".
  std::string_view sql_name;  // Such as "integer" or "integer[]".
  std::int16_t length;        // pg_type.typlen: bytes, or negative if variable.
  TypeCategory category;
  TypeFamily family;
  bool is_preferred = false;
  TypeId array_type = TypeId::kUnspecified;    // kUnspecified if there is none.
  TypeId element_type = TypeId::kUnspecified;  // kUnspecified unless the family is kArray.
};

// Returns the built-in types.
std::span<const TypeInfo> get_all_types();
// Returns nullptr for an unsupported OID. The user types of a kind share one TypeInfo, and their
// array types another, in which kAnyEnum or kRecord stands for the user type.
const TypeInfo* find_type_info(TypeId type);
// Throws 0A000 for an unsupported OID.
const TypeInfo& get_type_info(TypeId type);
// Throws 0A000 unless a value can have `type`: it is supported, and not polymorphic like anyarray.
void check_value_type(TypeId type);
// Looks up a TypeInfo::name, which is what the grammar emits ("int4" for INTEGER).
std::optional<TypeId> find_type_by_name(std::string_view name);
// Like find_type_by_name. Throws 0A000 for a PostgreSQL type that is not supported, else 42704.
TypeId get_type_by_name(std::string_view name);

// Returns kUnspecified if there is none.
TypeId find_array_type(TypeId element_type);
// Throws 0A000 if `element_type` has no array type, as when it is an array itself.
TypeId get_array_type(TypeId element_type);
// Returns kUnspecified if `type` is not an array.
TypeId get_element_type(TypeId type);
bool is_array_type(TypeId type);
// Returns whether `type` is int2vector or oidvector.
bool is_vector_type(TypeId type);
// Returns the subscript of the first element of `array`, whose type is `type`.
int get_lower_bound(TypeId type, const Value& array);
// Returns whether `type` is int2, int4 or int8.
bool is_integer_type(TypeId type);
// Returns whether `type` is regclass, regnamespace, regproc or regtype.
bool is_oid_alias_type(TypeId type);
// Returns whether `type` is an OID alias type or an array of one.
bool has_object_names(TypeId type);
// Returns whether ORDER BY, GROUP BY, DISTINCT and indexes accept `type`. They do not accept json.
bool is_comparable_type(TypeId type);

// Returns the SQL name, such as "character varying(20)" or "numeric(10,2)[]". For a user type it
// is a reference for replace_type_references().
std::string format_type_name(TypeId type, TypeModifier modifier = kNoTypeModifier);

// Packs the modifiers that the grammar emits for `type` (or for the elements of an array type).
// Throws 42601 if `type` takes none and 22023 if they are out of range.
TypeModifier pack_type_modifier(TypeId type, std::span<const std::int32_t> modifiers);

struct NumericModifier {
  std::int32_t precision;
  std::int32_t scale;
};
// Precondition of both: `modifier` is not kNoTypeModifier.
NumericModifier unpack_numeric_modifier(TypeModifier modifier);
std::int32_t unpack_length_modifier(TypeModifier modifier);

}  // namespace holdfast::sql

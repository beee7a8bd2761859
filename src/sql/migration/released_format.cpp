#include "sql/migration/released_format.h"

#include <boost/pfr/core.hpp>

#include "common/encoding.h"

namespace holdfast::sql::released {
namespace {

// The releases omitted the fields from `schema` on while they had their defaults.
template <typename Struct>
Struct read_extended_struct(Decoder decoder) {
  Struct value;
  bool is_optional = false;
  boost::pfr::for_each_field(value, [&](auto& field) {
    is_optional |= static_cast<const void*>(&field) == &value.schema;
    if (!is_optional || !decoder.is_at_end()) decoder.read_into(field);
  });
  if (!decoder.is_at_end()) throw DecodeError("input has trailing bytes");
  return value;
}

}  // namespace

Definition decode_definition(std::string_view bytes) {
  Decoder decoder(bytes);
  const std::uint64_t alternative_index = decoder.read_varint();
  if (alternative_index == 0) return read_extended_struct<Table>(decoder);
  if (alternative_index == 1) return read_extended_struct<Sequence>(decoder);
  throw DecodeError("unknown kind of definition " + std::to_string(alternative_index));
}

Relation decode_relation(std::string_view bytes) {
  return read_extended_struct<Relation>(Decoder(bytes));
}

}  // namespace holdfast::sql::released

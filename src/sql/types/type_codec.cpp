#include "sql/types/type_codec.h"

#include "common/sql_error.h"
#include "sql/types/range.h"

namespace holdfast::sql {
namespace {

// A ctid is the key of its row. It can be compared, but is no physical address.
template <typename Result, typename... Parameters>
Result reject_row_id(Parameters... /*parameters*/) {
  throw_unsupported("input or output of type tid");
}

constexpr TypeCodec kRowIdCodec{reject_row_id, reject_row_id, reject_row_id, reject_row_id};

}  // namespace

const TypeCodec* find_type_codec(TypeId type) {
  switch (type) {
    case TypeId::kText:
    case TypeId::kVarchar:
      return nullptr;
    case TypeId::kBit:
    case TypeId::kVarbit:
      return &kBitStringCodec;
    case TypeId::kCidr:
    case TypeId::kInet:
      return &kNetworkCodec;
    case TypeId::kMacAddress:
      return &kMacAddressCodec;
    case TypeId::kRowId:
      return &kRowIdCodec;
    case TypeId::kRegconfig:
    case TypeId::kRegdictionary:
      return &kSearchObjectCodec;
    case TypeId::kTsVector:
      return &kSearchDocumentCodec;
    case TypeId::kTsQuery:
      return &kSearchQueryCodec;
    case TypeId::kTimeTz:
      return &kZonedTimeCodec;
    case TypeId::kJsonPath:
      return &kJsonPathCodec;
    default:
      break;
  }
  const RangeType* range_type = find_range_type(type);
  if (range_type == nullptr) return nullptr;
  return type == range_type->range_type ? &kRangeCodec : &kMultirangeCodec;
}

}  // namespace holdfast::sql

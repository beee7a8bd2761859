#pragma once

#include <string>
#include <string_view>

#include "sql/types/binary_io.h"
#include "sql/types/format_settings.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// The wire formats of a type whose Value is a string in a private encoding. wire_format.h has the
// contracts.
struct TypeCodec {
  Value (*parse_text)(TypeId type, std::string_view text, const FormatSettings& settings);
  void (*append_text)(std::string& output, TypeId type, const Value& value,
                      const FormatSettings& settings);
  Value (*read_binary)(TypeId type, BinaryInput& input);
  void (*append_binary)(std::string& output, TypeId type, const Value& value);
};

extern const TypeCodec kBitStringCodec;
extern const TypeCodec kMacAddressCodec;
extern const TypeCodec kMultirangeCodec;
extern const TypeCodec kNetworkCodec;
extern const TypeCodec kRangeCodec;
extern const TypeCodec kSearchDocumentCodec;
extern const TypeCodec kSearchObjectCodec;
extern const TypeCodec kSearchQueryCodec;
extern const TypeCodec kZonedTimeCodec;
extern const TypeCodec kJsonPathCodec;

// Returns null for a type whose formats wire_format.h implements itself.
const TypeCodec* find_type_codec(TypeId type);

}  // namespace holdfast::sql

#pragma once

// The format of an archive's objects; see docs/development/data-format.md.

#include <cstddef>
#include <string>
#include <string_view>

namespace holdfast::archive {

// A prefix of this size includes an object's header.
inline constexpr std::size_t kMaxHeaderEndOffset = 2048;

struct ObjectContent {
  std::string header;
  std::string body;
};

// Checksums and encryption bind an object to its key.
struct ObjectIdentity {
  std::string_view key;
  std::string_view secret;  // Empty: the object is not encrypted.
};

std::string encode_object(ObjectIdentity identity, std::string_view header, std::string_view body);
// These two throw DecodeError.
ObjectContent decode_object(ObjectIdentity identity, std::string_view bytes);
std::string decode_object_header(ObjectIdentity identity, std::string_view prefix);

}  // namespace holdfast::archive

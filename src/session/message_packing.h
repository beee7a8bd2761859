#pragma once

// A shorter encoding of PostgreSQL backend messages, in which the 4-byte sizes of messages and
// DataRow columns are variable-length integers. It preserves any byte string.

#include <string>
#include <string_view>

#include "common/encoding.h"

namespace holdfast {

// The encoding starts with the size of `messages`, as that of a string does.
void append_packed_messages(std::string& output, std::string_view messages);
// Reads one such encoding. Throws DecodeError if it is invalid.
void append_unpacked_messages(std::string& output, Decoder& decoder);

}  // namespace holdfast

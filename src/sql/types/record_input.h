#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::sql {

// The input of each field of a record, or nothing for NULL.
using FieldInputs = std::vector<std::optional<std::string>>;

// Splits text such as `(1,"a b",)`. Throws 22P02 unless it has `field_count` fields.
FieldInputs split_record_text(std::string_view text, std::size_t field_count);
// Splits the binary format, and ignores its type OIDs. Throws 22P03 or 42804.
FieldInputs split_binary_record(std::string_view bytes, std::size_t field_count);

}  // namespace holdfast::sql

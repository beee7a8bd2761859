// Targets for the value parsers and the COPY reader.

#include <fmt/format.h>

#include <array>

#include "common/sql_error.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_values.h"
#include "sql/copy/copy_reader.h"
#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/wire_format.h"

namespace holdfast::fuzz {
namespace {

using namespace sql;
using namespace std::string_literals;

// Checks that each encoding reproduces `value`. An SqlException here is a finding.
void check_round_trips(TypeId type, const Value& value, const FormatSettings& settings) {
  const std::string text = format_text_value(type, value, settings);
  const auto check_value = [&](const Value& decoded, std::string_view description) {
    check_equal(format_text_value(type, decoded, settings), text, description);
  };
  validate_utf8(text);
  check_value(parse_text_value(type, text, settings), "the text format is exact");

  std::string bytes;
  append_binary_value(bytes, type, value);
  check_value(parse_binary_value(type, bytes), "the binary format is exact");

  bytes.clear();
  append_stored_value(bytes, value);
  std::string_view remainder = bytes;
  check_value(read_stored_value(remainder), "the storage encoding is exact");

  if (!is_comparable_type(type)) return;
  bytes.clear();
  append_key_value(bytes, type, value, {});
  remainder = bytes;
  const Value key_value = read_key_value(remainder, type, {});
  check_property(remainder.empty() && compare_values(type, key_value, value) == 0,
                 "a key decodes to an equal value");
}

// The first byte of `input` selects the type and the time zone.
template <bool IsBinary>
void run_value(std::string_view input) {
  static const std::array<FormatSettings, 2> kSettings{
      {{}, {find_time_zone("America/St_Johns").value().time_zone}}};
  const std::size_t selector = take_byte(input);
  const FormatSettings& settings = kSettings[selector / 128];
  const TypeId type = get_sample_types()[selector % 128 % get_sample_types().size()];
  Value value;
  const bool is_accepted = run_allowing<SqlException>([&] {
    if (!IsBinary) validate_utf8(input);
    value = IsBinary ? parse_binary_value(type, input) : parse_text_value(type, input, settings);
  });
  if (is_accepted) check_round_trips(type, value, settings);
}

template <bool IsBinary>
Strings make_value_seeds() {
  Strings seeds;
  for (std::size_t index = 0; index < get_sample_types().size(); ++index) {
    const TypeId type = get_sample_types()[index];
    for (const std::string& text : get_sample_values(type)) {
      std::string& seed = seeds.emplace_back(1, static_cast<char>(index));
      if (IsBinary) {
        run_allowing<SqlException>(
            [&] { append_binary_value(seed, type, parse_text_value(type, text, {})); });
      } else {
        seed += text;
      }
    }
  }
  return seeds;
}

// Returns the rows of `data` and the SQLSTATE that ends them, when it arrives in pieces.
std::string read_copy_rows(const ast::CopyOptions& options, std::string_view data,
                           std::size_t piece_size) {
  std::string rows;
  CopyReaderState state;
  try {
    for (bool is_last = false; !is_last;) {
      const std::string piece(data.substr(0, piece_size));
      data.remove_prefix(piece.size());
      is_last = piece.empty();
      CopyReader reader(options, state, piece, is_last);
      while (reader.read_row()) {
        for (const CopyField& field : reader.get_fields()) {
          rows += field.is_null ? "NULL," : fmt::format("<{}>,", field.bytes);
        }
        rows += '\n';
      }
    }
  } catch (const SqlException&) {
    rows += "error";
  }
  return rows;
}

// The first two bytes of `input` select the options and the piece size.
void run_copy_reader(std::string_view input) {
  using Format = ast::CopyOptions::Format;
  static const std::array<ast::CopyOptions, 4> kOptions{{
      {},
      {.format = Format::kCsv, .delimiter = ',', .null_text = ""},
      {.format = Format::kCsv, .delimiter = ',', .escape = '\\', .null_text = "NULL"},
      {.format = Format::kBinary},
  }};
  const ast::CopyOptions& options = kOptions[take_byte(input) % kOptions.size()];
  const std::size_t piece_size = take_byte(input) % 16 + 1;
  check_equal(read_copy_rows(options, input, piece_size),
              read_copy_rows(options, input, input.size()),
              "rows do not depend on message boundaries");
}

Strings make_copy_seeds() {
  return {"001\ta\\tb\\x41\\101\t\\N\n2\t\\\n\té\n\\.\n", "01a\tb\rc\td\r",
          "12\xEF\xBB\xBFid,name\r\n1,\"a \"\"b\"\"\r\nc\"\r\n2,\r\n\\.\r\n",
          "20NULL,\"a\\\"b\\\\\"\n\"NULL\",c",
          "32"s.append(kCopyBinarySignature) +
              "\0\0\0\0\0\0\0\1x\0\2\0\0\0\2ab\xFF\xFF\xFF\xFF\xFF\xFF"s};
}

}  // namespace

std::vector<FuzzTarget> make_value_targets() {
  return {
      {"text_values", run_value<false>, make_value_seeds<false>, list_sample_values},
      {"binary_values", run_value<true>, make_value_seeds<true>},
      {"copy_reader", run_copy_reader, make_copy_seeds,
       [] { return Strings{"\r\n", "\\.", "\\N", "\"\"", "\xEF\xBB\xBF"}; }},
  };
}

}  // namespace holdfast::fuzz

#include "sql/copy/copy_reader.h"

#include <gtest/gtest.h>

#include "common/encoding.h"
#include "common/sql_error.h"
#include "sql/parser/parser.h"

namespace holdfast::sql {
namespace {

using namespace std::string_literals;

// Returns the rows as "[field][field];", with "N" for NULL, followed by any error.
std::string read_in_pieces(const ast::CopyOptions& options, std::string_view input,
                           std::size_t piece_size) {
  std::string result;
  CopyReaderState state;
  try {
    for (bool is_last = false; !is_last;) {
      const std::string piece(input.substr(0, piece_size));
      input.remove_prefix(piece.size());
      is_last = piece.size() < piece_size;
      state = decode_value<CopyReaderState>(encode_value(state));
      for (CopyReader reader(options, state, piece, is_last); reader.read_row(); result += ';') {
        for (const CopyField& field : reader.get_fields()) {
          result += field.is_null ? "N" : "[" + std::string(field.bytes) + "]";
        }
      }
    }
  } catch (const SqlException& exception) {
    result += "line " + std::to_string(state.line_number) + ": " + exception.what();
  }
  return result;
}

TEST(CopyReaderTest, ReadsTheSameRowsWhereverPiecesEnd) {
  const std::string binary_header = std::string(kCopyBinarySignature) + "\0\0\0\0\0\0\0\2xy"s;
  struct TestCase {
    std::string options;
    std::string input;
    std::string expected_result;
  };
  const TestCase test_cases[] = {
      {"", "1\ta\n\\N\t\n\n3", "[1][a];N[];[];[3];"},
      {"", "a\\tb\\\\\\101\\x41\\xg\\\tc\\\nd\t\\\\N\n", "[a\tb\\AAxg\tc\nd][\\N];"},
      {"", "é\r\nb\r\n\\.\nignored", "[é];[b];"},
      {"", "a\rb\r", "[a];[b];"},
      {"", "a\nb\rc\n", "[a];line 2: literal carriage return found in data"},
      {"", "a\\.b\n", "line 1: end-of-copy marker corrupt"},
      {"", "a\n\\377\n", "[a];line 2: invalid byte sequence for encoding \"UTF8\": 0xff"},
      {"DELIMITER '|' NULL ''", "a||b\\|c\n", "[a]N[b|c];"},
      {"CSV", "\xEF\xBB\xBF\"a\",b\r\n\"x\r\ny\",\"\"\"\"\r\n,\"\"\r\n",
       "[a][b];[x\r\ny][\"];N[];"},
      {"CSV", "\xEF\xBB\xBF", ""},
      {"CSV", "a\"b,c\"d,\\.\n\"\\.\"\n\\.\n", "[ab,cd][\\.];[\\.];"},
      {"CSV ESCAPE '\\'", "\"a\\\"b\\\\\",c\\\n", "[a\"b\\][c\\];"},
      {"CSV", "\"a\nb\"\n\"c", "[a\nb];line 3: unterminated CSV quoted field"},
      {"BINARY", binary_header + "\0\2\0\0\0\1a\xFF\xFF\xFF\xFF\xFF\xFF"s, "[a]N;"},
      {"BINARY", binary_header + "\0\1\0\0\0\2z"s, "line 1: unexpected EOF in COPY data"},
      {"BINARY", binary_header + "\xFF\xFFz", "line 0: received copy data after EOF marker"},
      {"BINARY", "1,2\n", "line 0: COPY file signature not recognized"},
  };
  for (const TestCase& test_case : test_cases) {
    const auto statements = parse_statements("COPY t FROM STDIN " + test_case.options);
    const ast::CopyOptions& options = std::get<ast::CopyFrom>(statements[0].statement.node).options;
    for (std::size_t piece_size = 1; piece_size <= test_case.input.size() + 1; ++piece_size) {
      EXPECT_EQ(read_in_pieces(options, test_case.input, piece_size), test_case.expected_result)
          << "piece size " << piece_size;
    }
  }
}

}  // namespace
}  // namespace holdfast::sql

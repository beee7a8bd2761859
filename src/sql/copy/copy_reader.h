#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {

// The first bytes of the binary format. A 32-bit flags field and a header extension follow.
inline constexpr std::string_view kCopyBinarySignature{"PGCOPY\n\377\r\n\0", 11};

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// What a CopyReader carries from one piece of input to the next. It is mirrored in encoded form.
struct CopyReaderState {
  std::string incomplete_row;
  std::string line_ending;        // That of the first line, which all others must match.
  std::uint64_t line_number = 0;  // Of the last line read. In binary format, of the last row.
  bool has_binary_header = false;
  bool has_end_marker = false;
};

struct CopyField {
  std::string_view bytes;  // Unescaped. Valid UTF-8, except in binary format.
  bool is_null = false;
  bool is_quoted = false;
};

// Splits one piece of COPY input, which may start and end anywhere, into rows and fields. It skips
// a leading byte order mark. Malformed input throws 22P04, and invalid UTF-8 throws 22021.
class CopyReader {
 public:
  static constexpr std::size_t kMaxRowSize = kMaxRowTextSize;

  // `check_interrupts` is called periodically within a long row, and may suspend.
  CopyReader(
      const ast::CopyOptions& options, CopyReaderState& state, std::string_view data, bool is_last,
      std::function<void()> check_interrupts = [] {});

  // Makes a leading byte order mark part of the first field.
  void keep_byte_order_mark() { keeps_byte_order_mark_ = true; }

  // Whether this reader has removed a leading byte order mark.
  [[nodiscard]] bool has_skipped_byte_order_mark() const { return has_skipped_byte_order_mark_; }

  // Returns false if no complete row remains; the rest of the input is then in the state.
  bool read_row();

  // Both are valid until the next read_row(). The line is empty in binary format and when it is
  // not valid UTF-8.
  [[nodiscard]] std::span<const CopyField> get_fields() const { return fields_; }
  [[nodiscard]] std::string_view get_line() const { return line_; }

 private:
  bool read_text_row();
  bool read_binary_row();
  bool read_binary_header();
  // Returns the size of the first line without its ending, or nothing if it is incomplete.
  std::optional<std::size_t> find_line_end(std::uint64_t& embedded_line_count) const;
  // Follows each step of a loop over a row, whose first `size` bytes it has read.
  void count_step(std::size_t size) const;
  void check_line_ending(std::string_view ending);
  void split_text_line();
  void split_csv_line();
  std::string_view unescape_text_field(std::string_view text);

  const ast::CopyOptions& options_;
  CopyReaderState& state_;
  bool is_last_;
  bool keeps_byte_order_mark_ = false;
  bool has_skipped_byte_order_mark_ = false;
  std::function<void()> check_interrupts_;
  mutable std::size_t step_count_ = 0;
  std::string joined_input_;
  std::string_view input_;
  std::string_view line_;
  std::string unescaped_bytes_;  // Reserved for the whole line, so that fields can point into it.
  std::vector<CopyField> fields_;
};

}  // namespace holdfast::sql

#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/decimal_text.h"
#include "common/ids.h"
#include "common/large_strings.h"
#include "common/short_copy.h"
#include "protocol/postgres_fields.h"
#include "protocol/session_messages.h"

namespace holdfast::postgres {

// Builds a DataRow at the end of `output`:
//
//   DataRowBuilder::Buffer buffer;
//   DataRowBuilder row(output, buffer, 3);
//   row.append_null();
//   row.append_decimal(42);
//   row.append_field([&](std::string& field) { append_text(field, value); });
//   row.finish();
//
// Short fields collect in a buffer, so that a typical row costs one append to `output`. Appending
// throws 54000 if the row exceeds kMaxBackendMessageSize. Destruction without finish(), as by an
// exception, removes the partial row.
class DataRowBuilder {
 public:
  static constexpr std::size_t kShortFieldSize = 64;
  using Buffer = std::array<char, 512>;

  // `buffer` is scratch space. As a member it would keep the builder's state out of registers.
  DataRowBuilder(std::string& output, Buffer& buffer, std::size_t field_count)
      : output_(output), buffer_(buffer.data()), row_offset_(output.size()) {
    buffer[0] = static_cast<char>(BackendType::kDataRow);
    end_ = store_integer<std::uint16_t>(buffer_ + kHeaderSize, field_count);
  }
  DataRowBuilder(const DataRowBuilder&) = delete;
  DataRowBuilder& operator=(const DataRowBuilder&) = delete;
  [[gnu::always_inline]] ~DataRowBuilder() {
    if (!is_finished_) output_.resize(row_offset_);
  }

  [[gnu::always_inline]] void append_null() {
    reserve_short_field();
    end_ = store_integer<std::int32_t>(end_, -1);
  }
  // Calls `write_content(address)`, which may use kShortFieldSize bytes and returns the field's
  // end.
  template <typename Writer>
  [[gnu::always_inline]] void append_short_field(const Writer& write_content) {
    reserve_short_field();
    char* const content = end_ + kLengthSize;
    char* const content_end = write_content(content);
    store_integer<std::uint32_t>(end_, content_end - content);
    end_ = content_end;
  }
  // Appends `number` as decimal text.
  [[gnu::always_inline]] void append_decimal(std::int64_t number) {
    append_short_field([number](char* field) { return write_decimal(field, number); });
  }
  [[gnu::always_inline]] void append_bytes(std::string_view bytes) {
    if (bytes.size() > kShortFieldSize) {
      append_field([bytes](std::string& field) {
        reserve_large_append(field, bytes.size());
        field.append(bytes);
      });
      return;
    }
    append_short_field([bytes](char* field) {
      copy_short_bytes(bytes, field);
      return field + bytes.size();
    });
  }
  // Calls `append_content(output)`, which appends the bytes of one field.
  template <typename Appender>
  [[gnu::always_inline]] void append_field(const Appender& append_content) {
    append_null();
    flush_buffer();
    const std::size_t field_offset = output_.size();
    append_content(output_);
    store_length(output_, field_offset - kLengthSize, output_.size() - field_offset);
    check_row_length();
  }
  [[gnu::always_inline]] void finish() {
    flush_buffer();
    store_length(output_, row_offset_ + 1, get_row_length());
    is_finished_ = true;
  }

 private:
  static constexpr std::size_t kLengthSize = sizeof(std::uint32_t);

  [[gnu::always_inline]] void reserve_short_field() {
    if (end_ > buffer_ + (sizeof(Buffer) - kLengthSize - kShortFieldSize)) flush_buffer();
  }
  [[gnu::always_inline]] void flush_buffer() {
    output_.append(buffer_, end_ - buffer_);
    end_ = buffer_;
    check_row_length();
  }
  [[nodiscard]] std::size_t get_row_length() const { return output_.size() - row_offset_ - 1; }
  [[gnu::always_inline]] void check_row_length() const {
    if (get_row_length() > kMaxBackendMessageSize) throw_row_too_long(get_row_length());
  }
  [[noreturn]] static void throw_row_too_long(std::size_t length);

  std::string& output_;
  char* buffer_;
  char* end_;  // Of the buffered bytes.
  std::size_t row_offset_;
  bool is_finished_ = false;
};

}  // namespace holdfast::postgres

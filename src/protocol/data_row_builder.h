#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/short_copy.h"
#include "protocol/postgres_fields.h"
#include "protocol/session_messages.h"

namespace holdfast::postgres {

// Builds a DataRow at the end of `output`:
//
//   DataRowBuilder row(output, 3);
//   row.append_null();
//   row.append_decimal(42);
//   row.append_field([&](std::string& field) { append_text(field, value); });
//   row.finish();
//
// Short fields collect in a buffer, so that a typical row costs one append to `output`. Appending
// throws 54000 if the row exceeds kMaxPostgresMessageSize. Destruction without finish(), as by an
// exception, removes the partial row.
class DataRowBuilder {
 public:
  DataRowBuilder(std::string& output, std::size_t field_count)
      : output_(output), row_offset_(output.size()) {
    store_integer(&buffer_[0], to_integer(BackendType::kDataRow));
    store_integer<std::uint32_t>(&buffer_[1], 0);
    store_integer<std::uint16_t>(&buffer_[kHeaderSize], field_count);
  }
  DataRowBuilder(const DataRowBuilder&) = delete;
  DataRowBuilder& operator=(const DataRowBuilder&) = delete;
  ~DataRowBuilder() {
    if (!is_finished_) output_.resize(row_offset_);
  }

  void append_null() {
    reserve_short_field();
    store_integer<std::int32_t>(&buffer_[buffered_size_], -1);
    buffered_size_ += kLengthSize;
  }
  // Appends `number` as decimal text.
  void append_decimal(std::int64_t number) {
    char* const field = reserve_short_field();
    finish_short_field(std::to_chars(field, field + kShortFieldSize, number).ptr - field);
  }
  void append_bytes(std::string_view bytes) {
    if (bytes.size() > kShortFieldSize) {
      append_field([bytes](std::string& field) { field.append(bytes); });
      return;
    }
    copy_short_bytes(bytes, reserve_short_field());
    finish_short_field(bytes.size());
  }
  // Calls `append_content(output)`, which appends the bytes of one field.
  template <typename Appender>
  void append_field(const Appender& append_content) {
    reserve_short_field();
    finish_short_field(0);
    flush_buffer();
    const std::size_t field_offset = output_.size();
    append_content(output_);
    store_length(output_, field_offset - kLengthSize, output_.size() - field_offset);
    check_row_length();
  }
  void finish() {
    flush_buffer();
    store_length(output_, row_offset_ + 1, get_row_length());
    is_finished_ = true;
  }

 private:
  static constexpr std::size_t kLengthSize = sizeof(std::uint32_t);
  static constexpr std::size_t kShortFieldSize = 64;

  // Returns the address for up to kShortFieldSize bytes of the next field.
  char* reserve_short_field() {
    if (buffered_size_ + kLengthSize + kShortFieldSize > buffer_.size()) flush_buffer();
    return buffer_.data() + buffered_size_ + kLengthSize;
  }
  void finish_short_field(std::size_t size) {
    store_integer<std::uint32_t>(&buffer_[buffered_size_], size);
    buffered_size_ += kLengthSize + size;
  }
  void flush_buffer() {
    output_.append(buffer_.data(), buffered_size_);
    buffered_size_ = 0;
    check_row_length();
  }
  [[nodiscard]] std::size_t get_row_length() const { return output_.size() - row_offset_ - 1; }
  void check_row_length() const {
    if (get_row_length() > kMaxPostgresMessageSize) throw_row_too_long(get_row_length());
  }
  [[noreturn]] static void throw_row_too_long(std::size_t length);

  std::string& output_;
  std::size_t row_offset_;
  std::size_t buffered_size_ = kHeaderSize + sizeof(std::uint16_t);
  bool is_finished_ = false;
  std::array<char, 256> buffer_;
};

}  // namespace holdfast::postgres

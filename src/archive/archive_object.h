#pragma once

// An object of an archive is a magic, a version and a sequence of compressed blocks, of which the
// last is empty. Each block has a checksum that also covers all earlier ones.
// All functions block.

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "io/file_descriptor.h"

namespace holdfast::archive {

// An object is missing, truncated or altered. The message names it.
class DamagedObjectError : public std::runtime_error {
 public:
  DamagedObjectError(const std::filesystem::path& path, std::string_view cause);
};

// Writes an object under a temporary name, which it removes. Throws std::system_error.
class ObjectWriter {
 public:
  explicit ObjectWriter(const std::filesystem::path& temporary_directory);
  ObjectWriter(const ObjectWriter&) = delete;
  ObjectWriter& operator=(const ObjectWriter&) = delete;
  ~ObjectWriter();

  // Has no effect if `bytes` is empty.
  void append_block(std::string_view bytes);
  // Durably gives the complete object its name. Returns false, and replaces nothing, if it exists.
  bool publish_object(const std::filesystem::path& path);

 private:
  void write_block(std::string_view compressed_bytes);

  std::filesystem::path temporary_path_;
  FileDescriptor file_;
  bool has_preamble_ = false;
  std::uint64_t checksum_ = 0;
};

// Throws DamagedObjectError.
class ObjectReader {
 public:
  explicit ObjectReader(std::filesystem::path path);

  // Returns an empty string at the end, and must not be called again then.
  std::string read_block();
  [[nodiscard]] std::uint64_t get_remaining_size() const { return remaining_size_; }
  template <typename Value>
  Value read_value() try {
    return decode_value<Value>(read_block());
  } catch (const DecodeError& error) {
    throw DamagedObjectError(path_, error.what());
  }

 private:
  std::string read_bytes(std::uint64_t size);

  std::filesystem::path path_;
  std::ifstream file_;
  std::uint64_t remaining_size_ = 0;
  std::uint64_t checksum_ = 0;
};

}  // namespace holdfast::archive

#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace holdfast {

// Owns a file descriptor. A negative value is an invalid descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) ::close(value_);
  }

  [[nodiscard]] bool is_valid() const { return value_ >= 0; }
  [[nodiscard]] int get_value() const { return value_; }
  // Transfers ownership to the caller.
  [[nodiscard]] int release_value() { return std::exchange(value_, -1); }

 private:
  int value_ = -1;
};

// Throws std::system_error with the message "<context>: <description of errno>".
[[noreturn]] inline void throw_system_error(const std::string& context) {
  throw std::system_error(errno, std::generic_category(), context);
}

}  // namespace holdfast

#pragma once

#include <utility>

namespace holdfast {

// Gives a variable another value until the guard is destroyed.
template <typename Type>
class ScopedAssignment {
 public:
  ScopedAssignment(Type& variable, Type value)
      : variable_(variable), previous_value_(std::exchange(variable, std::move(value))) {}
  ScopedAssignment(const ScopedAssignment&) = delete;
  ScopedAssignment& operator=(const ScopedAssignment&) = delete;
  ~ScopedAssignment() { variable_ = std::move(previous_value_); }

 private:
  Type& variable_;
  Type previous_value_;
};

}  // namespace holdfast

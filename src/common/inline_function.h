#pragma once

#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

namespace holdfast {

// A move-only void() function in two cache lines. Unlike absl::AnyInvocable, which has room for two
// pointers, it holds a whole request or reply without an allocation. So a thread that receives a
// vector of them can load all their captures at once.
class alignas(64) InlineFunction {
 public:
  template <std::invocable Function>
  InlineFunction(Function function) {  // NOLINT(google-explicit-constructor)
    if constexpr (sizeof(Function) <= kCapacity) {
      store_function(std::move(function));
    } else {
      store_function([pointer = std::make_unique<Function>(std::move(function))] { (*pointer)(); });
    }
  }
  InlineFunction(InlineFunction&& other) noexcept : operate_(other.operate_) {
    operate_(Operation::kMove, other.storage_.data(), storage_.data());
  }
  InlineFunction& operator=(InlineFunction other) noexcept {
    std::destroy_at(this);
    std::construct_at(this, std::move(other));
    return *this;
  }
  ~InlineFunction() { operate_(Operation::kDestroy, storage_.data(), nullptr); }

  void operator()() { operate_(Operation::kCall, storage_.data(), nullptr); }

 private:
  enum class Operation : std::uint8_t { kCall, kMove, kDestroy };

  static constexpr std::size_t kCapacity = 120;

  template <typename Stored>
  void store_function(Stored function) {
    static_assert(alignof(Stored) <= alignof(std::max_align_t));
    new (storage_.data()) Stored(std::move(function));
    operate_ = [](Operation operation, void* storage, void* target) {
      Stored& stored = *static_cast<Stored*>(storage);
      if (operation == Operation::kCall) stored();
      if (operation == Operation::kMove) new (target) Stored(std::move(stored));
      if (operation == Operation::kDestroy) std::destroy_at(static_cast<Stored*>(storage));
    };
  }

  std::array<std::byte, kCapacity> storage_;
  void (*operate_)(Operation operation, void* storage, void* target);
};

}  // namespace holdfast

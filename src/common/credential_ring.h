#pragma once

#include <concepts>
#include <memory>
#include <mutex>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace holdfast {

// A credential that can be rotated while the process runs. The first value is the one to use, and
// all are accepted. Copies share their values, so set_values() on one changes all. Thread-safe.
template <typename Value>
class CredentialRing {
 public:
  CredentialRing() : CredentialRing(Value{}) {}

  template <std::convertible_to<Value> Source>
  CredentialRing(const Source& value) {  // NOLINT(*-explicit-*): a single value is a valid ring.
    set_values({Value(value)});
  }

  [[nodiscard]] Value get_current() const {
    const std::scoped_lock lock(state_->mutex);
    return state_->values.front();
  }

  [[nodiscard]] std::vector<Value> list_accepted() const {
    const std::scoped_lock lock(state_->mutex);
    return state_->values;
  }

  // Precondition: `values` is not empty.
  void set_values(std::vector<Value> values) const {
    const std::scoped_lock lock(state_->mutex);
    state_->values = std::move(values);
  }

 private:
  struct State {
    std::mutex mutex;
    std::vector<Value> values;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

using SecretRing = CredentialRing<std::string>;

}  // namespace holdfast

#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "common/ids.h"

namespace holdfast {

// The counter values that a statement has drawn while it recorded a write list. Its second run
// takes them again, so that a refused or abandoned list leaves no gap in a sequence.
class DrawnValues {
 public:
  struct Draw {
    std::int64_t previous_value;
    std::int64_t value;
    bool follows_lock;  // It must exceed the values of that lock's earlier holders.
  };

  void add_draw(TreeId counter_id, const Draw& draw);
  // Returns the oldest remaining value of the counter, if it is still usable. `current_value` is
  // that of the counter, and `compute_next` the function with which it was advanced.
  std::optional<std::int64_t> take_value(
      TreeId counter_id, std::optional<std::int64_t> current_value,
      absl::FunctionRef<std::int64_t(std::int64_t)> compute_next);
  [[nodiscard]] bool is_empty() const { return counters_.empty(); }
  void clear() { counters_.clear(); }

 private:
  struct Counter {
    TreeId id;
    // Each merges consecutive draws, between which no other statement has drawn.
    absl::InlinedVector<Draw, 1> runs;
    std::size_t taken_run_count = 0;
  };

  absl::InlinedVector<Counter, 1> counters_;
};

}  // namespace holdfast

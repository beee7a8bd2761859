#pragma once

// A paused query does not store every hash table, subquery result and CTE. A later fetch computes
// such a buffer again, and must get the same rows although the session's settings have changed.

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <string_view>

#include "sql/execution_context.h"

namespace holdfast::sql {

struct BufferId {
  enum class Kind : std::uint8_t { kHashTable, kSubquery, kCte, kWindowAggregate };

  Kind kind;
  std::uint32_t index;

  friend auto operator<=>(const BufferId&, const BufferId&) = default;
};

// The settings with which each buffer of a query was first computed.
class BufferSettings {
 public:
  // Calls `compute` while `context` has the settings that it had in the first call for `buffer_id`.
  void compute_buffer(BufferId buffer_id, ExecutionContext& context,
                      absl::FunctionRef<void()> compute);
  // For a correlated buffer, whose next computation has other inputs.
  void erase_settings(BufferId buffer_id) { settings_.erase(buffer_id); }
  void clear() { settings_.clear(); }

  [[nodiscard]] std::string encode_settings() const;
  void restore_settings(std::string_view bytes);

 private:
  struct Settings {
    std::string time_zone_name;  // That of absl::TimeZone.
    int extra_float_digits;
    bool is_day_first;
    bool has_iso_intervals;
    SettingTexts texts;

    friend bool operator==(const Settings&, const Settings&) = default;
  };

  std::map<BufferId, Settings> settings_;
};

}  // namespace holdfast::sql

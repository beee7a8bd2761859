#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "common/event_loop.h"

namespace holdfast {

// The bytes of AnnotationKind::kRestorePoint, which the archive keeps too.
struct RestorePointLabel {
  [[nodiscard]] std::string encode_label() const {
    return time ? name + '\0' + encode_value(*time) : name;
  }

  // Throws DecodeError.
  static RestorePointLabel decode_label(std::string_view bytes) {
    const std::size_t index = bytes.find('\0');
    if (index == std::string_view::npos) return {std::string(bytes), std::nullopt};
    return {std::string(bytes.substr(0, index)), decode_value<WallTime>(bytes.substr(index + 1))};
  }

  std::string name;
  std::optional<WallTime>
      time;  // In a distributed database, the name stands for this, not for an LSN.
};

}  // namespace holdfast

#pragma once

namespace holdfast {

// A step of a request that is interrupted more often than this fails instead of running again.
inline constexpr unsigned kMaxStallCount = 3;

}  // namespace holdfast

#pragma once

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "txn/key_bound.h"

namespace holdfast {

// A Pareto frontier: bounds the ends of a set of intervals as a function of a rank. The lowest rank
// and the furthest end alone say little if short intervals rank low and long ones high.
class EndFrontier {
 public:
  void add_interval(std::uint64_t rank, const KeyBound& end) { points_.push_back({rank, end}); }
  void add_frontier(const EndFrontier& other) {
    points_.insert(points_.end(), other.points_.begin(), other.points_.end());
  }
  // Must follow the additions. Above kMaxPointCount, it merges neighbours into looser bounds.
  void reduce_points() {
    std::ranges::sort(points_, {}, &Point::rank);
    std::vector<Point> rising_points;
    for (const Point& point : std::exchange(points_, {})) {
      if (rising_points.empty() || rising_points.back().end < point.end)
        rising_points.push_back(point);
    }
    const std::size_t stride = rising_points.size() / kMaxPointCount + 1;
    for (std::size_t index = 0; index < rising_points.size(); index += stride) {
      const std::size_t last_index = std::min(index + stride, rising_points.size()) - 1;
      points_.push_back({rising_points[index].rank, rising_points[last_index].end});
    }
  }

  // Returns false only if no interval with a rank up to `max_rank` ends after `bound`.
  [[nodiscard]] bool may_end_after(std::uint64_t max_rank, const KeyBound& bound) const {
    const auto next_point = std::ranges::upper_bound(points_, max_rank, {}, &Point::rank);
    return next_point != points_.begin() && bound < std::prev(next_point)->end;
  }

 private:
  static constexpr std::size_t kMaxPointCount = 32;

  struct Point {
    std::uint64_t rank;
    KeyBound end;
  };

  std::vector<Point> points_;
};

}  // namespace holdfast

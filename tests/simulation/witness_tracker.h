#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/simulated_node.h"

namespace holdfast::testing {

// Derives from the injected faults whether the last primary ran without a third voter. It uses no
// generation and no measurement of a node, so it is an oracle for failover/disk_generation.h.
class WitnessTracker {
 public:
  WitnessTracker(SimulatedWorld& world, const SimulatedPair& pair);

  // For a fault that delays the disks or the voter traffic of `hosts`. Faults may overlap.
  void begin_impairment(const std::vector<std::string>& hosts);
  void end_impairment(const std::vector<std::string>& hosts);

  // Returns whether a primary has run for about 1 s without a third voter, and none has since run
  // with one for long enough to store a generation there.
  [[nodiscard]] bool was_primary_unwitnessed() const { return is_unwitnessed_; }

 private:
  void sample_nodes();
  [[nodiscard]] bool is_available(const std::string& host) const;
  [[nodiscard]] bool has_witness(const Configuration& record) const;

  SimulatedWorld& world_;
  const SimulatedPair& pair_;
  std::multiset<std::string> impaired_hosts_;
  std::map<std::string, TimePoint> last_failure_times_;  // By host.
  Duration unwitnessed_duration_{};
  bool is_unwitnessed_ = false;
  Timer timer_;
};

}  // namespace holdfast::testing

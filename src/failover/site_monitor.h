#pragma once

#include <optional>
#include <string>
#include <vector>

#include "failover/pair_register.h"

namespace holdfast {

// Polls the record of the pair at the other site, and proposes what follows from it for this pair's
// record; see apply_other_site().
class SiteMonitor {
 public:
  SiteMonitor(NodeContext& context, PairRegister& pair_register);

  // Returns the addresses of the other pair's data nodes: first its spares, and last its primary.
  [[nodiscard]] std::vector<std::string> list_source_addresses() const;

 private:
  void poll_other_site();

  NodeContext& context_;
  PairRegister& register_;
  Configuration other_record_;  // The newest that a node of that pair has reported.
  Task task_;
};

}  // namespace holdfast

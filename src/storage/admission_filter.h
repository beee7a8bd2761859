#pragma once

#include <cstddef>
#include <vector>

#include "common/latch.h"
#include "storage/page.h"

namespace holdfast::storage {

// Remembers the leaves that readers have recently read without the buffer pool. A full pool admits
// a leaf only at its second miss within that time, so a large scan displaces nothing. Thread-safe;
// a lost update is harmless.
class AdmissionFilter {
 public:
  explicit AdmissionFilter(std::size_t pool_capacity) : page_ids_(pool_capacity / 4 + 1) {}

  [[nodiscard]] bool was_missed(PageId page_id) const {
    return load_relaxed(page_ids_[get_index(page_id)]) == page_id;
  }
  void record_miss(PageId page_id) { store_relaxed(page_ids_[get_index(page_id)], page_id); }

 private:
  // Without a hash, each page of a scan over more pages than this has entries is overwritten.
  [[nodiscard]] std::size_t get_index(PageId page_id) const {
    return static_cast<std::size_t>(page_id) % page_ids_.size();
  }

  std::vector<PageId> page_ids_;
};

}  // namespace holdfast::storage

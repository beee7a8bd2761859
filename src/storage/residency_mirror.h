#pragma once

#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "storage/tree_set.h"
#include "storage/worker_group.h"

namespace holdfast::storage {

// Produces and applies residency hints. PageStore states the contracts.
class ResidencyMirror {
 public:
  ResidencyMirror(Scheduler& scheduler, BufferPool& pool, TreeSet& trees);

  void set_observer(std::function<void(const ResidencyHint&)> observer) {
    observer_ = std::move(observer);
  }
  // Tells the observer of the node in `frame`, if it is a leaf.
  void report_node(ResidencyHint::Kind kind, FrameIndex frame) const;
  void report_resident_leaves(const std::function<void()>& pause_task);
  void apply_hint(const ResidencyHint& hint);

 private:
  struct QueuedLeaf {
    ResidencyHint::Kind kind;
    TreeId tree_id;
    std::string key;
  };

  void load_queued_leaves();

  Scheduler& scheduler_;
  BufferPool& pool_;
  TreeSet& trees_;
  std::function<void(const ResidencyHint&)> observer_;
  std::deque<QueuedLeaf> queued_leaves_;
  std::size_t queued_size_ = 0;
  WorkerGroup loaders_;
};

}  // namespace holdfast::storage

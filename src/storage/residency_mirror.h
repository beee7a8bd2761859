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
  using Observer = std::function<void(const ResidencyHint&)>;

  ResidencyMirror(Scheduler& scheduler, BufferPool& pool, TreeSet& trees);

  void set_observer(Observer observer) { observer_ = std::move(observer); }
  // Tells the observer of the node in `frame`, if it is a leaf.
  void report_node(ResidencyHint::Kind kind, FrameIndex frame) const;
  void report_resident_leaves(const std::function<void()>& pause_task);
  void visit_resident_leaves(const Observer& visit_leaf, const std::function<void()>& pause_task);
  bool apply_hint(const ResidencyHint& hint);
  void preload_leaf(TreeId tree_id, std::string_view key);
  void wait_for_queued_leaves();

 private:
  struct QueuedLeaf {
    ResidencyHint::Kind kind;
    TreeId tree_id;
    std::string key;
  };

  void visit_node(const Observer& visit_leaf, ResidencyHint::Kind kind, FrameIndex frame) const;
  void load_queued_leaves();

  Scheduler& scheduler_;
  BufferPool& pool_;
  TreeSet& trees_;
  Observer observer_;
  std::deque<QueuedLeaf> queued_leaves_;
  std::deque<QueuedLeaf> urgent_leaves_;  // They are loaded first, and are not counted below.
  std::size_t queued_size_ = 0;
  std::uint64_t total_queued_count_ = 0;
  std::uint64_t total_loaded_count_ = 0;
  Signal leaf_loaded_{scheduler_};
  WorkerGroup loaders_;
};

}  // namespace holdfast::storage

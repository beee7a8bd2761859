#include "txn/tree_statistics.h"

#include <algorithm>
#include <random>

#include "storage/leaf_preloader.h"
#include "storage/tree_estimator.h"
#include "txn/lock_client.h"
#include "txn/worker_link.h"

namespace holdfast {
namespace {

using storage::TreeEstimator;

void inspect_tree(const StatementTask& task, TreeId tree_id, TreeInspector inspect) {
  if (WorkerLink* link = task.find_worker_link())
    return link->get_reader().inspect_tree(tree_id, inspect);
  task.assert_write_thread();
  task.get_manager().versions.get_pages().inspect_tree(tree_id, inspect);
}

storage::KeyInterval make_interval(const KeyRange& range) {
  return {truncate_bound(range.begin),
          range.end ? std::optional(truncate_bound(*range.end)) : std::nullopt};
}

// Returns false if the leaf is not resident.
bool visit_resident_leaf(const StatementTask& task, TreeId tree_id, std::string_view key,
                         LeafVisitor visit) {
  if (WorkerLink* link = task.find_worker_link()) {
    return link->get_reader().visit_leaf(tree_id, {key, storage::SeekMode::kAtOrAfter}, visit) !=
           TreeReader::Result::kNotResident;
  }
  task.assert_write_thread();
  return task.get_manager().versions.get_pages().visit_resident_leaf(tree_id, key, visit);
}

// The rows of another open transaction may have a format that only that transaction knows.
bool is_sampled(const StatementTask& task, const Version& version) {
  return !version.is_tombstone &&
         task.visit_latched_write_set(version.write_id, [&](const WriteSet* write_set) {
           return write_set == nullptr || write_set->state == WriteState::kPublished ||
                  (write_set->session_id == task.get_session_id() &&
                   write_set->state != WriteState::kRolledBack && !write_set->is_undone());
         });
}

void load_leaves(StatementTask& task, TreeId tree_id, const std::vector<std::string>& keys) {
  task.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    LeafPreloader preloader(task.get_manager().versions.get_pages());
    for (const std::string& key : keys) {
      if (!preloader.is_full()) preloader.add_key(tree_id, key);
    }
    preloader.load_leaves();
  });
}

}  // namespace

double estimate_range_count(const StatementTask& task, TreeId tree_id, const KeyRange& range) {
  double count = 0;
  if (range.is_empty()) return count;
  inspect_tree(task, tree_id, [&](const TreeEstimator& estimator) {
    count = estimator.estimate_entry_count(make_interval(range));
  });
  return count;
}

std::vector<std::string> list_split_keys(const StatementTask& task, TreeId tree_id,
                                         const KeyRange& range, std::size_t max_count) {
  std::vector<std::string> keys;
  inspect_tree(task, tree_id, [&](const TreeEstimator& estimator) {
    keys = estimator.list_split_keys(make_interval(range), max_count);
  });
  return keys;
}

TreeSize estimate_tree_size(const StatementTask& task, TreeId tree_id) {
  TreeSize size;
  inspect_tree(task, tree_id, [&](const TreeEstimator& estimator) {
    size.leaf_count = estimator.estimate_leaf_count();
    const auto capacity = static_cast<double>(estimator.get_pool_capacity());
    size.uncached_fraction = 1 - capacity / std::max(capacity, size.leaf_count);
  });
  return size;
}

std::vector<SampledEntry> sample_entries(StatementTask& task, TreeId tree_id,
                                         std::size_t leaf_count, std::size_t entry_count) {
  // Each pass over a cold tree finds split keys one level further down.
  constexpr int kMaxPassCount = 5;
  std::vector<SampledEntry> entries;
  for (int pass_number = 1;; ++pass_number) {
    std::vector<std::string> keys = list_split_keys(task, tree_id, {}, leaf_count - 1);
    keys.emplace(keys.begin());
    const std::size_t run_length = entry_count / keys.size();
    std::minstd_rand random(entry_count);  // A fixed seed gives equal trees equal samples.
    const auto copy_run = [&](const storage::TreeNode& leaf, std::uint32_t /*index*/) {
      const std::size_t count = std::min<std::size_t>(run_length, leaf.get_entry_count());
      const std::size_t first_index = random() % (leaf.get_entry_count() - count + 1);
      const std::size_t old_size = entries.size();
      for (std::size_t index = first_index; index < first_index + count; ++index) {
        const storage::NodeEntry stored = leaf.get_entry(index);
        if (stored.is_overflow) continue;
        if (const Version version = decode_version(stored.value); is_sampled(task, version)) {
          entries.push_back(
              {std::string(stored.key), std::string(version.payload), entries.size() > old_size});
        }
      }
    };
    entries.clear();
    std::erase_if(keys, [&](const std::string& key) {
      task.check_interrupts();
      return visit_resident_leaf(task, tree_id, key, copy_run);
    });
    if (keys.empty() || pass_number == kMaxPassCount) return entries;
    load_leaves(task, tree_id, keys);
  }
}

}  // namespace holdfast

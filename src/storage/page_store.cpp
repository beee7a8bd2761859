#include "storage/page_store.h"

#include <algorithm>
#include <utility>

#include "storage/data_verification.h"
#include "storage/store_components.h"
#include "storage/tree_estimator.h"

namespace holdfast {
namespace {

constexpr std::size_t kMinPoolCapacity = 16;
constexpr std::size_t kMinWriteBacklog = 16;

std::size_t get_pool_capacity(const PageStoreOptions& options) {
  return std::max(options.buffer_pool_size / storage::kPageSize, kMinPoolCapacity);
}

}  // namespace

storage::StoreComponents::StoreComponents(Scheduler& task_scheduler, Disk& data_disk,
                                          const PageStoreOptions& options)
    : scheduler(task_scheduler),
      disk(data_disk),
      file(scheduler, open_data_file(disk),
           std::max(get_pool_capacity(options) / 8, kMinWriteBacklog)),
      map(file),
      pool(scheduler, file, map, get_pool_capacity(options), options.prefault_memory,
           [this](ResidencyHint::Kind kind, FrameIndex frame) {
             residency_mirror.report_node(kind, frame);
           }),
      overflow_store(scheduler, pool),
      reclaimer(scheduler, file, pool, overflow_store),
      trees(pool, overflow_store, reclaimer),
      residency_mirror(scheduler, pool, trees),
      disk_space(scheduler, disk, file, map, pool, options.disk_reserve_size),
      checkpointer(scheduler, file, map, pool, trees, reclaimer, disk_space) {
  disk_space.release_blocks_for_startup();
}

PageStore::PageStore(Scheduler& scheduler, Disk& disk, const PageStoreOptions& options)
    : components_(std::make_unique<storage::StoreComponents>(scheduler, disk, options)) {}

PageStore::~PageStore() = default;

bool PageStore::visit_resident_entries(
    TreeId tree_id, std::string_view first_key,
    absl::FunctionRef<bool(std::string_view key, std::string_view value)> visit) {
  return components_->trees.visit_resident_entries(tree_id, first_key, visit);
}

bool PageStore::is_leaf_prefetched(const TreeKey& key) const {
  return components_->trees.is_leaf_prefetched(key);
}

bool PageStore::prefetch_entries(std::span<const TreeKey> keys) const {
  return components_->trees.prefetch_entries(keys);
}

void PageStore::record_accesses(const LeafAccesses& accesses) {
  components_->trees.record_accesses(accesses);
}

void PageStore::drop_tree(TreeId tree_id) { components_->trees.drop_tree(tree_id); }

void PageStore::inspect_tree(TreeId tree_id, TreeInspector inspect) const {
  components_->trees.inspect_tree(tree_id, inspect);
}

bool PageStore::visit_resident_leaf(TreeId tree_id, std::string_view key, LeafVisitor visit) const {
  return components_->trees.visit_latched_leaf(
      tree_id, {key, storage::SeekMode::kAtOrAfter}, storage::kNoFrame,
      [](storage::TreeNode&, std::uint32_t) { return nullptr; },
      [&](const storage::TreeNode& leaf, const storage::LeafPosition& position) {
        visit(leaf, position.index);
      });
}

std::uint64_t PageStore::get_entry_count(TreeId tree_id) const {
  return components_->trees.get_entry_count(tree_id);
}

std::string PageStore::take_opened_metadata(std::size_t min_size) {
  return components_->checkpointer.take_opened_metadata(min_size);
}

void PageStore::begin_checkpoint() { components_->checkpointer.begin_checkpoint(); }

bool PageStore::write_checkpoint(std::string_view metadata,
                                 const MetadataSerializer& serialize_tail,
                                 const std::function<bool()>& should_pace) {
  return components_->checkpointer.write_checkpoint(metadata, serialize_tail, should_pace);
}

void PageStore::commit_checkpoint() { components_->checkpointer.commit_checkpoint(); }

void PageStore::verify_data_file() { storage::verify_data_file(*components_); }

std::vector<storage::PageLocation> PageStore::list_damaged_pages() {
  return storage::list_damaged_pages(*components_);
}

bool PageStore::repair_pages(std::span<const storage::PageLocation> locations) {
  return components_->checkpointer.repair_pages(locations);
}

bool PageStore::is_repair_pending() const { return components_->checkpointer.is_repair_pending(); }

void PageStore::set_residency_observer(std::function<void(const ResidencyHint&)> observer) {
  components_->residency_mirror.set_observer(std::move(observer));
}

bool PageStore::apply_residency_hint(const ResidencyHint& hint) {
  return components_->residency_mirror.apply_hint(hint);
}

void PageStore::preload_leaf(TreeId tree_id, std::string_view key) {
  components_->residency_mirror.preload_leaf(tree_id, key);
}

void PageStore::wait_for_hinted_leaves() { components_->residency_mirror.wait_for_queued_leaves(); }

void PageStore::visit_resident_leaves(const std::function<void(const ResidencyHint&)>& visit_leaf,
                                      const std::function<void()>& pause_task) {
  components_->residency_mirror.visit_resident_leaves(visit_leaf, pause_task);
}

void PageStore::report_resident_leaves(const std::function<void()>& pause_task) {
  components_->residency_mirror.report_resident_leaves(pause_task);
}

DiskSpace& PageStore::get_disk_space() const { return components_->disk_space; }

PageStoreStatistics PageStore::get_statistics() const {
  const storage::PageFileStatistics& file = components_->file.get_statistics();
  return {.hit_count = components_->trees.get_hit_count(),
          .miss_count = components_->trees.get_miss_count(),
          .resident_page_count = components_->pool.get_resident_count(),
          .dirty_page_count = components_->pool.get_dirty_count(),
          .capacity_page_count = components_->pool.get_capacity(),
          .transferred_page_count = file.loaded_count + file.staged_count,
          .available_disk_size = get_disk_space().get_available_size(),
          .disk_reserve_size = get_disk_space().get_reserve_size()};
}

}  // namespace holdfast

#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/tree_access.h"
#include "storage/write_ahead_log.h"
#include "support/simulated_disk.h"
#include "support/virtual_event_loop.h"

namespace holdfast::testing {

inline constexpr TreeId kTree{1};
inline constexpr std::size_t kTinyPoolSize = std::size_t{256} << 10;

using TreeModel = std::map<std::string, std::string>;

// One process on a simulated disk. Its destruction is a crash.
struct StorageProcess : TaskRunner {
  explicit StorageProcess(DiskContent& content, std::uint64_t seed = 1)
      : TaskRunner(seed), disk(scheduler, content, seed) {}

  void open_store(std::size_t pool_size = kTinyPoolSize) {
    run_task([&] { store.emplace(scheduler, disk, PageStoreOptions{pool_size}); });
  }
  void open_log(std::size_t segment_size = std::size_t{32} << 10) {
    run_task([&] { log.emplace(scheduler, disk, WalOptions{segment_size}); });
  }

  SimulatedDisk disk;
  std::optional<PageStore> store;
  std::optional<WriteAheadLog> log;
  std::vector<Task> tasks;
};

inline std::string make_key(std::uint64_t number) { return fmt::format("{:010}", number); }

// Returns `size` bytes that differ between seeds and along the string.
inline std::string make_value(std::uint64_t seed, std::size_t size) {
  std::string value;
  while (value.size() < size)
    value += fmt::format("{}/{:x<100};", seed, std::to_string(value.size()));
  value.resize(size);
  return value;
}

inline void put_entry(PageStore& store, std::string_view key, std::string_view value) {
  TreeSlot(store, kTree, key, value.size()).put_value(value);
}

inline TreeModel fill_tree(PageStore& store, std::size_t row_count, std::size_t value_size,
                           std::uint64_t seed = 0) {
  TreeModel model;
  for (std::size_t row = 0; row < row_count; ++row) {
    put_entry(store, make_key(row), model[make_key(row)] = make_value(seed + row, value_size));
  }
  return model;
}

inline TreeModel read_tree(PageStore& store, TreeId tree_id = kTree) {
  TreeModel entries;
  TreeCursor cursor(store, tree_id);
  for (bool has_entry = cursor.seek_at_or_after(""); has_entry; has_entry = cursor.move_next()) {
    entries.emplace(cursor.get_key(), cursor.get_value());
  }
  return entries;
}

inline void run_checkpoint(PageStore& store, std::string_view metadata = "") {
  store.begin_checkpoint();
  store.write_checkpoint(metadata);
  store.commit_checkpoint();
}

}  // namespace holdfast::testing

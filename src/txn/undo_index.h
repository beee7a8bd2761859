#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace holdfast {

struct UndoRecord {
  TreeId tree_id;
  std::string_view key;
  std::string_view previous_entry;  // Empty if the key was absent.
};

// Finds the encoded undo records of one write set by key. It grows by linear hashing, so no
// insertion moves more than a few thousand entries.
//
// In a large index, a key above all earlier ones of its tree is not hashed, but appended to that
// tree's sorted *run*. Bulk statements mostly write and read in key order, without a cache miss.
class UndoIndex {
 public:
  static constexpr std::size_t kTypicalEntrySize = 32;

  // `encoding` is that of `record`. It must stay in place until that record and all earlier ones
  // are erased. If the key has a record, lookups continue to find that one.
  void insert_record(const UndoRecord& record, std::string_view encoding);
  // These two return the record's `previous_entry`, or an empty view if there is no record.
  [[nodiscard]] std::string_view find_entry(TreeId tree_id, std::string_view key) const;
  std::string_view erase_record(TreeId tree_id, std::string_view key);
  [[nodiscard]] std::size_t get_record_count() const { return hashed_count_ + run_slot_count_; }
  // Frees a part, and returns whether more remains. No other function may follow.
  bool release_slice();

 private:
  struct Slot {
    const char* encoding;
    std::uint32_t size;
    std::uint32_t hash;
  };
  struct Lookup {
    Lookup(TreeId tree, std::string_view bytes);

    TreeId tree_id;
    std::string_view key;
    std::uint32_t hash;
  };
  struct SlotHash {
    using is_transparent = void;
    template <typename Key>
    std::size_t operator()(const Key& key) const {
      return absl::Hash<std::uint32_t>()(key.hash);
    }
  };
  struct SlotEquality {
    using is_transparent = void;
    bool operator()(const Slot& left, const Slot& right) const;
    bool operator()(const Slot& slot, const Lookup& lookup) const;
  };
  using Shard = absl::flat_hash_set<Slot, SlotHash, SlotEquality>;

  struct RunSlot {
    const char* encoding;
    std::uint32_t size;
    bool is_erased;

    [[nodiscard]] UndoRecord decode_record() const;
  };
  struct Run {
    // Returns the index of the slot with `key`, or the number of slots.
    [[nodiscard]] std::size_t find_slot(std::string_view key) const;

    std::deque<RunSlot> slots;  // The first one is not erased.
    std::string_view max_key;   // Also of the hashed records. Invalid after any erasure.
    mutable std::atomic<std::size_t> last_found_index = 0;  // Only a hint.
  };

  static UndoRecord decode_slot(const Slot& slot);
  [[nodiscard]] std::size_t get_shard_index(std::uint32_t hash) const;
  void split_next_shard();
  void insert_pending_slots();
  void start_runs();
  bool try_append_to_run(const UndoRecord& record, std::string_view encoding);
  [[nodiscard]] Run* find_run(TreeId tree_id) const;

  std::vector<Shard> shards_;
  // A large index inserts these together, so that their cache misses overlap.
  std::vector<Slot> pending_slots_;
  std::unique_ptr<std::map<TreeId, Run>> runs_;  // Null while the index is small.
  std::size_t hashed_count_ = 0;
  std::size_t run_slot_count_ = 0;  // Without the erased ones.
  bool has_erased_record_ = false;
};

}  // namespace holdfast

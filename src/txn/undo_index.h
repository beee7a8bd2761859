#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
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
class UndoIndex {
 public:
  static constexpr std::size_t kTypicalEntrySize = 32;

  // `encoding` is that of `record`, and must stay in place. Has no effect if the key has a record.
  void insert_record(const UndoRecord& record, std::string_view encoding);
  // These two return the record's `previous_entry`, or an empty view if there is no record.
  [[nodiscard]] std::string_view find_entry(TreeId tree_id, std::string_view key) const;
  std::string_view erase_record(TreeId tree_id, std::string_view key);
  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }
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

  static UndoRecord decode_slot(const Slot& slot);
  [[nodiscard]] std::size_t get_shard_index(std::uint32_t hash) const;
  void split_next_shard();
  void insert_pending_slots();

  std::vector<Shard> shards_;
  // A large index inserts these together, so that their cache misses overlap.
  std::vector<Slot> pending_slots_;
  std::size_t record_count_ = 0;
};

}  // namespace holdfast

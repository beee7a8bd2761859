#pragma once

#include <memory>
#include <set>
#include <string_view>
#include <vector>

#include "storage/buffer_pool.h"

namespace holdfast::storage {

// Stands in a leaf for a value that does not fit there.
struct OverflowReference {
  PageId first_page_id;
  std::uint32_t value_size;
};

// Stores large values in immutable pages. The concatenated pages of a value hold the ids of all
// its pages, in order, and then its bytes.
class OverflowStore {
 public:
  // Keeps a value's pages allocated, even if its entry is replaced or erased.
  class Reader {
   public:
    Reader(OverflowStore& store, OverflowReference reference);
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

    // Suspends. The value may be larger than the pool.
    std::unique_ptr<char[]> read_value();
    // Makes the pages resident without a copy, and marks them if `kind` is kValueHot. Suspends.
    void load_pages(ResidencyHint::Kind kind);

   private:
    // Calls `visit_page` with the index and the frame of each page.
    void visit_pages(absl::FunctionRef<void(std::size_t, FrameIndex)> visit_page);

    OverflowStore& store_;
    OverflowReference reference_;
  };

  OverflowStore(Scheduler& scheduler, BufferPool& pool)
      : scheduler_(scheduler), pool_(pool), reader_closed_(scheduler) {}

  OverflowReference write_value(std::string_view value);
  // Fills `page_ids` with the pages of the value. An attempt for retry_until_resident.
  MissingPage try_list_pages(OverflowReference reference, std::vector<PageId>& page_ids) const;
  // Returns false unless every page is resident. Does not suspend, so a TreeReader may call it.
  bool copy_resident_value(OverflowReference reference, char* target) const;

  // Returns whether the value's first page is resident, and has the highest usage count.
  [[nodiscard]] bool is_hot(OverflowReference reference) const {
    const FrameIndex frame = pool_.find_frame(reference.first_page_id);
    return frame != kNoFrame && pool_.is_hot(frame);
  }
  [[nodiscard]] bool has_reader(PageId first_page_id) const {
    return open_values_.contains(first_page_id);
  }
  // Suspends until some reader has been destroyed.
  void wait_for_closed_reader() { reader_closed_.wait_for_notification(); }

 private:
  // Copies the part of the value that is in its page `page_index`. `target` is the value's start.
  void copy_page(OverflowReference reference, std::size_t page_index, FrameIndex frame,
                 char* target) const;

  Scheduler& scheduler_;
  BufferPool& pool_;
  std::multiset<PageId> open_values_;
  Signal reader_closed_;
};

}  // namespace holdfast::storage

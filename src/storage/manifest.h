#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "storage/page_file.h"
#include "storage/page_reclaimer.h"
#include "storage/tree_set.h"

namespace holdfast::storage {

// The index of a checkpoint. It is stored, followed by the caller's metadata, in a chain of pages.
struct Manifest {
  std::vector<PageLocation> map_page_locations;
  std::vector<TreeDescriptor> trees;
  std::vector<GarbageRoot> garbage_roots;
};

// Stages a chain. A page holds the checksum of its successor, so the chain is written from its end.
class ChainWriter {
 public:
  // `on_page_staged` may suspend and throw.
  ChainWriter(PageFile& file, absl::FunctionRef<void(PageLocation)> on_page_staged)
      : file_(file), on_page_staged_(on_page_staged) {}

  void prepend_bytes(std::string_view bytes);
  // Stages the first page.
  void finish_chain();

 private:
  void stage_buffer();

  PageFile& file_;
  absl::FunctionRef<void(PageLocation)> on_page_staged_;
  PageLocation location_;
  std::string buffer_;  // Less than a page.
};

// Reads a chain whose pages have been written. Both functions suspend, and throw CorruptionError,
// or DecodeError if the checksums match and the content is invalid.
class ChainReader {
 public:
  // Block 0 stands for an empty chain.
  ChainReader(PageFile& file, PageLocation location) : file_(file), next_location_(location) {}

  // Returns the data of the next pages: at least `min_size` bytes, or all that remain.
  std::string read_bytes(std::size_t min_size);
  // Returns the locations of all pages, those already read included, last page first.
  std::vector<PageLocation> list_locations() &&;
  [[nodiscard]] PageLocation get_next_location() const { return next_location_; }

 private:
  std::string_view read_next_page();

  PageFile& file_;
  PageLocation next_location_;
  std::vector<PageLocation> locations_;
  AlignedBuffer window_;
  BlockNumber first_window_block_ = 0;
};

}  // namespace holdfast::storage

#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/checkpointer.h"
#include "storage/page_store.h"

namespace holdfast {

// Reads the last committed checkpoint of a running store, for a node that has no usable data. The
// checkpoint's blocks are not reused while the exporter exists, which must not outlive the store.
class CheckpointExporter {
 public:
  explicit CheckpointExporter(PageStore& store);
  CheckpointExporter(const CheckpointExporter&) = delete;
  CheckpointExporter& operator=(const CheckpointExporter&) = delete;
  ~CheckpointExporter();

  // Returns about 256 KiB of verified data, or an empty string at the end. Suspends. The first
  // chunks may hold no pages, because the page map is being read. Once has_listed_blocks(), calls
  // may overlap; they get the chunks in the order in which they start.
  std::string read_chunk();
  [[nodiscard]] bool has_listed_blocks() const { return has_listed_blocks_; }
  // Returns the size of the pages that have been listed.
  [[nodiscard]] std::uint64_t get_total_size() const { return total_size_; }

 private:
  void add_location(storage::PageLocation location);
  void list_next_blocks();

  storage::StoreComponents& store_;
  storage::Generation generation_;
  std::shared_ptr<const storage::CheckpointStructure> structure_;
  // Indexed by block number. Block 0 marks a block that is not used.
  std::vector<storage::PageLocation> locations_{storage::PageLocation{}};
  std::size_t listed_map_page_count_ = 0;
  bool has_listed_blocks_ = false;
  std::size_t next_block_ = 1;
  std::uint64_t total_size_ = 0;
  std::uint64_t chunk_count_ = 0;
  bool is_finished_ = false;
};

struct ImportOptions {
  // Beyond this many written bytes, the importer only verifies and counts the chunks.
  std::uint64_t max_written_size = std::numeric_limits<std::uint64_t>::max();
  // Leaves holes between pages, which saves space and takes more writes than zeros do.
  bool is_sparse = false;
};

// Builds a data file from an exporter's chunks, beside the current one. Opening a PageStore
// removes the file of an unfinished import.
class CheckpointImporter {
 public:
  // Suspends.
  explicit CheckpointImporter(Disk& disk, const ImportOptions& options = {});

  // Suspends. Throws DecodeError if `chunk` is invalid. Calls may overlap if they start in order.
  void write_chunk(std::string_view chunk);
  // Syncs the new file and atomically replaces the data file. No PageStore may be open. Suspends.
  // Throws DecodeError if the last chunk has not been written.
  void install_file();

  [[nodiscard]] bool has_skipped_pages() const { return written_size_ > options_.max_written_size; }
  // Returns the size of all pages that were received.
  [[nodiscard]] std::uint64_t get_received_size() const { return received_size_; }
  // Frees the space of the new file. Suspends.
  void discard_file() { file_->set_size(0); }

 private:
  Disk& disk_;
  ImportOptions options_;
  std::unique_ptr<File> file_;
  std::uint64_t received_size_ = 0;
  std::uint64_t written_size_ = 0;  // Includes what was skipped.
  std::uint64_t chunk_count_ = 0;
  std::optional<storage::Superblock> superblock_;
  bool is_complete_ = false;
};

}  // namespace holdfast

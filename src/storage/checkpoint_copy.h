#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/page_store.h"
#include "storage/superblock.h"

namespace holdfast {

// Reads the last committed checkpoint of a running store, for a node that has no usable data. The
// checkpoint's blocks are not reused while the exporter exists, which must not outlive the store.
class CheckpointExporter {
 public:
  explicit CheckpointExporter(PageStore& store);
  CheckpointExporter(const CheckpointExporter&) = delete;
  CheckpointExporter& operator=(const CheckpointExporter&) = delete;
  ~CheckpointExporter();

  // Returns about 256 KiB of verified data, or an empty string at the end. Suspends. Once the first
  // call has returned, calls may overlap; they get the chunks in the order in which they start.
  std::string read_chunk();
  // Returns the size of all pages. Precondition: a chunk has been read.
  [[nodiscard]] std::uint64_t get_total_size() const { return total_size_; }

 private:
  void list_blocks();

  storage::StoreComponents& store_;
  storage::Generation generation_;
  storage::Superblock superblock_;
  // Indexed by block number. Empty until the first read; block 0 marks a block that is not used.
  std::vector<storage::PageLocation> locations_;
  std::size_t next_block_ = 1;
  std::uint64_t total_size_ = 0;
  std::uint64_t chunk_count_ = 0;
  bool is_finished_ = false;
};

// Builds a data file from an exporter's chunks, beside the current one. Opening a PageStore
// removes the file of an unfinished import.
class CheckpointImporter {
 public:
  // Suspends.
  explicit CheckpointImporter(Disk& disk);

  // Suspends. Throws DecodeError if `chunk` is invalid. Calls may overlap if they start in order.
  void write_chunk(std::string_view chunk);
  // Syncs the new file and atomically replaces the data file. No PageStore may be open. Suspends.
  // Throws DecodeError if the last chunk has not been written.
  void install_file();

 private:
  Disk& disk_;
  std::unique_ptr<File> file_;
  std::uint64_t chunk_count_ = 0;
  std::optional<storage::Superblock> superblock_;
  bool is_complete_ = false;
};

}  // namespace holdfast

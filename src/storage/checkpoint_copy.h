#pragma once

#include <string>
#include <string_view>

#include "storage/page_store.h"

namespace holdfast {

// Reads the last committed checkpoint of a running store, for a node that has no usable data. The
// checkpoint's blocks are not reused while the exporter exists, which must not outlive the store.
class CheckpointExporter {
 public:
  explicit CheckpointExporter(PageStore& store);

  // Returns about 1 MiB of verified data, or an empty string at the end. Suspends.
  std::string read_chunk();
};

// Builds a data file from an exporter's chunks, beside the current one.
class CheckpointImporter {
 public:
  // Suspends.
  explicit CheckpointImporter(Disk& disk);

  // Suspends. Throws DecodeError if `chunk` is invalid.
  void write_chunk(std::string_view chunk);
  // Syncs the new file and atomically replaces the data file. No PageStore may be open. Suspends.
  void install_file();
};

}  // namespace holdfast

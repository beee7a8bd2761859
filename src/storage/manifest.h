#pragma once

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

struct StoredManifest {
  Manifest manifest;
  std::string metadata;
  std::vector<PageLocation> chain_locations;
};

// Stages the chain of checkpoint `generation` and returns its first page. Suspends and yields.
PageLocation write_manifest(Scheduler& scheduler, PageFile& file, Generation generation,
                            const Manifest& manifest, std::string_view metadata,
                            std::string_view metadata_tail);
// Returns an empty manifest if `location` is block 0. Throws CorruptionError, or DecodeError if
// the checksums match and the content is invalid. Suspends.
StoredManifest read_manifest(PageFile& file, PageLocation location);

}  // namespace holdfast::storage

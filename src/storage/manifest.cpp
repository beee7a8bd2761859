#include "storage/manifest.h"

#include <array>

#include "common/encoding.h"

namespace holdfast::storage {
namespace {

struct ChainPage {
  PageLocation next_location;
  std::uint32_t data_size;
  std::array<char, kPageSize - 12> data;
};
static_assert(sizeof(ChainPage) == kPageSize);

}  // namespace

PageLocation write_manifest(Scheduler& scheduler, PageFile& file, Generation generation,
                            const Manifest& manifest, std::string_view metadata,
                            std::string_view metadata_tail) {
  const std::string encoded_manifest = encode_value(manifest);
  PageLocation location;
  // A page holds the checksum of its successor, so the chain is written from its end.
  for (std::string_view bytes : {metadata_tail, metadata, std::string_view(encoded_manifest)}) {
    while (!bytes.empty()) {
      ChainPage page{.next_location = location};
      page.data_size = static_cast<std::uint32_t>(std::min(bytes.size(), page.data.size()));
      bytes.copy(page.data.data(), page.data_size, bytes.size() - page.data_size);
      bytes.remove_suffix(page.data_size);
      location = file.stage_page(get_object_bytes(page).data());
      file.retire_manifest_block(location.block, generation + 1);
      file.wait_for_background_capacity();
      scheduler.yield_if_due();
    }
  }
  return location;
}

StoredManifest read_manifest(PageFile& file, PageLocation location) {
  StoredManifest result;
  if (location.block == 0) return result;
  std::string bytes;
  const AlignedBuffer buffer(kPageSize);
  while (location.block != 0) {
    result.chain_locations.push_back(location);
    file.read_page(location, buffer.get_data());
    const auto page = load_unaligned<ChainPage>(buffer.get_data());
    if (page.data_size > page.data.size()) throw DecodeError("data size exceeds the page size");
    bytes.append(page.data.data(), page.data_size);
    location = page.next_location;
  }
  Decoder decoder(bytes);
  decoder.read_into(result.manifest);
  result.metadata = decoder.get_remaining_bytes();
  return result;
}

}  // namespace holdfast::storage

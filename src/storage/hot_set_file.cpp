#include "storage/hot_set_file.h"

#include "common/encoding.h"
#include "storage/aligned_memory.h"
#include "storage/checksum.h"

namespace holdfast {
namespace {

// A chunk is an encoded pair of a checksum and a string of encoded hints, padded with zeros.
constexpr std::size_t kChunkSize = std::size_t{16} << 10;
// Leaves room for one more hint and for the chunk's header.
constexpr std::size_t kFullHintsSize = kChunkSize - kMaxKeySize - 64;

std::vector<ResidencyHint> decode_chunk(std::string_view chunk) try {
  const auto [checksum, bytes] =
      Decoder(chunk).read_value<std::pair<std::uint64_t, std::string_view>>();
  if (checksum != storage::compute_checksum(bytes, 0)) return {};
  std::vector<ResidencyHint> hints;
  for (Decoder decoder(bytes); !decoder.is_at_end();) decoder.read_into(hints.emplace_back());
  return hints;
} catch (const DecodeError&) {
  return {};
}

}  // namespace

void save_hot_set(Disk& disk, PageStore& store, const std::function<void()>& pause_task) {
  const std::unique_ptr<File> file = disk.open_file(kHotSetFileName);
  const storage::AlignedBuffer buffer(kChunkSize);
  std::uint64_t size = 0;
  std::string hints;
  const auto write_chunk = [&] {
    std::string chunk =
        encode_value(std::pair(storage::compute_checksum(hints, 0), std::string_view(hints)));
    chunk.resize(kChunkSize);
    chunk.copy(buffer.get_data(), kChunkSize);
    hints.clear();
    file->write_at(size, buffer.get_bytes());
    size += kChunkSize;
  };
  store.visit_resident_leaves([&](const ResidencyHint& hint) { append_encoded(hints, hint); },
                              [&] {
                                if (hints.size() >= kFullHintsSize) write_chunk();
                                pause_task();
                              });
  write_chunk();
  file->set_size(size);
}

void load_hot_set(Scheduler& scheduler, Disk& disk, PageStore& store) {
  const std::unique_ptr<File> file = disk.open_file(kHotSetFileName);
  const storage::AlignedBuffer buffer(kChunkSize);
  const std::uint64_t size = file->get_size();
  for (std::uint64_t offset = 0; offset < size && !store.get_statistics().is_pool_full();
       offset += kChunkSize) {
    file->read_at(offset, buffer.get_bytes());
    for (const ResidencyHint& hint : decode_chunk({buffer.get_data(), kChunkSize})) {
      if (!store.apply_residency_hint(hint)) {
        store.wait_for_hinted_leaves();
        store.apply_residency_hint(hint);
      }
      scheduler.yield_if_due();
    }
    store.wait_for_hinted_leaves();
  }
}

}  // namespace holdfast

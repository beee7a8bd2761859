// Targets for the on-disk formats. An input is a list of patches to the files of a small valid data
// directory, or to the chunks of its copy. Its first byte selects whether the checksums are
// recomputed afterwards.

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>
#include <sstream>

#include "archive/timeline.h"
#include "common/encoding.h"
#include "fuzz/fuzz_target.h"
#include "replication/backup_format.h"
#include "storage/checkpoint_copy.h"
#include "storage/checksum.h"
#include "storage/storage_error.h"
#include "storage/superblock.h"
#include "unit/storage/storage_process.h"

namespace holdfast::fuzz {
namespace {

using namespace storage;
using testing::DiskContent;
using testing::StorageProcess;
using Files = std::map<std::string, std::string>;

constexpr std::size_t kSectorSize = 512;
constexpr std::size_t kHeaderBodyOffset = 24;
constexpr std::size_t kSegmentSize = 2 * kDiskBlockSize;
constexpr std::size_t kEntryCount = 12;
constexpr std::size_t kEntrySize = 1000;
constexpr std::size_t kRowCount = 40;
constexpr std::size_t kCopiedRowCount = 900;
constexpr std::size_t kRowSize = 300;

Files read_files(DiskContent& content) {
  Files files;
  StorageProcess process(content);
  process.run_task([&] {
    for (const std::string& name : content.list_files()) {
      const AlignedBuffer buffer(content.get_file_size(name));
      process.disk.open_file(name)->read_at(0, buffer.get_bytes());
      files[name].assign(buffer.get_data(), buffer.get_size());
    }
  });
  return files;
}

void write_files(StorageProcess& process, const Files& files) {
  process.run_task([&] {
    for (const auto& [name, bytes] : files) {
      const AlignedBuffer buffer(bytes.size());
      bytes.copy(buffer.get_data(), bytes.size());
      process.disk.open_file(name)->write_at(0, buffer.get_bytes());
    }
  });
}

// The start of a structure in a file.
struct PatchSite {
  std::string file_name;
  std::size_t offset;
};

// Each part of `input` is a site index, an offset from the site, and the bytes to store there.
void apply_patches(Files& files, std::span<const PatchSite> sites, std::string_view input) {
  for (std::string_view patch : split_parts(input)) {
    const PatchSite& site = sites[take_byte(patch) % sites.size()];
    std::string& bytes = files.at(site.file_name);
    const std::size_t offset = std::min(site.offset + take_byte(patch), bytes.size());
    patch.copy(bytes.data() + offset, bytes.size() - offset);
  }
}

Strings make_patch_seeds() {
  Strings seeds;
  for (char site_index = 0; site_index < 20; ++site_index) {
    for (const char offset : std::array<char, 5>{8, 12, 24, 26, 48}) {
      for (const char mode : {'0', '1'}) seeds.push_back({mode, site_index, offset, '\x03'});
    }
  }
  return seeds;
}

// Sets the first 8 bytes of a structure of `size` bytes to the checksum of the others.
void repair_header(std::string& bytes, std::size_t offset, std::size_t size, std::uint64_t seed) {
  const std::string_view content = std::string_view(bytes).substr(offset + 8, size - 8);
  store_unaligned(&bytes[offset], compute_checksum(content, seed));
}

// Calls `visit` with the offset and the header of each record, as far as the sizes lead.
template <typename Visitor>
void visit_records(const std::string& segment, const Visitor& visit) {
  for (std::size_t offset = kFirstRecordOffset; offset + sizeof(RecordHeader) <= segment.size();) {
    const auto header = load_unaligned<RecordHeader>(&segment[offset]);
    if (header.offset == 0) return;
    visit(offset, header);
    offset += get_record_size(header.payload_size);
  }
}

void repair_segment(std::string& segment, SegmentNumber number) {
  repair_header(segment, 0, kSectorSize, 0);
  visit_records(segment, [&](std::size_t offset, RecordHeader header) {
    header.payload_checksum = compute_checksum(
        std::string_view(segment).substr(offset + sizeof header, header.payload_size), 0);
    store_unaligned(&segment[offset], header);
    repair_header(segment, offset, sizeof header, number);
  });
}

Files make_log_files() {
  DiskContent content;
  {
    StorageProcess process(content);
    process.open_log(kSegmentSize);
    process.run_task([&] {
      for (std::uint64_t lsn = 1; lsn <= kEntryCount; ++lsn) {
        process.log->append_entry({{Epoch{1}, Lsn{lsn}}, testing::make_value(lsn, kEntrySize)});
        process.log->sync_entries();
      }
    });
    process.loop.run_for(std::chrono::seconds(1));
  }
  return read_files(content);
}

// Runs `action`, which may report damage in the two documented ways.
template <typename Action>
void run_allowing_damage(const Action& action) {
  run_allowing<FormatVersionError>([&] { run_allowing<CorruptionError>(action); });
}

void run_wal(std::string_view input) {
  static const Files kValidFiles = make_log_files();
  const bool repairs_checksums = take_byte(input) % 2 == 1;
  Files files = kValidFiles;
  std::vector<PatchSite> sites;
  for (const auto& file : files) {
    sites.push_back({file.first, 0});
    visit_records(file.second, [&](std::size_t offset, const RecordHeader&) {
      sites.push_back({file.first, offset});
    });
  }
  apply_patches(files, sites, input);
  if (repairs_checksums) {
    for (auto& [name, bytes] : files) repair_segment(bytes, std::stoull(name.substr(4)));
  }

  DiskContent content;
  StorageProcess process(content);
  write_files(process, files);
  run_allowing_damage([&] {
    process.open_log(kSegmentSize);
    process.run_task([&] {
      WalReader reader(*process.log, process.log->get_base_position().lsn);
      std::uint64_t entry_count = 0;
      while (const std::optional<WalEntry> entry = reader.read_entry()) {
        if (repairs_checksums) continue;
        check_equal(entry->payload, testing::make_value(++entry_count, kEntrySize),
                    "a damaged log yields a prefix of its entries");
      }
    });
  });
}

Files make_data_files() {
  DiskContent content;
  {
    StorageProcess process(content);
    process.open_store();
    process.run_task([&] {
      testing::fill_tree(*process.store, kRowCount, kRowSize);
      testing::run_checkpoint(*process.store, "metadata");
    });
  }
  return read_files(content);
}

PageLocation compute_location(const std::string& bytes, BlockNumber block) {
  const std::string_view page = std::string_view(bytes).substr(block * kPageSize, kPageSize);
  return {block, static_cast<std::uint32_t>(compute_checksum(page, block))};
}

// Rewrites each reference to a patched page, as encoded in a superblock or a manifest, or as stored
// in a manifest's link. Map pages stay as they are, so patched tree nodes remain detectable: the
// format trusts a tree node whose checksum matches.
void repair_data_file(std::string& bytes, const std::string& valid_bytes) {
  const auto block_count = static_cast<BlockNumber>(bytes.size() / kPageSize);
  // A checkpoint writes each page after those that it refers to.
  for (BlockNumber block = 1; block < block_count; ++block) {
    const PageLocation old_location = compute_location(valid_bytes, block);
    const PageLocation new_location = compute_location(bytes, block);
    const auto replace_all = [&](std::string_view old_bytes, std::string_view new_bytes,
                                 std::size_t start) {
      if (old_bytes.size() != new_bytes.size()) return;
      for (; (start = bytes.find(old_bytes, start)) != std::string::npos; ++start) {
        new_bytes.copy(&bytes[start], new_bytes.size());
      }
    };
    replace_all(encode_value(old_location), encode_value(new_location), kHeaderBodyOffset);
    replace_all(get_object_bytes(old_location), get_object_bytes(new_location),
                (block_count - 1) * kPageSize);
  }
  repair_header(bytes, 0, kSectorSize, 0);
  repair_header(bytes, kDiskBlockSize, kSectorSize, 0);
}

void check_store_content(StorageProcess& process, std::size_t expected_row_count) {
  process.run_task([&] {
    check_equal(process.store->take_opened_metadata(), "metadata", "the metadata is intact");
    std::size_t row_count = 0;
    for (const auto& [key, value] : testing::read_tree(*process.store)) {
      check_equal(key + value,
                  testing::make_key(row_count) + testing::make_value(row_count, kRowSize),
                  "a damaged page is never served");
      ++row_count;
    }
    check_property(row_count == expected_row_count, "no row is lost silently");
  });
}

void run_data_file(std::string_view input) {
  static const Files kValidFiles = make_data_files();
  const bool repairs_checksums = take_byte(input) % 2 == 1;
  Files files = kValidFiles;
  auto& [name, bytes] = *files.begin();
  std::vector<PatchSite> sites{{name, kDiskBlockSize}};
  for (std::size_t offset = 0; offset < bytes.size(); offset += kPageSize) {
    sites.push_back({name, offset});
  }
  apply_patches(files, sites, input);
  if (repairs_checksums) repair_data_file(bytes, kValidFiles.at(name));

  DiskContent content;
  StorageProcess process(content);
  write_files(process, files);
  run_allowing_damage([&] {
    process.open_store();
    if (!repairs_checksums) check_store_content(process, kRowCount);
  });
}

Strings make_chunks() {
  DiskContent content;
  StorageProcess process(content);
  process.open_store();
  Strings chunks;
  process.run_task([&] {
    testing::fill_tree(*process.store, kCopiedRowCount, kRowSize);
    testing::run_checkpoint(*process.store, "metadata");
    CheckpointExporter exporter(*process.store);
    for (std::string chunk; !(chunk = exporter.read_chunk()).empty();) chunks.push_back(chunk);
  });
  check_property(chunks.size() == 2, "the copy has two chunks");
  return chunks;
}

// `patch` selects the header or the pages, whether to truncate or to overwrite them, and an offset
// of two bytes. The rest is the bytes to store there.
std::string patch_chunk(std::string_view chunk, std::string_view patch, bool repairs_checksum) {
  Decoder decoder(chunk);
  auto [checksum, header] = decoder.read_value<std::pair<std::uint64_t, std::string>>();
  std::string pages(decoder.get_remaining_bytes());
  const std::size_t bits = take_byte(patch);
  std::string& bytes = (bits & 1) == 0 ? header : pages;
  std::size_t offset = take_byte(patch);
  offset = std::min(offset + 256 * take_byte(patch), bytes.size());
  bytes.replace(offset, (bits & 2) == 0 ? patch.size() : std::string::npos, patch);
  if (repairs_checksum) checksum = compute_checksum(header, 0);
  return encode_value(std::pair(checksum, header)) + pages;
}

Strings make_chunk_seeds() {
  Strings seeds;
  for (const std::string mode : {"0", "1"}) {
    seeds.push_back(mode + join_parts({"0", "1"}));
    for (char offset = 0; offset < 40; ++offset) {
      const std::string first_part{'0', '0', offset, '\0', '\x03'};
      const std::string second_part{'1', '0', offset, '\0', '\x03'};
      seeds.push_back(mode + join_parts({first_part, second_part}));
      seeds.push_back(mode + join_parts({"0", second_part}));
    }
  }
  return seeds;
}

// Each part sends one chunk of a valid copy: its index, and a patch.
void run_checkpoint_copy(std::string_view input) {
  static const Strings kChunks = make_chunks();
  const bool repairs_checksums = take_byte(input) % 2 == 1;
  DiskContent content;
  StorageProcess process(content);
  bool is_installed = false;
  process.run_task([&] {
    is_installed = run_allowing<DecodeError>([&] {
      CheckpointImporter importer(process.disk);
      for (std::string_view part : split_parts(input)) {
        const std::string& chunk = kChunks[take_byte(part) % kChunks.size()];
        importer.write_chunk(patch_chunk(chunk, part, repairs_checksums));
      }
      importer.install_file();
    });
  });
  if (!is_installed) return;
  const auto read_copy = [&] {
    process.open_store();
    if (!repairs_checksums) check_store_content(process, kCopiedRowCount);
  };
  repairs_checksums ? run_allowing_damage(read_copy) : read_copy();
}

std::string make_backup() {
  std::string bytes;
  BackupWriter writer;
  writer.append_record(bytes, BackupHeader{"pair", "node"});
  writer.append_record(bytes, BackupChunk{"chunk"});
  writer.append_record(bytes, WalEntry{{Epoch{1}, Lsn{2}}, "entry"});
  writer.append_record(bytes, BackupTrailer{Lsn{2}});
  return bytes;
}

// After the magic and the version, each record is its size, its checksum and its body.
void repair_backup(std::string& bytes) {
  std::uint64_t checksum = 0;
  for (std::size_t offset = 12; offset + 16 <= bytes.size();) {
    const std::string_view body =
        std::string_view(bytes).substr(offset + 16, load_unaligned<std::uint64_t>(&bytes[offset]));
    checksum = compute_checksum(body, checksum);
    store_unaligned(&bytes[offset + 8], checksum);
    offset += 16 + body.size();
  }
}

// The input is the whole file instead of patches.
void run_backup(std::string_view input) {
  const bool repairs_checksums = take_byte(input) % 2 == 1;
  std::string bytes(input);
  if (repairs_checksums) repair_backup(bytes);
  std::istringstream stream(bytes);
  run_allowing<InvalidBackupError>([&] {
    BackupReader reader(stream);
    while (!std::holds_alternative<BackupTrailer>(reader.read_record())) continue;
    if (!repairs_checksums) check_equal(bytes, make_backup(), "a damaged backup is rejected");
  });
}

archive::ObjectIdentity make_object_identity(bool is_encrypted) {
  return {"key", is_encrypted ? "secret" : ""};
}

const archive::ObjectContent& get_sample_content() {
  static const archive::ObjectContent content{
      encode_value(archive::LogHeader{.pair_name = "pair"}),
      encode_value(TimedEntry{{{Epoch{1}, Lsn{2}}, std::string(100, 'e')}, WallTime{}})};
  return content;
}

// Bit 0 of the first byte repairs the checksums, and bit 1 selects encryption.
Strings make_object_seeds() {
  const auto& [header, body] = get_sample_content();
  Strings seeds;
  for (const char mode : {'0', '1', '2', '3'}) {
    seeds.push_back(mode + archive::encode_object(make_object_identity(mode >= '2'), header, body));
  }
  return seeds;
}

// After the preamble, each block is its size, its checksum and its bytes.
void repair_object(std::string& bytes) {
  std::size_t offset = 12;
  for (const std::string_view name : {"key header", "key body"}) {
    if (offset + 16 > bytes.size()) return;
    const std::string_view block =
        std::string_view(bytes).substr(offset + 16, load_unaligned<std::uint64_t>(&bytes[offset]));
    store_unaligned(&bytes[offset + 8], compute_checksum(block, compute_checksum(name, 0)));
    offset += 16 + block.size();
  }
}

void run_archive_object(std::string_view input) {
  const std::size_t mode = take_byte(input) % 4;
  std::string bytes(input);
  if (mode % 2 == 1) repair_object(bytes);
  run_allowing<DecodeError>([&] {
    const auto [header, body] = archive::decode_object(make_object_identity(mode >= 2), bytes);
    if (mode != 1) {
      check_equal(header, get_sample_content().header, "an altered header is rejected");
      check_equal(body, get_sample_content().body, "an altered body is rejected");
    }
    decode_value<archive::LogHeader>(header);
    decode_value<TimedEntry>(body);
  });
}

}  // namespace

std::vector<FuzzTarget> make_storage_targets() {
  return {
      {.name = "wal",
       .run_input = run_wal,
       .make_seeds = make_patch_seeds,
       .quick_input_count = 3000},
      {.name = "data_file",
       .run_input = run_data_file,
       .make_seeds = make_patch_seeds,
       .quick_input_count = 3000},
      {.name = "checkpoint_copy",
       .run_input = run_checkpoint_copy,
       .make_seeds = make_chunk_seeds,
       .quick_input_count = 300},
      {"backup", run_backup, [] { return Strings{"0" + make_backup(), "1" + make_backup()}; }},
      {"archive_object", run_archive_object, make_object_seeds},
  };
}

}  // namespace holdfast::fuzz

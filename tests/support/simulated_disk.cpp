#include "support/simulated_disk.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/check.h"

namespace holdfast::testing {
namespace {

using Block = std::array<std::byte, kDiskBlockSize>;

constexpr std::size_t kSectorSize = 512;
constexpr Block kZeroBlock{};

const Block& get_block(const std::vector<std::shared_ptr<const Block>>& blocks, std::size_t index) {
  return index < blocks.size() && blocks[index] ? *blocks[index] : kZeroBlock;
}

void check_alignment(std::uint64_t offset, std::span<const std::byte> buffer) {
  HOLDFAST_CHECK(offset % kDiskBlockSize == 0);
  HOLDFAST_CHECK(buffer.size() % kDiskBlockSize == 0);
  HOLDFAST_CHECK(reinterpret_cast<std::uintptr_t>(buffer.data()) % kDiskBlockSize == 0);
}

double choose_keep_probability(SeededRandom& random) {
  constexpr std::array kProbabilities{0.0, 0.5, 0.9, 1.0};
  return kProbabilities[random.generate_below(kProbabilities.size())];
}

}  // namespace

void SimulatedFileContent::read_blocks(std::uint64_t offset, std::span<std::byte> buffer) const {
  for (std::size_t start = 0; start < buffer.size(); start += kDiskBlockSize) {
    std::ranges::copy(get_block(blocks_, (offset + start) / kDiskBlockSize), &buffer[start]);
  }
}

void SimulatedFileContent::write_blocks(std::uint64_t offset, std::span<const std::byte> buffer) {
  for (std::size_t start = 0; start < buffer.size(); start += kDiskBlockSize) {
    std::shared_ptr<Block> block;
    if (std::memcmp(&buffer[start], kZeroBlock.data(), kDiskBlockSize) != 0) {
      block = std::make_shared_for_overwrite<Block>();
      std::memcpy(block->data(), &buffer[start], kDiskBlockSize);
    }
    unsynced_changes_.push_back({false, (offset + start) / kDiskBlockSize, std::move(block)});
    apply_change(blocks_, unsynced_changes_.back());
  }
}

void SimulatedFileContent::set_size(std::uint64_t size) {
  HOLDFAST_CHECK(size % kDiskBlockSize == 0);
  unsynced_changes_.push_back({true, size / kDiskBlockSize, nullptr});
  apply_change(blocks_, unsynced_changes_.back());
}

void SimulatedFileContent::apply_change(std::vector<BlockPointer>& blocks, const Change& change) {
  if (change.is_resize) {
    blocks.resize(change.index);
    return;
  }
  if (change.index >= blocks.size()) blocks.resize(change.index + 1);
  blocks[change.index] = change.block;
}

void SimulatedFileContent::sync_changes(std::uint64_t change_count) {
  for (; synced_change_count_ < change_count; ++synced_change_count_) {
    apply_change(durable_blocks_, unsynced_changes_.front());
    unsynced_changes_.pop_front();
  }
}

void SimulatedFileContent::lose_power(SeededRandom& random) {
  const double keep_probability = choose_keep_probability(random);
  const bool tears_blocks = random.generate_bool(0.5);
  for (Change& change : unsynced_changes_) {
    if (tears_blocks && !change.is_resize) {
      auto torn_block = std::make_shared<Block>(get_block(durable_blocks_, change.index));
      const Block& new_block = change.block ? *change.block : kZeroBlock;
      for (std::size_t start = 0; start < kDiskBlockSize; start += kSectorSize) {
        if (random.generate_bool(keep_probability)) {
          std::memcpy(&(*torn_block)[start], &new_block[start], kSectorSize);
        }
      }
      change.block = std::move(torn_block);
    } else if (!random.generate_bool(keep_probability)) {
      continue;
    }
    apply_change(durable_blocks_, change);
  }
  unsynced_changes_.clear();
  blocks_ = durable_blocks_;
}

void SimulatedFileContent::corrupt_byte(std::uint64_t offset) {
  HOLDFAST_CHECK(offset < get_size());
  const std::size_t index = offset / kDiskBlockSize;
  auto block = std::make_shared<Block>(get_block(blocks_, index));
  (*block)[offset % kDiskBlockSize] ^= std::byte{0xFF};
  const Change change{false, index, std::move(block)};
  std::erase_if(unsynced_changes_, [&](const Change& other) {
    const bool is_superseded = !other.is_resize && other.index == index;
    synced_change_count_ += is_superseded ? 1 : 0;
    return is_superseded;
  });
  apply_change(blocks_, change);
  apply_change(durable_blocks_, change);
}

DiskContent::DiskContent(const DiskContent& other)
    : files_(other.files_),
      durable_files_(other.durable_files_),
      unsynced_changes_(other.unsynced_changes_) {
  std::map<FilePointer, FilePointer> copies;
  const auto replace_with_copy = [&](FilePointer& file) {
    FilePointer& copy = copies[file];
    if (!copy) copy = std::make_shared<SimulatedFileContent>(*file);
    file = copy;
  };
  for (auto& [name, file] : files_) replace_with_copy(file);
  for (auto& [name, file] : durable_files_) replace_with_copy(file);
  for (DirectoryChange& change : unsynced_changes_) replace_with_copy(change.file);
}

DiskContent& DiskContent::operator=(DiskContent other) {
  files_ = std::move(other.files_);
  durable_files_ = std::move(other.durable_files_);
  unsynced_changes_ = std::move(other.unsynced_changes_);
  return *this;
}

void DiskContent::lose_power(SeededRandom& random) {
  const double keep_probability = choose_keep_probability(random);
  for (const DirectoryChange& change : unsynced_changes_) {
    if (random.generate_bool(keep_probability)) apply_change(durable_files_, change);
  }
  unsynced_changes_.clear();
  files_ = durable_files_;
  for (const auto& [name, file] : files_) file->lose_power(random);
}

void DiskContent::corrupt_byte(const std::string& name, std::uint64_t offset) {
  files_.at(name)->corrupt_byte(offset);
}

std::vector<std::string> DiskContent::list_files() const {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

std::uint64_t DiskContent::get_file_size(const std::string& name) const {
  return files_.at(name)->get_size();
}

std::uint64_t DiskContent::get_total_size() const {
  std::uint64_t total_size = 0;
  for (const auto& [name, file] : files_) total_size += file->get_size();
  return total_size;
}

void DiskContent::apply_change(Directory& directory, const DirectoryChange& change) {
  std::erase_if(directory, [&](const auto& entry) { return entry.second == change.file; });
  if (!change.new_name.empty()) directory[change.new_name] = change.file;
}

void DiskContent::change_directory(DirectoryChange change) {
  apply_change(files_, change);
  unsynced_changes_.push_back(std::move(change));
}

void DiskContent::sync_directory() {
  durable_files_ = files_;
  unsynced_changes_.clear();
}

template <typename Effect>
void SimulatedDisk::run_operation(Effect apply_effect) {
  const bool applies_at_start = !is_stalled_ && random_.generate_bool(0.5);
  if (applies_at_start) apply_effect();
  wait_for_completion();
  if (!applies_at_start) apply_effect();
}

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::string name, DiskContent::FilePointer content)
      : disk_(disk), name_(std::move(name)), content_(std::move(content)) {}

  void read_at(std::uint64_t offset, std::span<std::byte> buffer) override {
    check_alignment(offset, buffer);
    ++disk_.read_count;
    disk_.wait_if_stalled(name_, FileOperation::kRead);
    disk_.run_operation([&] { content_->read_blocks(offset, buffer); });
    disk_.inject_error(disk_.faults.read_error_probability, "read", name_);
  }

  void write_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    check_alignment(offset, buffer);
    ++disk_.write_count;
    disk_.wait_if_stalled(name_, FileOperation::kWrite);
    disk_.run_operation([&] {
      check_capacity(offset + buffer.size());
      content_->write_blocks(offset, buffer);
    });
    disk_.inject_error(disk_.faults.write_error_probability, "write", name_);
  }

  void sync_data() override {
    ++disk_.sync_count;
    disk_.wait_if_stalled(name_, FileOperation::kSync);
    const std::uint64_t change_count = content_->get_change_count();
    disk_.wait_for_completion();
    disk_.inject_error(disk_.faults.sync_error_probability, "sync", name_);
    content_->sync_changes(change_count);
  }

  std::uint64_t get_size() override {
    disk_.wait_for_completion();
    return content_->get_size();
  }

  void set_size(std::uint64_t size) override {
    disk_.run_operation([&] {
      check_capacity(size);
      content_->set_size(size);
    });
  }

  void punch_hole(std::uint64_t offset, std::uint64_t size) override {
    disk_.run_operation([&] {
      if (offset >= content_->get_size()) return;
      content_->write_blocks(offset,
                             std::vector<std::byte>(std::min(size, content_->get_size() - offset)));
    });
  }

 private:
  void check_capacity(std::uint64_t new_size) const {
    if (!disk_.faults.capacity || new_size <= content_->get_size()) return;
    const std::uint64_t growth = new_size - content_->get_size();
    if (disk_.content_.get_total_size() + growth > *disk_.faults.capacity) {
      throw DiskError(fmt::format("could not extend file \"{}\": No space left on device", name_));
    }
  }

  SimulatedDisk& disk_;
  std::string name_;
  DiskContent::FilePointer content_;
};

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, DiskContent& content, std::uint64_t seed)
    : scheduler_(scheduler), content_(content), random_(seed), stall_ended_(scheduler) {}

FileSystemSpace SimulatedDisk::measure_space() { return faults.reported_space; }

std::unique_ptr<File> SimulatedDisk::open_file(const std::string& name) {
  DiskContent::FilePointer file;
  run_operation([&] {
    if (!content_.files_.contains(name)) {
      content_.change_directory({std::make_shared<SimulatedFileContent>(), name});
    }
    file = content_.files_.at(name);
  });
  return std::make_unique<OpenFile>(*this, name, std::move(file));
}

std::vector<std::string> SimulatedDisk::list_files() {
  wait_for_completion();
  return content_.list_files();
}

void SimulatedDisk::remove_file(const std::string& name) {
  run_operation([&] { content_.change_directory({find_file("remove", name), ""}); });
}

void SimulatedDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  run_operation([&] { content_.change_directory({find_file("rename", old_name), new_name}); });
}

void SimulatedDisk::sync_directory() {
  ++sync_count;
  run_operation([&] {
    inject_error(faults.sync_error_probability, "sync", ".");
    content_.sync_directory();
  });
}

void SimulatedDisk::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  if (!is_stalled) stall_ended_.notify_all();
}

void SimulatedDisk::stall_operation(std::string file_name, FileOperation operation) {
  stalled_operation_.emplace(std::move(file_name), operation);
}

void SimulatedDisk::wait_if_stalled(const std::string& file_name, FileOperation operation) {
  stall_ended_.wait_until([&] {
    return !stalled_operation_ || *stalled_operation_ != std::pair(file_name, operation);
  });
}

void SimulatedDisk::wait_for_completion() {
  scheduler_.sleep_for(
      Duration(random_.generate_between(faults.min_latency.count(), faults.max_latency.count())));
  stall_ended_.wait_until([this] { return !is_stalled_; });
}

void SimulatedDisk::inject_error(double probability, const char* operation,
                                 const std::string& name) {
  if (probability > 0 && random_.generate_bool(probability)) {
    throw DiskError(fmt::format("could not {} file \"{}\": Input/output error", operation, name));
  }
}

DiskContent::FilePointer SimulatedDisk::find_file(const char* operation,
                                                  const std::string& name) const {
  const auto entry = content_.files_.find(name);
  if (entry == content_.files_.end()) {
    throw DiskError(
        fmt::format("could not {} file \"{}\": No such file or directory", operation, name));
  }
  return entry->second;
}

}  // namespace holdfast::testing

#include "archive/timeline.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <cerrno>
#include <stdexcept>

#include "io/directory.h"

namespace holdfast::archive {
namespace {

namespace fs = std::filesystem;

// The log objects of one directory have LSNs that differ only in this many low bits.
constexpr int kBucketBitCount = 20;
// A writer changes its temporary file far more often.
constexpr std::chrono::hours kMaxTemporaryFileAge{1};

std::string format_number(std::uint64_t number) { return fmt::format("{:016x}", number); }

std::optional<std::uint64_t> parse_number(const std::string& name) {
  std::uint64_t number = 0;
  const bool is_valid = absl::SimpleHexAtoi(name, &number) && format_number(number) == name;
  return is_valid ? std::optional(number) : std::nullopt;
}

// Returns the LSNs that name entries of `directory`, in ascending order.
std::vector<Lsn> list_lsns(const fs::path& directory) {
  std::vector<Lsn> lsns;
  if (!fs::exists(directory)) return lsns;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (const auto number = parse_number(entry.path().filename())) lsns.push_back(Lsn{*number});
  }
  std::ranges::sort(lsns);
  return lsns;
}

void create_subdirectory(const fs::path& path) {
  if (mkdir(path.c_str(), S_IRWXU) == 0) return sync_path(path.parent_path());
  if (errno != EEXIST) throw_system_error("cannot create " + path.string());
}

}  // namespace

fs::path parse_archive_url(std::string_view url) {
  constexpr std::string_view kPrefix = "file:///";
  if (!url.starts_with(kPrefix)) {
    throw std::invalid_argument(fmt::format(
        "\"{}\" is not a supported archive URL; expected file:// and an absolute path", url));
  }
  return url.substr(kPrefix.size() - 1);
}

Timeline::Timeline(const fs::path& root_directory, TimelineId id)
    : id_(id),
      directory_(root_directory / fmt::format("{}-{}",
                                              format_number(static_cast<std::uint64_t>(id.data_id)),
                                              format_number(to_integer(id.forced_epoch)))) {}

std::vector<Timeline> Timeline::list_timelines(const fs::path& root_directory) {
  std::vector<Timeline> timelines;
  for (const fs::directory_entry& entry : fs::directory_iterator(root_directory)) {
    const std::string name = entry.path().filename();
    const std::size_t separator_index = name.find('-');
    if (separator_index == std::string::npos) continue;
    const auto data_id = parse_number(name.substr(0, separator_index));
    const auto forced_epoch = parse_number(name.substr(separator_index + 1));
    if (data_id && forced_epoch) {
      timelines.emplace_back(root_directory,
                             TimelineId{static_cast<DataId>(*data_id), Epoch{*forced_epoch}});
    }
  }
  std::ranges::sort(timelines, {}, &Timeline::get_id);
  return timelines;
}

fs::path Timeline::get_log_path(Lsn start_lsn) const {
  const std::uint64_t number = to_integer(start_lsn);
  return directory_ / "log" / format_number(number >> kBucketBitCount << kBucketBitCount) /
         format_number(number);
}

fs::path Timeline::get_base_path(Lsn published_lsn) const {
  return directory_ / "base" / format_number(to_integer(published_lsn));
}

std::vector<Lsn> Timeline::list_log_objects() const {
  std::vector<Lsn> start_lsns;
  for (const Lsn bucket_lsn : list_lsns(directory_ / "log")) {
    std::ranges::copy(list_lsns(get_log_path(bucket_lsn).parent_path()),
                      std::back_inserter(start_lsns));
  }
  return start_lsns;
}

std::vector<Lsn> Timeline::list_bases() const { return list_lsns(directory_ / "base"); }

std::optional<LogHeader> Timeline::find_last_header(Lsn max_start_lsn) const {
  const std::vector<Lsn> bucket_lsns = list_lsns(directory_ / "log");
  for (const Lsn bucket_lsn : boost::adaptors::reverse(bucket_lsns)) {
    if (bucket_lsn > max_start_lsn) continue;
    const std::vector<Lsn> start_lsns = list_lsns(get_log_path(bucket_lsn).parent_path());
    const auto later_lsn = std::ranges::upper_bound(start_lsns, max_start_lsn);
    if (later_lsn != start_lsns.begin()) return read_log_header(*std::prev(later_lsn));
  }
  return std::nullopt;
}

LogHeader Timeline::read_log_header(ObjectReader& reader, Lsn start_lsn) const {
  auto header = reader.read_value<LogHeader>();
  if (header.timeline_id != id_ || header.start_position.lsn != start_lsn ||
      header.end_position.lsn <= start_lsn || header.chain_start_lsn > start_lsn) {
    throw DamagedObjectError(get_log_path(start_lsn), "its header does not match its name");
  }
  return header;
}

LogHeader Timeline::read_log_header(Lsn start_lsn) const {
  ObjectReader reader(get_log_path(start_lsn));
  return read_log_header(reader, start_lsn);
}

LogObject Timeline::read_log_object(Lsn start_lsn) const try {
  ObjectReader reader(get_log_path(start_lsn));
  LogObject object{read_log_header(reader, start_lsn), {}};
  for (std::string block; !(block = reader.read_block()).empty();) object.entries += block;
  for (Decoder decoder(object.entries); !decoder.is_at_end();) decoder.read_value<TimedEntry>();
  return object;
} catch (const DecodeError& error) {
  throw DamagedObjectError(get_log_path(start_lsn), error.what());
}

// Two chains overlap if one node has continued the old one while another has started a new one.
LogHeader Timeline::find_continuation(Lsn lsn) const {
  if (fs::exists(get_log_path(lsn))) return read_log_header(lsn);
  constexpr int kMaxOverlapCount = 16;
  std::optional<LogHeader> header = find_last_header(lsn);
  for (int count = 0; header && count < kMaxOverlapCount; ++count) {
    if (header->end_position.lsn > lsn) return *header;
    header = find_previous_header(header->start_position.lsn);
  }
  throw DamagedObjectError(get_log_path(lsn),
                           "it, or the earlier one that has this LSN, is missing");
}

std::optional<LogHeader> Timeline::find_previous_header(Lsn start_lsn) const {
  return start_lsn == Lsn{} ? std::nullopt : find_last_header(get_predecessor(start_lsn));
}

BaseHeader Timeline::read_base_header(ObjectReader& reader, Lsn published_lsn) const {
  auto header = reader.read_value<BaseHeader>();
  if (header.log_head.timeline_id != id_ || header.log_head.end_position.lsn > published_lsn) {
    throw DamagedObjectError(get_base_path(published_lsn), "its header does not match its name");
  }
  return header;
}

void Timeline::create_directories() const {
  for (const fs::path& path :
       {directory_, directory_ / "base", directory_ / "log", get_temporary_directory()}) {
    create_subdirectory(path);
  }
}

bool Timeline::write_log_object(const LogObject& object) const {
  const fs::path path = get_log_path(object.header.start_position.lsn);
  create_subdirectory(path.parent_path());
  ObjectWriter writer(get_temporary_directory());
  writer.append_block(encode_value(object.header));
  writer.append_block(object.entries);
  return writer.publish_object(path);
}

void Timeline::expire_objects(WallTime min_time) const {
  for (const fs::directory_entry& entry : fs::directory_iterator(get_temporary_directory())) {
    std::error_code error;  // Its writer may remove it meanwhile.
    const fs::file_time_type time = entry.last_write_time(error);
    if (!error && fs::file_time_type::clock::now() - time > kMaxTemporaryFileAge) fs::remove(entry);
  }

  const std::vector<Lsn> base_lsns = list_bases();
  for (const Lsn kept_lsn : boost::adaptors::reverse(base_lsns)) {
    const std::optional<LogHeader> header = find_last_header(kept_lsn);
    if (!header || header->end_position.lsn <= kept_lsn || header->last_commit.time > min_time)
      continue;
    // Bases go first, so that an interruption leaves none without its log.
    for (const Lsn lsn : base_lsns) {
      if (lsn < kept_lsn) fs::remove(get_base_path(lsn));
    }
    const fs::path kept_directory = get_log_path(header->start_position.lsn).parent_path();
    for (const Lsn lsn : list_lsns(directory_ / "log")) {
      const fs::path bucket_directory = get_log_path(lsn).parent_path();
      if (bucket_directory < kept_directory) fs::remove_all(bucket_directory);
    }
    for (const Lsn lsn : list_lsns(kept_directory)) {
      if (lsn < header->start_position.lsn) fs::remove(get_log_path(lsn));
    }
    return;
  }
}

}  // namespace holdfast::archive

#include "archive/timeline.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <boost/range/adaptor/reversed.hpp>
#include <map>
#include <utility>

#include "common/encoding.h"

namespace holdfast::archive {
namespace {

// For each level of a log object's key, the low bits of its LSN that the component omits. A listing
// then has about 1,000 entries at most, whether the pair is idle or busy.
constexpr std::array kLevelBitCounts{28, 20, 12, 0};

std::string format_number(std::uint64_t number) { return fmt::format("{:016x}", number); }

std::optional<std::uint64_t> parse_number(const std::string& name) {
  std::uint64_t number = 0;
  const bool is_valid = absl::SimpleHexAtoi(name, &number) && format_number(number) == name;
  return is_valid ? std::optional(number) : std::nullopt;
}

std::string make_key(const std::string& prefix, Lsn lsn) {
  return prefix + format_number(to_integer(lsn));
}

}  // namespace

Timeline::Timeline(Archive archive, TimelineId id, std::optional<PairId> second_pair_id)
    : archive_(std::move(archive)),
      id_(id),
      second_pair_id_(second_pair_id),
      prefix_(fmt::format(
          "{}-{}{}/", format_number(static_cast<std::uint64_t>(id.data_id)),
          format_number(to_integer(id.forced_epoch)),
          second_pair_id ? '-' + format_number(static_cast<std::uint64_t>(*second_pair_id)) : "")) {
}

Timeline Timeline::open_for_pair(const Archive& archive, TimelineId id, PairId pair_id) {
  std::vector<Timeline> timelines = list_timelines(archive);
  std::erase_if(timelines,
                [&](const Timeline& timeline) { return timeline.id_.data_id != id.data_id; });
  if (const auto timeline = std::ranges::find(timelines, id, &Timeline::get_id);
      timeline != timelines.end())
    return *timeline;
  const bool is_second_pair = std::ranges::any_of(timelines, [&](const Timeline& timeline) {
    if (timeline.second_pair_id_) return timeline.second_pair_id_ == pair_id;
    try {
      return timeline.find_origin().value_or(pair_id) != pair_id;
    } catch (const DamagedObjectError&) {
      return true;  // Two sources for one pair only need a choice.
    }
  });
  return {archive, id, is_second_pair ? std::optional(pair_id) : std::nullopt};
}

std::vector<Timeline> Timeline::list_timelines(const Archive& archive) {
  std::vector<Timeline> timelines;
  for (const std::string& name : archive.get_store().list_children("")) {
    const std::vector<std::string> parts = absl::StrSplit(name, '-');
    if (parts.size() < 2 || parts.size() > 3 ||
        !std::ranges::all_of(
            parts, [](const std::string& part) { return parse_number(part).has_value(); }))
      continue;
    timelines.emplace_back(
        archive,
        TimelineId{static_cast<DataId>(*parse_number(parts[0])), Epoch{*parse_number(parts[1])}},
        parts.size() == 3 ? std::optional(static_cast<PairId>(*parse_number(parts[2])))
                          : std::nullopt);
  }
  std::ranges::sort(timelines, {}, &Timeline::get_id);
  return timelines;
}

std::string Timeline::get_log_key(Lsn start_lsn) const {
  std::string key = prefix_ + "log";
  for (const int bit_count : kLevelBitCounts)
    key += '/' + format_number(to_integer(start_lsn) >> bit_count << bit_count);
  return key;
}

std::string Timeline::get_base_key(Lsn published_lsn) const {
  return make_key(prefix_ + "base/", published_lsn);
}

std::string Timeline::get_part_prefix(const BaseHeader& base) const {
  return fmt::format("{}-{}/", make_key(prefix_ + "parts/", base.log_head.end_position.lsn),
                     format_number(static_cast<std::uint64_t>(base.backup_id)));
}

std::vector<Lsn> Timeline::list_lsns(const std::string& prefix) const {
  std::vector<Lsn> lsns;
  for (const std::string& name : archive_.get_store().list_children(prefix)) {
    if (const auto number = parse_number(name)) lsns.push_back(Lsn{*number});
  }
  std::ranges::sort(lsns);
  return lsns;
}

std::vector<Lsn> Timeline::list_log_objects(Lsn max_start_lsn, Lsn min_start_lsn) const {
  std::vector<Lsn> start_lsns;
  visit_log_objects(prefix_ + "log/", kLevelBitCounts.size(), max_start_lsn, [&](Lsn lsn) {
    if (lsn >= min_start_lsn) start_lsns.push_back(lsn);
    return lsn > min_start_lsn;
  });
  std::ranges::reverse(start_lsns);
  return start_lsns;
}

bool Timeline::visit_log_objects(const std::string& prefix, std::size_t level_count,
                                 Lsn max_start_lsn,
                                 const std::function<bool(Lsn)>& visit_lsn) const {
  const std::vector<Lsn> lsns = list_lsns(prefix);
  return std::all_of(lsns.rbegin(), lsns.rend(), [&](Lsn lsn) {
    if (lsn > max_start_lsn) return true;
    return level_count == 1 ? visit_lsn(lsn)
                            : visit_log_objects(make_key(prefix, lsn) + '/', level_count - 1,
                                                max_start_lsn, visit_lsn);
  });
}

std::vector<Lsn> Timeline::list_bases() const { return list_lsns(prefix_ + "base/"); }

std::vector<Lsn> Timeline::list_usable_bases() const {
  std::vector<Lsn> base_lsns = list_bases();
  for (const Lsn lsn : list_lsns(prefix_ + "damaged/")) {
    try {
      check_base_exists(lsn);
    } catch (const DamagedObjectError&) {
      std::erase(base_lsns, lsn);
    }
  }
  return base_lsns;
}

std::vector<Lsn> Timeline::list_receipts() const { return list_lsns(prefix_ + "receipts/"); }

std::vector<Lsn> Timeline::list_losses() const { return list_lsns(prefix_ + "losses/"); }

template <typename Value>
std::optional<Value> Timeline::find_value(const std::string& key) const try {
  const std::optional<ObjectContent> content = archive_.find_object(key);
  return content ? std::optional(decode_value<Value>(content->body)) : std::nullopt;
} catch (const DecodeError& error) {
  archive_.throw_damage(key, error.what());
}

std::optional<PairId> Timeline::find_origin() const {
  return find_value<PairId>(prefix_ + "origin");
}

void Timeline::write_origin(PairId pair_id) const {
  try {
    if (find_origin()) return;
  } catch (const DamagedObjectError&) {
    archive_.get_store().remove_objects({prefix_ + "origin"});
  }
  std::ignore = archive_.create_object(prefix_ + "origin", {}, encode_value(pair_id));
}

void Timeline::mark_damaged_base(Lsn published_lsn) const {
  std::ignore = archive_.create_object(make_key(prefix_ + "damaged/", published_lsn), {}, {});
}

void Timeline::write_loss(Lsn lsn) const {
  std::ignore = archive_.create_object(make_key(prefix_ + "losses/", lsn), {}, {});
}

std::vector<NamedPoint> Timeline::list_named_points() const {
  std::vector<NamedPoint> points;
  for (const Lsn lsn : list_lsns(prefix_ + "points/")) {
    // It may have expired since the listing.
    auto names = find_value<std::vector<std::string>>(make_key(prefix_ + "points/", lsn));
    for (std::string& name : names.value_or(std::vector<std::string>()))
      points.push_back({std::move(name), lsn});
  }
  return points;
}

void Timeline::check_receipts() const {
  const std::vector<Lsn> lsns = list_receipts();
  if (!lsns.empty()) std::ignore = read_object(prefix_ + "origin");
  for (const Lsn lsn : lsns) std::ignore = read_base_header(lsn);
}

void Timeline::check_point_exists(Lsn lsn) const {
  std::ignore = read_object(make_key(prefix_ + "points/", lsn));
}

std::optional<LogHeader> Timeline::find_last_header(Lsn max_start_lsn) const {
  std::optional<LogHeader> header;
  visit_log_objects(prefix_ + "log/", kLevelBitCounts.size(), max_start_lsn, [&](Lsn lsn) {
    header = find_log_header(lsn);  // It may have expired since the listing.
    return !header;
  });
  return header;
}

std::optional<LogHeader> Timeline::find_previous_header(Lsn start_lsn) const {
  return start_lsn == Lsn{} ? std::nullopt : find_last_header(get_predecessor(start_lsn));
}

LogObject Timeline::decode_log_object(Lsn start_lsn, ObjectContent content) const try {
  auto header = decode_value<LogHeader>(content.header);
  if (header.timeline_id != id_ || header.start_position.lsn != start_lsn ||
      header.end_position.lsn <= start_lsn || header.chain_start_lsn > start_lsn) {
    throw DecodeError("its header does not match its name");
  }
  for (Decoder decoder(content.body); !decoder.is_at_end();) decoder.read_value<TimedEntry>();
  return {std::move(header), std::move(content.body)};
} catch (const DecodeError& error) {
  archive_.throw_damage(get_log_key(start_lsn), error.what());
}

std::optional<LogHeader> Timeline::find_log_header(Lsn start_lsn) const {
  const std::optional<std::string> bytes = archive_.find_header(get_log_key(start_lsn));
  return bytes ? std::optional(decode_log_object(start_lsn, {*bytes}).header) : std::nullopt;
}

LogObject Timeline::read_log_object(Lsn start_lsn) const {
  return decode_log_object(start_lsn, read_object(get_log_key(start_lsn)));
}

// Two chains overlap if one node has continued the old one while another has started a new one.
LogObject Timeline::read_continuation(Lsn lsn) const {
  if (auto content = archive_.find_object(get_log_key(lsn)))
    return decode_log_object(lsn, std::move(*content));
  constexpr int kMaxOverlapCount = 16;
  std::optional<LogHeader> header = find_last_header(lsn);
  for (int count = 0; header && count < kMaxOverlapCount; ++count) {
    if (header->end_position.lsn > lsn) return read_log_object(header->start_position.lsn);
    header = find_previous_header(header->start_position.lsn);
  }
  archive_.throw_damage(get_log_key(lsn), "it, or the earlier one that has this LSN, is missing");
}

ObjectContent Timeline::read_object(const std::string& key) const {
  std::optional<ObjectContent> content = archive_.find_object(key);
  if (!content) archive_.throw_damage(key, "it is missing");
  return std::move(*content);
}

BaseHeader Timeline::read_base_header(Lsn published_lsn) const try {
  return decode_value<BaseHeader>(read_object(get_base_key(published_lsn)).header);
} catch (const DecodeError& error) {
  archive_.throw_damage(get_base_key(published_lsn), error.what());
}

std::string Timeline::read_base_part(const BaseHeader& base, std::uint64_t offset) const {
  const std::string key = get_part_prefix(base) + format_number(offset);
  std::string bytes = read_object(key).body;
  if (bytes.empty()) archive_.throw_damage(key, "it is empty");
  return bytes;
}

void Timeline::check_base_exists(Lsn published_lsn) const {
  const std::string prefix = get_part_prefix(read_base_header(published_lsn));
  const auto part_count = find_value<std::uint64_t>(make_key(prefix_ + "receipts/", published_lsn));
  if (list_lsns(prefix).size() < part_count.value_or(1))
    archive_.throw_damage(get_base_key(published_lsn), "one of its parts is missing");
}

std::uint64_t Timeline::measure_newest_parts() const {
  const std::vector<std::string> names = archive_.get_store().list_children(prefix_ + "parts/");
  if (names.empty()) return 0;
  const std::vector<std::string> offsets = archive_.get_store().list_children(
      fmt::format("{}parts/{}/", prefix_, std::ranges::max(names)));
  return offsets.empty() ? 0 : parse_number(std::ranges::max(offsets)).value_or(0);
}

bool Timeline::write_log_object(const LogObject& object) const {
  return archive_.create_object(get_log_key(object.header.start_position.lsn),
                                encode_value(object.header), object.entries);
}

void Timeline::write_named_points(const std::vector<NamedPoint>& points) const {
  std::map<Lsn, std::vector<std::string>> names_by_lsn;
  for (const auto& [name, lsn] : points) names_by_lsn[lsn].push_back(name);
  for (const auto& [lsn, names] : names_by_lsn)
    std::ignore =
        archive_.create_object(make_key(prefix_ + "points/", lsn), {}, encode_value(names));
}

void Timeline::append_base_part(BaseHeader& base, std::string_view bytes) const {
  std::ignore = archive_.create_object(get_part_prefix(base) + format_number(base.size), {}, bytes);
  base.size += bytes.size();
}

void Timeline::publish_base(const BaseHeader& base, Lsn published_lsn) const {
  const std::uint64_t part_count = list_lsns(get_part_prefix(base)).size();
  if (!archive_.create_object(get_base_key(published_lsn), encode_value(base), {})) return;
  std::ignore = archive_.create_object(make_key(prefix_ + "receipts/", published_lsn), {},
                                       encode_value(part_count));
}

void Timeline::remove_children(const std::string& prefix) const {
  std::vector<std::string> keys;
  for (const std::string& name : archive_.get_store().list_children(prefix)) {
    if (parse_number(name)) keys.push_back(prefix + name);
  }
  archive_.get_store().remove_objects(keys);
}

void Timeline::expire_objects(WallTime min_time) const {
  const std::vector<Lsn> base_lsns = list_usable_bases();
  for (const Timeline& timeline : list_timelines(archive_)) {
    if (!base_lsns.empty() && timeline.id_.data_id == id_.data_id && timeline.id_ < id_ &&
        timeline.get_source_id() == get_source_id() &&
        timeline.find_last_header().value_or(LogHeader{}).last_commit.time < min_time) {
      timeline.remove_all_objects();
    }
  }
  for (const Lsn base_lsn : boost::adaptors::reverse(base_lsns)) {
    const std::optional<LogHeader> header = find_last_header(base_lsn);
    if (header && header->end_position.lsn > base_lsn && header->last_commit.time <= min_time) {
      return remove_objects_before(base_lsn, header->start_position.lsn);
    }
  }
}

void Timeline::remove_all_objects() const {
  remove_objects_before(kMaxLsn, kMaxLsn);
  archive_.get_store().remove_objects({prefix_ + "origin"});
}

// Bases go first, so that an interruption leaves none without its parts or its log.
void Timeline::remove_objects_before(Lsn base_lsn, Lsn log_lsn) const {
  ObjectStore& store = archive_.get_store();
  for (const Lsn lsn : list_receipts()) {
    if (lsn < base_lsn) store.remove_objects({make_key(prefix_ + "receipts/", lsn)});
  }
  Lsn parts_lsn = base_lsn;
  for (const Lsn lsn : list_bases()) {
    if (lsn < base_lsn) {
      store.remove_objects({get_base_key(lsn)});
    } else {
      parts_lsn = std::min(parts_lsn, read_base_header(lsn).log_head.end_position.lsn);
    }
  }
  for (const std::string& name : store.list_children(prefix_ + "parts/")) {
    if (name < make_key("", parts_lsn)) remove_children(fmt::format("{}parts/{}/", prefix_, name));
  }
  std::vector<std::string> keys;
  for (const char* kind : {"points/", "losses/", "damaged/"}) {
    for (const Lsn lsn : list_lsns(prefix_ + kind)) {
      if (lsn < base_lsn) keys.push_back(make_key(prefix_ + kind, lsn));
    }
  }
  for (const Lsn lsn : list_log_objects(log_lsn)) {
    if (lsn < log_lsn) keys.push_back(get_log_key(lsn));
  }
  store.remove_objects(keys);
}

}  // namespace holdfast::archive

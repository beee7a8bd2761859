#include "archive/restore_plan.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <iterator>
#include <numeric>
#include <ranges>
#include <set>
#include <stdexcept>

#include "common/encoding.h"
#include "txn/restore_point_label.h"

namespace holdfast::archive {
namespace {

bool is_included(const CommitPoint& commit, const RestoreTarget& target) {
  return commit.time <= target.time.value_or(commit.time) &&
         commit.lsn <= target.lsn.value_or(commit.lsn);
}

// Returns the start of the first log object with a commit beyond `target`, or else
// `last_start_lsn`.
Lsn find_target_object(const Timeline& timeline, const RestoreTarget& target, Lsn last_start_lsn) {
  std::uint64_t high = to_integer(last_start_lsn);
  for (std::uint64_t low = target.has_limit() ? 0 : high; low < high;) {
    const std::uint64_t middle = std::midpoint(low, high);
    const std::optional<LogHeader> header = timeline.find_last_header(Lsn{middle});
    if (header && !is_included(header->last_commit, target)) {
      high = to_integer(header->start_position.lsn);
    } else {
      low = middle + 1;
    }
  }
  return Lsn{high};
}

// Returns nothing unless the log proves which commit is the last one up to `target`.
std::optional<RestorePlan> plan_with_object(const Timeline& timeline, const RestoreTarget& target,
                                            Lsn start_lsn) {
  const LogObject object = timeline.read_log_object(start_lsn);

  CommitPoint last_commit = object.header.previous_commit;
  std::optional<Lsn> excluded_lsn;
  for (Decoder decoder(object.entries); !decoder.is_at_end() && !excluded_lsn;) {
    const auto [entry, commit_time] = decoder.read_value<TimedEntry>();
    if (!commit_time) continue;
    const CommitPoint commit{entry.position.lsn, *commit_time};
    if (is_included(commit, target)) {
      last_commit = commit;
    } else {
      excluded_lsn = commit.lsn;
    }
  }
  if (last_commit.lsn == Lsn{}) return std::nullopt;
  if (!is_included(last_commit, target)) {
    // The object before this one has expired, or is missing.
    const std::optional<LogHeader> previous = timeline.find_previous_header(start_lsn);
    if (previous && previous->chain_start_lsn == object.header.chain_start_lsn &&
        (target.time > previous->last_commit.time || target.lsn > previous->last_commit.lsn)) {
      std::ignore = timeline.read_continuation(previous->end_position.lsn);
    }
    return std::nullopt;
  }
  if (!excluded_lsn && (target.time > last_commit.time || target.lsn > last_commit.lsn)) {
    return std::nullopt;
  }

  const std::vector<Lsn> base_lsns = timeline.list_usable_bases();
  const auto later_base = std::ranges::lower_bound(
      base_lsns, excluded_lsn.value_or(get_successor(object.header.end_position.lsn)));
  if (later_base == base_lsns.begin() || *std::prev(later_base) < object.header.chain_start_lsn) {
    return std::nullopt;
  }
  return RestorePlan{timeline, *std::prev(later_base), last_commit,
                     target.time && !target.lsn ? *target.time : last_commit.time};
}

std::optional<RestorePlan> plan_on_timeline(const Timeline& timeline, const RestoreTarget& target) {
  const std::optional<LogHeader> head = timeline.find_last_header();
  if (!head) return std::nullopt;
  const Lsn start_lsn = find_target_object(timeline, target, head->start_position.lsn);
  if (auto plan = plan_with_object(timeline, target, start_lsn)) return plan;

  // The target may be the last commit before a gap. Or two successive primaries may each have
  // started a chain, of which only one has a base.
  std::optional<LogHeader> header = timeline.find_previous_header(start_lsn);
  if (!header || (!target.has_limit() && header->end_position.lsn <= start_lsn))
    return std::nullopt;
  while (is_included(header->last_commit, target)) {
    std::optional<LogHeader> next_header = timeline.find_log_header(header->end_position.lsn);
    if (!next_header) break;
    header = std::move(next_header);
  }
  return plan_with_object(timeline, target, header->start_position.lsn);
}

struct PointLocation {
  const Timeline* timeline;
  Lsn lsn;

  friend auto operator<=>(const PointLocation&, const PointLocation&) = default;
};

// Returns the times of the restore points `name` of a distributed database.
std::set<WallTime> list_named_times(const ArchivedPair& pair, const std::string& name) {
  std::set<WallTime> times;
  for (const Timeline& timeline : pair.timelines) {
    for (const NamedPoint& point : timeline.list_named_points()) {
      const auto label = RestorePointLabel::decode_label(point.label);
      if (label.name == name && label.time) times.insert(*label.time);
    }
  }
  return times;
}

// The damage of one pair must not fail the restore of another.
std::set<WallTime> list_intact_named_times(const ArchivedPair& pair, const std::string& name) try {
  return list_named_times(pair, name);
} catch (const DamagedObjectError&) {
  return {};
}

bool covers_time(const ArchivedPair& pair, WallTime time) {
  return std::ranges::any_of(pair.timelines, [&](const Timeline& timeline) {
    return std::ranges::any_of(
        list_restorable_intervals(timeline), [&](const RestorableInterval& interval) {
          return interval.first_commit.time <= time && time <= interval.last_commit.time;
        });
  });
}

// Returns the time of the restore point `name` in `peers`, if they have exactly one.
std::optional<WallTime> find_time_of_peers(const std::string& name,
                                           std::span<const ArchivedPair> peers) {
  std::set<WallTime> times;
  for (const ArchivedPair& peer : peers) times.merge(list_intact_named_times(peer, name));
  return times.size() == 1 ? std::optional(*times.begin()) : std::nullopt;
}

// Returns nothing unless `name` is a restore point of a distributed database.
std::optional<WallTime> find_named_time(const ArchivedPair& pair, const std::string& name,
                                        std::span<const ArchivedPair> peers) {
  std::set<WallTime> times = list_named_times(pair, name);
  if (times.empty()) return std::nullopt;
  // Another pair of the database may have a point that this pair's archive has expired or not
  // reached. One at a time that it covers belongs to another database.
  for (const ArchivedPair& other : peers) {
    for (const WallTime time : list_intact_named_times(other, name)) {
      if (!times.contains(time) && !covers_time(pair, time)) times.insert(time);
    }
  }
  if (times.size() == 1) return *times.begin();
  throw std::runtime_error(
      fmt::format("the archive has several restore points {:?}; restore every pair with one "
                  "--target-time of {}",
                  name, fmt::join(times | std::views::transform(format_commit_time), ", ")));
}

// The damage of one pair must not keep a command from selecting another. Throws if no recent header
// is intact, as with another key.
std::optional<LogHeader> find_last_intact_header(const Timeline& timeline) try {
  return timeline.find_last_header();
} catch (const DamagedObjectError&) {
  constexpr std::ptrdiff_t kMaxReadCount = 16;
  const std::vector<Lsn> start_lsns = timeline.list_log_objects();
  for (const Lsn lsn : start_lsns | std::views::reverse | std::views::take(kMaxReadCount)) {
    try {
      if (std::optional<LogHeader> header = timeline.find_log_header(lsn)) return header;
    } catch (const DamagedObjectError&) {
      continue;
    }
  }
  throw;
}

CommitPoint read_last_commit(const Timeline& timeline) {
  return timeline.find_last_header().value_or(LogHeader{}).last_commit;
}

// A forced promotion uses the LSNs of the commits that it gives up again.
void check_only_timeline(const ArchivedPair& pair, const RestorePlan& plan,
                         const RestoreTarget& target) {
  std::vector<std::string> descriptions;
  for (const Timeline& timeline : pair.timelines) {
    const CommitPoint end = read_last_commit(timeline);
    const bool has_reached_target =
        target.has_limit()
            ? end.time >= target.time.value_or(end.time) && end.lsn >= target.lsn.value_or(end.lsn)
            : end.time > plan.last_commit.time;
    if (timeline.get_id() == plan.timeline.get_id() ||
        (timeline.get_id() < plan.timeline.get_id() && has_reached_target)) {
      descriptions.push_back(fmt::format("{} (up to {})",
                                         to_integer(timeline.get_id().forced_epoch),
                                         format_commit_time(end.time)));
    }
  }
  if (descriptions.size() == 1) return;
  throw std::runtime_error(
      fmt::format("several timelines of pair {} have that target, with different commits; pass one "
                  "to --timeline: {}",
                  pair.name, fmt::join(descriptions, ", ")));
}

ArchivedPair select_timeline(ArchivedPair pair, Epoch forced_epoch) {
  std::erase_if(pair.timelines, [&](const Timeline& timeline) {
    return timeline.get_id().forced_epoch != forced_epoch;
  });
  if (!pair.timelines.empty()) return pair;
  throw std::runtime_error(
      fmt::format("pair {} has no timeline {}; `holdfast archive status` lists them", pair.name,
                  to_integer(forced_epoch)));
}

PointLocation find_named_point(const ArchivedPair& pair, const std::string& name) {
  std::set<PointLocation> locations;
  std::vector<std::uint64_t> lsns;
  for (const Timeline& timeline : pair.timelines) {
    for (const NamedPoint& point : timeline.list_named_points()) {
      if (point.label == name && locations.insert({&timeline, point.lsn}).second)
        lsns.push_back(to_integer(point.lsn));
    }
  }
  if (locations.size() == 1) return *locations.begin();
  throw std::runtime_error(locations.empty()
                               ? fmt::format("pair {} has no archived restore point {:?}; "
                                             "`holdfast archive status` lists them",
                                             pair.name, name)
                               : fmt::format("pair {} has several restore points {:?}; pass one "
                                             "of their LSNs to --target-lsn, or its --timeline: {}",
                                             pair.name, name, fmt::join(lsns, ", ")));
}

// Returns false only if `timeline` proves that no earlier release has reached `position` on it.
bool may_have_printed_position(const Timeline& timeline, Position position) {
  const std::optional<LogHeader> header = timeline.find_last_header(position.lsn);
  if (position.epoch < (header ? header->start_position.epoch : timeline.get_id().forced_epoch))
    return false;
  if (header && position.lsn <= header->end_position.lsn)
    return position.epoch <= header->end_position.epoch;
  // The frame has expired, or is in a gap or beyond the end.
  const Position end = timeline.find_last_header().value_or(LogHeader{}).end_position;
  if (position.lsn <= end.lsn) return position.epoch <= end.epoch;
  // Only a release that prints no such text writes receipts.
  return timeline.list_receipts().empty();
}

}  // namespace

std::string format_commit_time(WallTime time) {
  return absl::FormatTime("%F %H:%M:%E6S+00", absl::FromUnixMicros(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::string ArchivedPair::format_id() const {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(source_id));
}

std::vector<ArchivedPair> list_archived_pairs(const Archive& archive) {
  std::vector<ArchivedPair> pairs;
  for (const Timeline& timeline : Timeline::list_timelines(archive)) {
    const std::optional<LogHeader> head = find_last_intact_header(timeline);
    if (!head) continue;
    const DataId source_id = timeline.get_source_id();
    auto pair = std::ranges::find(pairs, source_id, &ArchivedPair::source_id);
    if (pair == pairs.end()) pair = pairs.insert(pair, {.source_id = source_id});
    pair->name = head->pair_name;
    pair->timelines.push_back(timeline);
  }
  std::ranges::stable_sort(pairs, {}, &ArchivedPair::name);
  return pairs;
}

ArchivedPair select_archived_pair(const std::vector<ArchivedPair>& pairs,
                                  const std::string& source) {
  const auto is_match = [&](const ArchivedPair& pair) {
    return source.empty() || pair.name == source || pair.format_id() == source;
  };
  const auto match_count = std::ranges::count_if(pairs, is_match);
  if (match_count == 1) return *std::ranges::find_if(pairs, is_match);
  if (pairs.empty()) throw std::runtime_error("the archive holds no pair");
  std::vector<std::string> descriptions;
  std::ranges::transform(pairs, std::back_inserter(descriptions), [](const ArchivedPair& pair) {
    return fmt::format("{} (id {}) up to {}", pair.name, pair.format_id(),
                       format_commit_time(read_last_commit(pair.timelines.back()).time));
  });
  throw std::runtime_error(
      fmt::format("{} archived pairs match the source \"{}\"; pass a name or an id to --source: {}",
                  match_count, source, fmt::join(descriptions, ", ")));
}

CommitPoint read_first_commit(const Timeline& timeline, Lsn base_lsn) {
  LogHeader first = timeline.read_continuation(base_lsn).header;
  while (first.last_commit.lsn == Lsn{})
    first = timeline.read_continuation(first.end_position.lsn).header;
  return first.last_commit;
}

std::vector<RestorableInterval> list_restorable_intervals(const Timeline& timeline) {
  std::vector<RestorableInterval> intervals;
  const std::vector<Lsn> base_lsns = timeline.list_usable_bases();
  std::vector<Lsn> lost_lsns = timeline.list_losses();
  for (auto head = timeline.find_last_header(); head;) {
    // A loss divides a chain as a gap does.
    while (!lost_lsns.empty() && lost_lsns.back() >= head->end_position.lsn) lost_lsns.pop_back();
    const bool has_loss = !lost_lsns.empty() && lost_lsns.back() >= head->chain_start_lsn;
    const Lsn start_lsn = has_loss ? lost_lsns.back() : head->chain_start_lsn;
    const auto base_lsn =
        std::ranges::lower_bound(base_lsns, has_loss ? get_successor(start_lsn) : start_lsn);
    if (base_lsn != base_lsns.end() && *base_lsn < head->last_commit.lsn)
      intervals.insert(intervals.begin(),
                       {read_first_commit(timeline, *base_lsn), head->last_commit});
    if (has_loss) lost_lsns.pop_back();
    head = timeline.find_previous_header(start_lsn);
  }
  return intervals;
}

void check_target_meaning(const ArchivedPair& pair, const RestoreTarget& target) {
  if (!target.other_meaning) return;
  const Position position = *target.other_meaning;
  const auto has_reached_lsn = [&](const Timeline& timeline) {
    return read_last_commit(timeline).lsn >= target.lsn;
  };
  const auto may_have_position = [&](const Timeline& timeline) {
    return may_have_printed_position(timeline, position);
  };
  if (std::ranges::any_of(pair.timelines, has_reached_lsn) &&
      std::ranges::none_of(pair.timelines, may_have_position))
    return;
  throw std::runtime_error(fmt::format(
      "{0}/{1} is ambiguous; pass {1} if it is a position that holdfast has printed, or {2} if it "
      "is a pg_lsn",
      to_integer(position.epoch), to_integer(position.lsn), to_integer(*target.lsn)));
}

RestoreTarget resolve_database_target(const ArchivedPair& pair, RestoreTarget target,
                                      std::span<const ArchivedPair> peers) {
  if (!target.name || !list_intact_named_times(pair, *target.name).empty()) return target;
  if (const std::optional<WallTime> time = find_time_of_peers(*target.name, peers)) {
    target.time = std::min(*time, target.time.value_or(*time));
    target.name.reset();
  }
  return target;
}

RestorePlan plan_restore(const ArchivedPair& pair, const RestoreTarget& target,
                         std::span<const ArchivedPair> peers) {
  if (target.timeline)
    return plan_restore(select_timeline(pair, *target.timeline),
                        {target.time, target.lsn, target.name}, peers);
  if (target.name) {
    if (const std::optional<WallTime> time = find_named_time(pair, *target.name, peers))
      return plan_restore(pair, {std::min(*time, target.time.value_or(*time)), target.lsn});
    // On another timeline, the same LSN may follow other commits.
    const auto [timeline, lsn] = find_named_point(pair, *target.name);
    return plan_restore({pair.name, {*timeline}},
                        {target.time, std::min(lsn, target.lsn.value_or(lsn))});
  }
  for (const Timeline& timeline : boost::adaptors::reverse(pair.timelines)) {
    if (auto plan = plan_on_timeline(timeline, target)) {
      check_only_timeline(pair, *plan, target);
      return std::move(*plan);
    }
    // The end of an earlier timeline may have commits that a forced promotion gave up.
    if (!target.has_limit()) break;
  }
  std::vector<std::string> descriptions;
  for (const Timeline& timeline : pair.timelines) {
    for (const auto& [first_commit, last_commit] : list_restorable_intervals(timeline)) {
      descriptions.push_back(fmt::format("{} to {}", format_commit_time(first_commit.time),
                                         format_commit_time(last_commit.time)));
    }
  }
  if (descriptions.empty()) descriptions.emplace_back("nothing yet");
  throw std::runtime_error(
      fmt::format("the archive cannot restore pair {} to that target; it covers {}", pair.name,
                  fmt::join(descriptions, ", and ")));
}

}  // namespace holdfast::archive

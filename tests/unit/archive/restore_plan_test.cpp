#include "archive/restore_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <string>

#include "common/encoding.h"

namespace holdfast::archive {
namespace {

using ::testing::ElementsAre;

// Spreads the objects over all levels of their keys.
constexpr std::uint64_t kLsnsPerSecond = 50'000'000;

Lsn make_lsn(int second) { return Lsn{static_cast<std::uint64_t>(second) * kLsnsPerSecond}; }
WallTime make_time(int second) { return WallTime(std::chrono::seconds(second)); }

// The log has one commit at each whole second.
class RestorePlanTest : public ::testing::Test {
 protected:
  RestorePlanTest() { std::filesystem::create_directory(directory); }
  ~RestorePlanTest() override { std::filesystem::remove_all(directory); }

  // Each object ends at the next of `end_seconds`.
  void write_chain(int start_second, const std::vector<int>& end_seconds) {
    LogHeader header{.timeline_id = timeline.get_id(),
                     .end_position = {Epoch{1}, make_lsn(start_second)},
                     .chain_start_lsn = make_lsn(start_second)};
    int second = start_second;
    for (const int end_second : end_seconds) {
      header.start_position = header.end_position;
      header.end_position.lsn = make_lsn(end_second);
      header.previous_commit = header.last_commit;
      header.last_commit = {make_lsn(end_second), make_time(end_second)};
      std::string entries;
      while (second < end_second) {
        ++second;
        append_encoded(entries, TimedEntry{{{Epoch{1}, make_lsn(second)}, ""}, make_time(second)});
      }
      ASSERT_TRUE(timeline.write_log_object({header, entries}));
      ASSERT_FALSE(timeline.write_log_object({header, ""}));
    }
  }

  BaseHeader write_base(int second) {
    BaseHeader base{.log_head = {.end_position = {Epoch{1}, make_lsn(second)}}};
    timeline.append_base_part(base, "part");
    timeline.publish_base(base, make_lsn(second));
    return base;
  }

  // Returns the seconds up to 40 that have a plan, and checks each plan.
  std::vector<int> list_restorable_seconds() {
    std::vector<int> seconds;
    for (int second = 0; second <= 40; ++second) {
      try {
        const RestorePlan plan = plan_restore(pair, {.time = make_time(second)});
        EXPECT_EQ(plan.last_commit.lsn, make_lsn(second));
        EXPECT_LE(plan.base_lsn, make_lsn(second));
        seconds.push_back(second);
      } catch (const std::runtime_error& error) {
        EXPECT_THAT(error.what(), ::testing::HasSubstr("it covers"));
      }
    }
    for (const int second : seconds) {
      EXPECT_EQ(plan_restore(pair, {.lsn = make_lsn(second)}).last_commit.time, make_time(second));
    }
    return seconds;
  }

  std::string directory = ::testing::TempDir() + "holdfast-archive-" + std::to_string(getpid());
  Timeline timeline{Archive({"file://" + directory}), {DataId{1}, Epoch{}}};
  ArchivedPair pair{"pair", {timeline}};
};

TEST_F(RestorePlanTest, CoversEachChainFromItsFirstBase) {
  write_chain(1, {3, 4, 7});
  write_chain(20, {22, 25});
  write_base(4);
  write_base(23);
  EXPECT_THAT(list_restorable_seconds(), ElementsAre(4, 5, 6, 7, 23, 24, 25));
  EXPECT_EQ(list_restorable_intervals(timeline).size(), 2U);
}

TEST_F(RestorePlanTest, IgnoresOverlappingChainsWithoutABase) {
  write_chain(1, {3, 6, 7, 9, 12});
  write_chain(4, {8});
  write_chain(10, {11});
  write_base(2);
  EXPECT_THAT(list_restorable_seconds(), ElementsAre(2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12));
  EXPECT_EQ(plan_restore(pair, {}).last_commit.lsn, make_lsn(12));
}

TEST_F(RestorePlanTest, RefusesTheEndIfTheLastChainHasNoBase) {
  write_chain(1, {3});
  write_chain(10, {12});
  write_base(2);
  EXPECT_THROW(plan_restore(pair, {}), std::runtime_error);
}

TEST_F(RestorePlanTest, ReadsAPgLsnOnlyIfTheArchiveExcludesThePrintedPosition) {
  write_chain(2, {3, 4});
  write_chain(20, {22, 25});
  write_base(3);
  const auto is_refused = [&](std::uint64_t epoch, int second) {
    try {
      check_target_meaning(
          pair, {.lsn = make_lsn(4), .other_meaning = Position{Epoch{epoch}, make_lsn(second)}});
      return false;
    } catch (const std::runtime_error& error) {
      EXPECT_THAT(error.what(), ::testing::HasSubstr(std::to_string(to_integer(make_lsn(second)))));
      return true;
    }
  };
  // Before the start, within a chain, and in a gap.
  for (const int second : {1, 3, 10}) {
    EXPECT_TRUE(is_refused(1, second)) << second;
    EXPECT_FALSE(is_refused(2, second)) << second;
  }
  EXPECT_FALSE(is_refused(2, 30));
  // An earlier release wrote no receipts, and may have run beyond the end of its archive.
  for (const auto& entry : std::filesystem::directory_iterator(directory))
    std::filesystem::remove_all(entry.path() / "receipts");
  EXPECT_TRUE(is_refused(1, 30));
  EXPECT_TRUE(is_refused(2, 30));
}

TEST_F(RestorePlanTest, ExpiryKeepsWhatTheRetentionNeeds) {
  write_chain(1, {3, 5, 7, 9, 11});
  const BaseHeader first_base = write_base(2);
  const BaseHeader kept_base = write_base(6);
  write_base(10);
  timeline.expire_objects(make_time(8));
  EXPECT_THAT(list_restorable_seconds(), ElementsAre(6, 7, 8, 9, 10, 11));
  EXPECT_THAT(timeline.list_log_objects(), ElementsAre(make_lsn(5), make_lsn(7), make_lsn(9)));
  EXPECT_EQ(timeline.read_base_part(kept_base, 0), "part");
  EXPECT_THROW(std::ignore = timeline.read_base_part(first_base, 0), DamagedObjectError);

  timeline.remove_all_objects();
  EXPECT_TRUE(Timeline::list_timelines(timeline.get_archive()).empty());
}

}  // namespace
}  // namespace holdfast::archive

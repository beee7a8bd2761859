#include "replication/cache_warmer.h"

#include "common/overloaded.h"
#include "replication/residency_records.h"
#include "storage/disk_space.h"
#include "storage/hot_set_file.h"

namespace holdfast {
namespace {

constexpr Duration kMinSaveInterval = std::chrono::seconds(2);
// A save reads each resident page, so it is paced and takes at most this fraction of the time.
constexpr int kSaveIntervalFactor = 50;
constexpr std::size_t kLeafCountPerPause = 256;
constexpr Duration kPauseTime = std::chrono::milliseconds(1);
constexpr Duration kMaxSaveInterval = std::chrono::minutes(5);
// A save is due when the pages read and written since the last are this fraction of the resident.
constexpr std::uint64_t kTurnoverDivisor = 16;

}  // namespace

CacheWarmer::CacheWarmer(NodeContext& context, PageStore& store)
    : context_(context),
      store_(store),
      save_task_(context.scheduler.start_task([this] { save_periodically(); })) {}

void CacheWarmer::apply_records(std::string_view records) {
  const Overloaded apply_record{
      [this](const ResidencyHint& hint) {
        // A full pool gains nothing from another report.
        if (!store_.apply_residency_hint(hint) && !store_.get_statistics().is_pool_full()) {
          is_report_intact_ = false;
        }
      },
      [this](ResidencyReportStart) { is_report_intact_ = true; },
      [this](ResidencyReportEnd) {
        if (is_report_intact_) start_warming([this] { store_.wait_for_hinted_leaves(); });
      }};
  for (Decoder decoder(records); !decoder.is_at_end();) {
    const auto record = decoder.read_value<Record>();
    if (record.record_class == RecordClass::kResidency) {
      std::visit(apply_record, decode_value<ResidencyRecord>(record.body));
    }
  }
}

void CacheWarmer::handle_stream_gap() {
  is_report_intact_ = is_warm_ = false;
  load_task_ = {};
}

void CacheWarmer::start_reload() {
  start_warming(
      [this] { access_file([this] { load_hot_set(context_.scheduler, context_.disk, store_); }); });
}

void CacheWarmer::start_warming(std::function<void()> load_leaves) {
  if (!needs_report()) return;
  load_task_ = context_.scheduler.start_task([this, load_leaves = std::move(load_leaves)] {
    load_leaves();
    is_warm_ = true;
    context_.logger.info("the cache is warm, with {} pages",
                         store_.get_statistics().resident_page_count);
  });
}

void CacheWarmer::save_periodically() {
  std::uint64_t saved_turnover = 0;
  std::size_t leaf_count = 0;
  const auto pause_task = [&] {
    if (++leaf_count % kLeafCountPerPause == 0) context_.scheduler.sleep_for(kPauseTime);
  };
  while (true) {
    context_.scheduler.sleep_for(kMinSaveInterval);
    const PageStoreStatistics statistics = store_.get_statistics();
    const std::uint64_t turnover = statistics.transferred_page_count + statistics.dirty_page_count;
    if (!is_warm_ ||
        turnover <= saved_turnover + statistics.resident_page_count / kTurnoverDivisor ||
        store_.get_disk_space().get_level() == SpaceLevel::kExhausted) {
      continue;
    }
    saved_turnover = turnover;
    const TimePoint start_time = context_.loop.get_time();
    access_file([&] { save_hot_set(context_.disk, store_, pause_task); });
    context_.scheduler.sleep_for(
        std::min(kSaveIntervalFactor * (context_.loop.get_time() - start_time), kMaxSaveInterval));
  }
}

void CacheWarmer::access_file(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const DiskError& error) {
    context_.logger.warn("continuing without the file \"{}\": {}", kHotSetFileName, error.what());
  }
}

}  // namespace holdfast

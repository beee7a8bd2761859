#include "replication/data_verifier.h"

#include <algorithm>
#include <optional>

#include "storage/storage_error.h"

namespace holdfast {
namespace {

std::optional<storage::PageLocation> find_damaged_page(const std::exception_ptr& failure) try {
  std::rethrow_exception(failure);
} catch (const PageCorruptionError& error) {
  return error.get_location();
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

DataVerifier::DataVerifier(NodeContext& context, PageStore& store)
    : context_(context),
      store_(store),
      task_(context.scheduler.start_task([this] { run_passes(); })) {}

void DataVerifier::run_passes() try {
  while (true) {
    store_.verify_data_file();
    ++completed_pass_count_;
    has_repaired_page_ = false;
    context_.scheduler.sleep_for(context_.options.verification_interval);
  }
} catch (const std::runtime_error& error) {
  context_.logger.error("the verification of the data file failed: {}", error.what());
  failure_ = std::current_exception();
}

void DataVerifier::record_failure(const std::exception_ptr& failure) {
  const std::optional<storage::PageLocation> location = find_damaged_page(failure);
  if (!location || std::ranges::count(repaired_locations_, *location) == 0) {
    failure_ = failure;
  } else if (!failure_) {
    task_ = context_.scheduler.start_task([this] { run_passes(); });
  }
}

void DataVerifier::start_repair() {
  if (repair_task_.is_active() || failure_ == attempted_failure_) return;
  attempted_failure_ = failure_;
  repair_task_ = context_.scheduler.start_task([this] { repair_page(); });
}

bool DataVerifier::repair_all_pages() try {
  const std::vector<storage::PageLocation> locations = store_.list_damaged_pages();
  if (!store_.repair_pages(locations)) return false;
  repaired_locations_.insert(repaired_locations_.end(), locations.begin(), locations.end());
  context_.logger.warn("replaced {} more damaged pages from memory", locations.size());
  return true;
} catch (const DiskError& error) {
  context_.logger.error("the search for damaged pages failed: {}", error.what());
  return false;
}

void DataVerifier::repair_page() {
  const std::optional<storage::PageLocation> location = find_damaged_page(attempted_failure_);
  if (!location || !store_.repair_pages({&*location, 1})) return;
  repaired_locations_.push_back(*location);
  context_.logger.warn("replaced the damaged page at offset {} from memory",
                       location->block * storage::kPageSize);
  // Each further page would cost another start of the data copy, and another checkpoint.
  if (std::exchange(has_repaired_page_, true) && !repair_all_pages()) return;
  failure_ = nullptr;
  task_ = context_.scheduler.start_task([this] { run_passes(); });
}

}  // namespace holdfast

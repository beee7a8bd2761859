#include "replication/data_verifier.h"

#include "storage/storage_error.h"

namespace holdfast {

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

void DataVerifier::start_repair() {
  if (repair_task_.is_active() || failure_ == attempted_failure_) return;
  attempted_failure_ = failure_;
  repair_task_ = context_.scheduler.start_task([this] { repair_page(); });
}

bool DataVerifier::repair_all_pages() try {
  const std::vector<storage::PageLocation> locations = store_.list_damaged_pages();
  if (!store_.repair_pages(locations)) return false;
  context_.logger.warn("replaced {} more damaged pages from memory", locations.size());
  return true;
} catch (const DiskError& error) {
  context_.logger.error("the search for damaged pages failed: {}", error.what());
  return false;
}

void DataVerifier::repair_page() {
  storage::PageLocation location;
  try {
    std::rethrow_exception(attempted_failure_);
  } catch (const PageCorruptionError& error) {
    location = error.get_location();
  } catch (const std::runtime_error&) {
    return;
  }
  if (!store_.repair_pages({&location, 1})) return;
  context_.logger.warn("replaced the damaged page at offset {} from memory",
                       location.block * storage::kPageSize);
  // Each further page would cost another start of the data copy, and another checkpoint.
  if (std::exchange(has_repaired_page_, true) && !repair_all_pages()) return;
  failure_ = nullptr;
  task_ = context_.scheduler.start_task([this] { run_passes(); });
}

}  // namespace holdfast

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

void DataVerifier::repair_page() {
  storage::PageLocation location;
  try {
    std::rethrow_exception(attempted_failure_);
  } catch (const PageCorruptionError& error) {
    location = error.get_location();
  } catch (const std::runtime_error&) {
    return;
  }
  if (!store_.repair_page(location)) return;
  context_.logger.warn("replaced the damaged page at offset {} from memory",
                       location.block * storage::kPageSize);
  failure_ = nullptr;
  task_ = context_.scheduler.start_task([this] { run_passes(); });
}

}  // namespace holdfast

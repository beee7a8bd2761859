#include "replication/data_verifier.h"

namespace holdfast {

DataVerifier::DataVerifier(NodeContext& context, PageStore& store)
    : task_(context.scheduler.start_task([this, &context, &store] {
        try {
          while (true) {
            store.verify_data_file();
            ++completed_pass_count_;
            context.scheduler.sleep_for(context.options.verification_interval);
          }
        } catch (const std::runtime_error& error) {
          context.logger.error("the verification of the data file failed: {}", error.what());
          failure_ = std::current_exception();
        }
      })) {}

}  // namespace holdfast

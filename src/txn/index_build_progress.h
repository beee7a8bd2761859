#pragma once

// A concurrent index build cannot end beside a session that commits large transactions faster than
// it indexes them, and a lock that stopped this session would stop all writers for as long. So the
// reply to a large commit waits until the build has done twice the work that the commit has added.
// The session holds no lock of the transaction meanwhile. For the write thread.

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "txn/data_access.h"

namespace holdfast {

struct IndexBuildProgress {
  std::uint64_t applied_step_count = 0;       // See ChangeFeed::StepCounter.
  std::optional<TimePoint> round_start_time;  // Absent while the build applies nothing.
  std::size_t delayed_session_count = 0;
  bool has_ended = false;
};

// Publishes the progress of the build on the table with `tree_id` during its own lifetime.
class IndexBuildRegistration {
 public:
  IndexBuildRegistration(DataAccess& access, TreeId tree_id);
  IndexBuildRegistration(const IndexBuildRegistration&) = delete;
  IndexBuildRegistration& operator=(const IndexBuildRegistration&) = delete;
  ~IndexBuildRegistration();

  [[nodiscard]] IndexBuildProgress& get_progress() { return *progress_; }

 private:
  TransactionManager& manager_;
  TreeId tree_id_;
  std::shared_ptr<IndexBuildProgress> progress_ = std::make_shared<IndexBuildProgress>();
};

// What a transaction adds to the backlog of one build.
struct IndexBuildWork {
  std::shared_ptr<IndexBuildProgress> progress;
  std::uint64_t step_count = 0;
};

// Returns false only if list_index_build_work() would return nothing. Never suspends.
[[nodiscard]] bool may_add_index_build_work(const TransactionManager& manager,
                                            SessionId session_id);
// Precedes the commit. Omits small amounts, and the builds that have no backlog. May suspend.
[[nodiscard]] std::vector<IndexBuildWork> list_index_build_work(DataAccess& access);
// Follows the commit, and so never throws. Returns early if the session is interrupted, or if the
// build waits for something else.
void wait_for_index_build(const IndexBuildWork& work, DataAccess& access);

}  // namespace holdfast

#include "sql/distribution/lock_polling.h"

#include <tuple>

#include "txn/data_access.h"

namespace holdfast::sql {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
// Later requests queue behind the wait. It must last for a few reports of each WaitReporter.
constexpr Duration kProbeTimeout = std::chrono::milliseconds(200);

}  // namespace

std::function<void()> make_deadlock_probe(std::string key, LockMode mode,
                                          ExecutionContext& context) {
  if (context.distribution == nullptr) return [] {};
  return [&context, key = std::move(key), mode,
          probe_time =
              context.access.get_scheduler().get_loop().get_time() + kProbeInterval]() mutable {
    EventLoop& loop = context.access.get_scheduler().get_loop();
    if (loop.get_time() < probe_time) return;
    LockBackoff backoff{.timeout = kProbeTimeout};
    std::ignore =
        context.access.get_locks().try_lock_key_with_backoff(kTableLockSpace, key, mode, backoff);
    probe_time = loop.get_time() + kProbeInterval;
  };
}

}  // namespace holdfast::sql

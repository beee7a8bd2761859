#include "gateway/cancel_registry.h"

namespace holdfast {

void CancelRegistry::add_connection(const postgres::BackendKeyData& key, SystemEventLoop& loop,
                                    CancellableConnection& connection) {
  const std::scoped_lock lock(mutex_);
  targets_[{key.process_id, key.secret_key}] = {&loop, &connection};
}

void CancelRegistry::remove_connection(const postgres::BackendKeyData& key) {
  const std::scoped_lock lock(mutex_);
  targets_.erase({key.process_id, key.secret_key});
}

CancelRegistry::Target CancelRegistry::find_target(const postgres::BackendKeyData& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = targets_.find({key.process_id, key.secret_key});
  return entry != targets_.end() ? entry->second : Target{};
}

std::optional<SequenceNumber> CancelRegistry::handle_notice(const CancelNotice& notice,
                                                            const SystemEventLoop& loop) {
  const Target target = find_target({notice.process_id, notice.secret_key});
  if (target.loop == nullptr) return SequenceNumber{};
  if (target.loop != &loop) return std::nullopt;
  if (!notice.target) return target.connection->look_up_cancel_target();
  target.connection->handle_relayed_cancel(*notice.target);
  return notice.target;
}

bool CancelRegistry::cancel_request(const postgres::BackendKeyData& key,
                                    std::function<void()> on_finished) {
  SystemEventLoop* loop = find_target(key).loop;
  if (loop == nullptr) return false;
  loop->post_callback([this, loop, key, on_finished = std::move(on_finished)] {
    const Target target = find_target(key);
    target.loop == loop ? target.connection->cancel_request(on_finished) : on_finished();
  });
  return true;
}

}  // namespace holdfast

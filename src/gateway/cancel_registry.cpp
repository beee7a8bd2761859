#include "gateway/cancel_registry.h"

namespace holdfast {

void CancelRegistry::add_session(const postgres::BackendKeyData& key, SystemEventLoop& loop,
                                 RoutedSession& session) {
  const std::scoped_lock lock(mutex_);
  targets_[{key.process_id, key.secret_key}] = {&loop, &session};
}

void CancelRegistry::remove_session(const postgres::BackendKeyData& key) {
  const std::scoped_lock lock(mutex_);
  targets_.erase({key.process_id, key.secret_key});
}

CancelRegistry::Target CancelRegistry::find_target(const postgres::BackendKeyData& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = targets_.find({key.process_id, key.secret_key});
  return entry != targets_.end() ? entry->second : Target{};
}

SequenceNumber CancelRegistry::handle_notice(const CancelNotice& notice,
                                             const SystemEventLoop& loop) {
  const Target target = find_target({notice.process_id, notice.secret_key});
  if (target.loop != &loop) return {};
  if (notice.target == target.session->get_request_number()) target.session->cancel_request();
  return target.session->get_request_number();
}

bool CancelRegistry::cancel_request(const postgres::BackendKeyData& key) {
  SystemEventLoop* loop = find_target(key).loop;
  if (loop == nullptr) return false;
  loop->post_callback([this, key] {
    if (RoutedSession* session = find_target(key).session) session->cancel_request();
  });
  return true;
}

}  // namespace holdfast

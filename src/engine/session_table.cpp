#include "engine/session_table.h"

#include <limits>

namespace holdfast {
namespace {

template <typename Map>
Session* find_or_null(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : entry->second;
}

}  // namespace

Session& SessionTable::insert_session(std::unique_ptr<Session> session) {
  Session& result = *session;
  last_id_ = result.id;
  sessions_by_id_[result.id] = &result;
  sessions_by_token_[result.identity->token] = &result;
  sessions_by_open_call_[result.identity->open_call] = &result;
  sessions_[result.id] = std::move(session);
  return result;
}

void SessionTable::erase_session(SessionId session_id) {
  const Session& session = *find_by_id(session_id);
  sessions_by_id_.erase(session_id);
  sessions_by_token_.erase(session.identity->token);
  sessions_by_open_call_.erase(session.identity->open_call);
  sessions_.erase(session_id);
}

void SessionTable::clear_sessions() {
  while (!sessions_.empty()) erase_session(sessions_.begin()->first);
}

Session* SessionTable::find_by_id(SessionId session_id) const {
  return find_or_null(sessions_by_id_, session_id);
}

Session* SessionTable::find_by_token(const SessionToken& token) const {
  return find_or_null(sessions_by_token_, token);
}

Session* SessionTable::find_by_open_call(std::pair<ClientId, CallId> open_call) const {
  return find_or_null(sessions_by_open_call_, open_call);
}

Session* SessionTable::find_next(SessionId session_id) const {
  const auto entry = sessions_.upper_bound(session_id);
  return entry == sessions_.end() ? nullptr : entry->second.get();
}

SessionId SessionTable::allocate_id() const {
  SessionId id = last_id_;
  do {
    id = SessionId{to_integer(id) % std::numeric_limits<std::int32_t>::max() + 1};
  } while (sessions_by_id_.contains(id));
  return id;
}

}  // namespace holdfast

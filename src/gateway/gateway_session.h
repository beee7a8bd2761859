#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "distributed/routed_session.h"

namespace holdfast {

// A session on one pair.
struct PairLogin {
  SessionHandle handle;
  postgres::BackendKeyData cancel_key;
};

// What a login to a distributed database has produced.
struct DatabaseLogin {
  DatabaseClient& database;
  FirstSession first_session;
  postgres::BackendKeyData cancel_key;  // The application's, which no session has.
};

// A session of a distributed database that the former serving process has left.
struct InheritedLogin {
  DatabaseClient& database;
  RoutedSessionImage image;
  postgres::BackendKeyData cancel_key;
};

// The session of an application's connection: on one pair, or in a distributed database. See
// ClientSession for the functions.
class GatewaySession {
 public:
  GatewaySession(PairClient& client, SessionObserver& observer, const PairLogin& login)
      : pair_session_(client, observer) {
    pair_session_.resume_session(login.handle);
    pair_session_.set_key(login.cancel_key);
  }
  GatewaySession(PairClient& client, SessionObserver& observer, const DatabaseLogin& login)
      : pair_session_(client, observer),
        routed_(std::make_unique<RoutedSession>(login.database, observer, login.first_session)) {
    pair_session_.set_key(login.cancel_key);
  }
  GatewaySession(PairClient& client, SessionObserver& observer, const InheritedLogin& login)
      : pair_session_(client, observer),
        routed_(std::make_unique<RoutedSession>(login.database, observer, login.image)) {
    pair_session_.set_key(login.cancel_key);
  }

  void send_request(std::string_view payload) {
    has_been_used_ = true;
    routed_ ? routed_->send_request(payload) : pair_session_.send_request(payload);
  }
  void send_large_request(std::string payload) {
    has_been_used_ = true;
    routed_ ? routed_->send_request(payload) : pair_session_.send_large_request(std::move(payload));
  }
  void fetch_partial_reply() {
    routed_ ? routed_->fetch_partial_reply() : pair_session_.fetch_partial_reply();
  }

  // In a distributed database, `on_finished` does not wait for the pairs.
  void cancel_request(const std::function<void()>& on_finished = {}) {
    if (!routed_) return pair_session_.cancel_request(on_finished);
    routed_->cancel_request();
    if (on_finished) on_finished();
  }
  void cancel_next_request() {
    routed_ ? routed_->cancel_next_request() : pair_session_.cancel_next_request();
  }

  void detach_session() {
    if (routed_) return routed_->detach_session();
    pair_session_.detach_session();
  }

  // Returns null in a distributed database.
  [[nodiscard]] ClientSession* find_pair_session() { return routed_ ? nullptr : &pair_session_; }
  [[nodiscard]] RoutedSession* find_routed_session() { return routed_.get(); }
  // In a distributed database, these three return its first pair, no handle, and the gateway's key.
  [[nodiscard]] PairId get_pair_id() const { return pair_session_.get_client().get_pair_id(); }
  [[nodiscard]] const SessionHandle& get_handle() const { return pair_session_.get_handle(); }
  [[nodiscard]] postgres::BackendKeyData get_cancel_key() const { return pair_session_.get_key(); }
  [[nodiscard]] SequenceNumber get_latest_number() const {
    return routed_ ? routed_->get_request_number() : pair_session_.get_latest_number();
  }
  [[nodiscard]] bool has_been_used() const { return has_been_used_; }
  [[nodiscard]] bool is_open() const {
    return routed_ ? routed_->is_open() : pair_session_.is_open();
  }
  [[nodiscard]] bool has_request() const {
    return routed_ ? routed_->has_request() : pair_session_.has_request();
  }
  [[nodiscard]] std::size_t get_request_size() const {
    return routed_ ? routed_->get_request_size() : pair_session_.get_request_size();
  }
  [[nodiscard]] std::size_t get_state_size() const {
    return routed_ ? routed_->get_state_size() : 0;
  }
  [[nodiscard]] bool uses_client(const PairClient& client) const {
    return routed_ ? routed_->uses_client(client) : &pair_session_.get_client() == &client;
  }

 private:
  ClientSession pair_session_;  // Only has the key if there is `routed_`.
  std::unique_ptr<RoutedSession> routed_;
  bool has_been_used_ = false;
};

}  // namespace holdfast

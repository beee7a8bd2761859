#include "subscriber/local_session.h"

#include "common/sql_error.h"

namespace holdfast::subscriber {

class LocalSession::Relay final : public SessionObserver {
 public:
  explicit Relay(PairClient& client) : session_(client, *this) {}

  void open_session(const LocalLogin& login, std::promise<std::string> reply) {
    reply_ = std::move(reply);
    session_.open_with_password(login.user, login.password.get_current(), login.parameters);
  }

  void send_request(std::string_view payload, std::promise<std::string> reply) try {
    if (!session_.is_open())
      throw_sql_error(sqlstate::kConnectionDoesNotExist, "the session of the worker has ended");
    session_.send_request(payload);
    reply_ = std::move(reply);
  } catch (const SqlException&) {
    reply.set_exception(std::current_exception());
  }

 private:
  void handle_open_reply(const OpenReply& reply) override {
    handle_reply(ReplyStatus::kComplete, reply.payload);
  }

  void handle_reply(ReplyStatus status, std::string_view payload) override {
    payload_ += payload;
    if (status == ReplyStatus::kPartial) return session_.fetch_partial_reply();
    if (reply_) std::exchange(reply_, std::nullopt)->set_value(std::exchange(payload_, {}));
  }

  ClientSession session_;
  std::optional<std::promise<std::string>> reply_;
  std::string payload_;
};

LocalSession::LocalSession(const LocalLogin& login, const std::atomic<bool>& is_cancelled)
    : loop_(login.loop),
      is_cancelled_(is_cancelled),
      relay_(new Relay(login.client), [&loop = login.loop](Relay* relay) {
        loop.post_callback([owner = std::unique_ptr<Relay>(relay)]() mutable { owner.reset(); });
      }) {
  std::promise<std::string> reply;
  reply_ = reply.get_future();
  loop_.post_callback([relay = relay_.get(), login, reply = std::move(reply)]() mutable {
    relay->open_session(login, std::move(reply));
  });
  wait_for_reply();
}

void LocalSession::send_request(std::string payload) {
  std::promise<std::string> reply;
  reply_ = reply.get_future();
  loop_.post_callback(
      [relay = relay_.get(), payload = std::move(payload), reply = std::move(reply)]() mutable {
        relay->send_request(payload, std::move(reply));
      });
}

TextRows LocalSession::wait_for_reply(absl::FunctionRef<void()> on_delay) {
  while (reply_.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    check_cancellation(is_cancelled_);
    on_delay();
  }
  const std::string reply = reply_.get();
  TextRows rows;
  std::vector<postgres::FieldValue> fields;
  for (std::string_view input = reply; !input.empty();) {
    const auto [type, body] = postgres::take_backend_message(input);
    if (type == postgres::BackendType::kErrorResponse) {
      const postgres::ErrorFields error = postgres::decode_error(body);
      throw SqlException(
          {intern_sqlstate(error.sqlstate), std::string(error.message), std::string(error.detail)});
    }
    if (type != postgres::BackendType::kDataRow) continue;
    postgres::decode_data_row(body, fields);
    TextRow& row = rows.emplace_back();
    for (const postgres::FieldValue& field : fields) row.emplace_back(field.value_or(""));
  }
  return rows;
}

TextRows LocalSession::run_query(std::string_view text) {
  std::string payload;
  postgres::append_query(payload, text);
  send_request(std::move(payload));
  return wait_for_reply();
}

}  // namespace holdfast::subscriber

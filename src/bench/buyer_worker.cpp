#include "bench/buyer_worker.h"

#include <absl/random/zipf_distribution.h>
#include <fmt/format.h>

#include <array>
#include <deque>
#include <map>
#include <random>
#include <stdexcept>

#include "bench/integer_query.h"
#include "bench/request_encoder.h"
#include "common/ids.h"
#include "io/precise_timer.h"

namespace holdfast::bench {
namespace {

using enum BuyerStep;
using postgres::BackendType;
using std::chrono::seconds;

constexpr Duration kArrivalPeriod = seconds(2);
constexpr Duration kMeanHoldTime = seconds(3);
constexpr Duration kMeanSearchInterval = seconds(4);
constexpr int kSearchesPerCheckout = 25;
constexpr double kAbandonedFraction = 0.4;
constexpr double kTrainZipfExponent = 1.5;  // The first train gets 52% of the buyers.

enum class CheckoutEnd { kCommit, kRollback, kDisconnect, kIdleTimeout };

struct Buyer {
  Purchase purchase;  // Of the current search or checkout.
  bool has_arrived = false;
  BuyerStep step = kLogIn;  // The one in progress, or the last.
  bool is_awaiting_answer = false;
  TimePoint due_time;
  bool has_step_failed = false;
  std::optional<std::int64_t> returned_value;
  std::int64_t max_free_seat_count = 0;     // By the commits acknowledged before the step.
  std::optional<CheckoutEnd> checkout_end;  // Present while the buyer holds a seat.
  bool is_logged_in = false;
  std::optional<ServerConnection> connection;
};

class BuyerDriver {
 public:
  BuyerDriver(const BenchmarkOptions& options, const SessionGroup& group, Target& target,
              WorkerProgress& progress)
      : options_(options),
        target_(target),
        progress_(progress),
        random_(derive_seed(~options.seed, group.group_index)),
        buyers_(group.session_count),
        active_count_(group.session_count) {
    auto buyer_id = static_cast<std::int64_t>(group.first_session_index);
    for (Buyer& buyer : buyers_) buyer.purchase.buyer_id = buyer_id++;
  }

  Statistics run_buyers() {
    progress_.ready_session_count += std::ssize(buyers_) - std::ssize(buyers_) / 2;
    for (std::size_t count = 0; count < kMaxConcurrentLogins; ++count) start_early_login();
    wait_for_start();
    loop_.run_until_stopped();
    return std::move(statistics_);
  }

 private:
  void start_early_login() {
    if (early_login_count_ < buyers_.size() / 2) start_step(buyers_[early_login_count_++], kLogIn);
  }

  [[nodiscard]] bool has_started() const { return end_time_ != TimePoint{}; }

  void wait_for_start() {
    const TimePoint start_time = progress_.start_time;
    if (start_time == TimePoint{}) return start_poll_timer_.start_after(kStartPollInterval);
    const TimePoint opening_time = start_time + options_.warmup;
    end_time_ = opening_time + options_.duration;
    timeout_timer_.start_at(end_time_ + kArrivalPeriod + 2 * kMeanHoldTime + options_.timeout);
    for (Buyer& buyer : buyers_)
      schedule_buyer(buyer, opening_time + Duration(generate_integer(0, kArrivalPeriod.count())));
  }

  void schedule_buyer(Buyer& buyer, TimePoint due_time) {
    scheduled_buyers_.emplace(due_time, &buyer);
    schedule_timer_.start_by(due_time);
  }

  void resume_due_buyers() {
    while (!scheduled_buyers_.empty()) {
      const auto [due_time, buyer] = *scheduled_buyers_.begin();
      if (due_time > loop_.get_time()) return schedule_timer_.start_by(due_time);
      scheduled_buyers_.erase(scheduled_buyers_.begin());
      buyer->due_time = due_time;
      buyer->checkout_end ? end_checkout(*buyer) : start_transaction(*buyer);
    }
  }

  void start_transaction(Buyer& buyer) {
    if (!buyer.is_logged_in) return start_step(buyer, kLogIn);
    buyer.purchase.train = 1 + train_ranks_(random_);
    buyer.purchase.seat = generate_integer(1, kSaleSeatCount);
    const bool is_checkout =
        !std::exchange(buyer.has_arrived, true) || generate_integer(0, kSearchesPerCheckout) == 0;
    start_step(buyer, is_checkout ? kBegin : kSearch);
  }

  void schedule_next_transaction(Buyer& buyer) {
    const TimePoint due_time = loop_.get_time() + generate_duration(kMeanSearchInterval);
    due_time < end_time_ ? schedule_buyer(buyer, due_time) : remove_active_buyer();
  }

  void remove_active_buyer() {
    if (--active_count_ == 0) loop_.request_stop();
  }

  void hold_seat(Buyer& buyer) {
    const bool is_abandoned = std::bernoulli_distribution(kAbandonedFraction)(random_);
    statistics_.sale.abandoned_checkout_count += is_abandoned ? 1 : 0;
    buyer.checkout_end = static_cast<CheckoutEnd>(
        is_abandoned ? generate_integer(1, to_integer(CheckoutEnd::kIdleTimeout)) : 0);
    if (buyer.checkout_end == CheckoutEnd::kIdleTimeout) return start_step(buyer, kSetIdleTimeout);
    schedule_buyer(buyer, loop_.get_time() + generate_duration(kMeanHoldTime));
  }

  void end_checkout(Buyer& buyer) {
    const CheckoutEnd end = *std::exchange(buyer.checkout_end, std::nullopt);
    if (end != CheckoutEnd::kDisconnect)
      return start_step(buyer, end == CheckoutEnd::kCommit ? kCommit : kRollback);
    buyer.connection.reset();
    buyer.is_logged_in = false;
    schedule_next_transaction(buyer);
  }

  void start_step(Buyer& buyer, BuyerStep step) {
    buyer.step = step;
    buyer.is_awaiting_answer = true;
    buyer.has_step_failed = false;
    buyer.returned_value.reset();
    buyer.max_free_seat_count = kSaleSeatCount - sold_counts_by_train_[buyer.purchase.train];
    if (has_started()) statistics_.sale.send_delays.add_sample(loop_.get_time() - buyer.due_time);
    if (step == kLogIn) return open_connection(buyer);
    output_.clear();
    step == kPrepare ? encode_preparation() : encode_statement(step, buyer.purchase);
    buyer.connection->send_messages(output_);
  }

  void open_connection(Buyer& buyer) {
    buyer.connection.emplace(
        loop_, target_,
        choose_source_host(options_, options_.session_count + buyer.purchase.buyer_id),
        ServerConnection::Handlers{
            .on_message = [this, &buyer](const auto& message) { handle_message(buyer, message); },
            .on_failure = [this, &buyer](const std::string& cause) { handle_loss(buyer, cause); }});
  }

  void encode_preparation() {
    for (std::size_t index = to_integer(kSearch); index < kBuyerSteps.size(); ++index) {
      const std::string_view text = index == to_integer(kBegin)
                                        ? get_begin_statement(options_.isolation)
                                        : kBuyerSteps[index].text;
      postgres::append_parse(output_, {.statement_name = kBuyerSteps[index].name, .text = text});
    }
    postgres::append_message(output_, postgres::FrontendType::kSync);
  }

  void encode_statement(BuyerStep step, const Purchase& purchase) {
    const BuyerStepDefinition& definition = kBuyerSteps[to_integer(step)];
    const std::array values{std::to_string(purchase.train), std::to_string(purchase.seat),
                            std::to_string(purchase.buyer_id)};
    postgres::Bind bind{.statement_name = definition.name};
    bind.parameters.assign(values.begin(), values.begin() + definition.parameter_count);
    append_prepared_execution(output_, bind);
  }

  void handle_message(Buyer& buyer, const postgres::BackendMessage& message) {
    if (message.type == BackendType::kDataRow) {
      const std::vector<std::int64_t> values = decode_integer_row(message.body);
      if (values.size() != 1 || std::exchange(buyer.returned_value, values.front()))
        record_failure(buyer, FailureKind::kWrongAnswer, "more than one value");
    } else if (message.type == BackendType::kCommandComplete) {
      const std::string_view tag = message.body.substr(0, message.body.find('\0'));
      const std::string_view expected_tag = kBuyerSteps[to_integer(buyer.step)].tag;
      if (!expected_tag.empty() && tag != expected_tag)
        record_failure(buyer, FailureKind::kWrongAnswer, fmt::format("command tag {}", tag));
    } else if (message.type == BackendType::kErrorResponse) {
      const postgres::ErrorFields error = postgres::decode_error(message.body);
      buyer.has_step_failed = true;
      if (buyer.step != kLockChosenSeat || error.sqlstate != "55P03")
        record_failure(buyer, classify_error(error.sqlstate), describe_error(error));
    } else if (message.type == BackendType::kReadyForQuery && buyer.is_awaiting_answer) {
      finish_step(buyer);
    }
  }

  void finish_step(Buyer& buyer) {
    record_latency(buyer);
    if (buyer.step == kSearch && buyer.returned_value > buyer.max_free_seat_count) {
      record_failure(buyer, FailureKind::kWrongAnswer,
                     fmt::format("{} free seats, expected at most {}", *buyer.returned_value,
                                 buyer.max_free_seat_count));
    }
    const bool is_in_transaction = buyer.step >= kBegin && buyer.step < kCommit;
    if (is_in_transaction && buyer.has_step_failed) {
      buyer.checkout_end.reset();
      return start_step(buyer, kRollback);
    }
    switch (buyer.step) {
      case kLogIn:
        return start_step(buyer, kPrepare);
      case kPrepare:
        buyer.is_logged_in = true;
        if (has_started()) return start_transaction(buyer);
        ++progress_.ready_session_count;
        return start_early_login();
      case kBegin:
        ++statistics_.sale.checkout_count;
        return start_step(buyer, generate_integer(0, 1) == 0 ? kLockChosenSeat : kLockAnySeat);
      case kLockChosenSeat:
      case kLockAnySeat:
        buyer.purchase.seat = buyer.returned_value.value_or(0);
        return start_step(buyer, buyer.returned_value ? kUpdateSeat : kRollback);
      case kUpdateSeat:
        return start_step(buyer, kInsertTicket);
      case kInsertTicket:
        return hold_seat(buyer);
      case kSetIdleTimeout:
        return;  // The server ends the session.
      case kCommit:
        if (!buyer.has_step_failed) record_purchase(buyer.purchase);
        return schedule_next_transaction(buyer);
      case kSearch:
      case kRollback:
        return schedule_next_transaction(buyer);
    }
  }

  void handle_loss(Buyer& buyer, const std::string& cause) {
    const bool expects_timeout =
        std::exchange(buyer.checkout_end, std::nullopt) == CheckoutEnd::kIdleTimeout;
    if (!expects_timeout || !cause.starts_with("25P03"))
      record_failure(buyer, FailureKind::kError, "lost a session: " + cause);
    buyer.is_logged_in = false;
    // Any other buyer is scheduled already.
    if (expects_timeout || buyer.is_awaiting_answer) schedule_next_transaction(buyer);
    record_latency(buyer);
  }

  // The next step is due at once.
  void record_latency(Buyer& buyer) {
    if (!std::exchange(buyer.is_awaiting_answer, false) || !has_started()) return;
    const TimePoint now = loop_.get_time();
    statistics_.sale.latencies[to_integer(buyer.step)].add_sample(now - buyer.due_time);
    buyer.due_time = now;
  }

  void record_purchase(const Purchase& purchase) {
    statistics_.sale.purchases.push_back(purchase);
    ++sold_counts_by_train_[purchase.train];
  }

  void record_failure(Buyer& buyer, FailureKind kind, std::string_view cause) {
    const std::string description =
        fmt::format("{} of buyer {}: {}", kBuyerSteps[to_integer(buyer.step)].name,
                    buyer.purchase.buyer_id, cause);
    if (!has_started()) throw std::runtime_error(description);
    buyer.has_step_failed = true;
    statistics_.add_failures(kind, {1, description});
    ++progress_.failure_count;
  }

  void abandon_buyers() {
    for (Buyer& buyer : buyers_) record_latency(buyer);
    statistics_.add_failures(FailureKind::kError,
                             {active_count_, "a buyer was unfinished when --timeout expired"});
    loop_.request_stop();
  }

  std::int64_t generate_integer(std::int64_t minimum, std::int64_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random_);
  }

  Duration generate_duration(Duration mean) {
    return mean / 2 + Duration(generate_integer(0, mean.count()));
  }

  const BenchmarkOptions& options_;
  Target& target_;
  WorkerProgress& progress_;
  SystemEventLoop loop_{options_.polling_mode};
  std::mt19937_64 random_;
  absl::zipf_distribution<std::int64_t> train_ranks_{kSaleTrainCount - 1, kTrainZipfExponent};
  Statistics statistics_;
  std::array<std::int64_t, kSaleTrainCount + 1> sold_counts_by_train_{};
  std::string output_;
  TimePoint end_time_;  // Zero until the parent has set the start time.

  Timer start_poll_timer_{loop_, [this] { wait_for_start(); }};
  Timer timeout_timer_{loop_, [this] { abandon_buyers(); }};
  PreciseTimer schedule_timer_{loop_, [this] { resume_due_buyers(); }};

  std::deque<Buyer> buyers_;
  std::multimap<TimePoint, Buyer*> scheduled_buyers_;
  std::size_t early_login_count_ = 0;
  std::uint64_t active_count_;
};

}  // namespace

Statistics run_buyer_worker(const BenchmarkOptions& options, const SessionGroup& group,
                            Target& target, WorkerProgress& progress) {
  return BuyerDriver(options, group, target, progress).run_buyers();
}

}  // namespace holdfast::bench

// Runs SQL on many sessions of the client library, for bench/mass-takeover.
//
// Each input line is "SESSION_INDEX SQL", and an empty line sends the lines before it at once. Each
// login and each reply is an output line "SESSION_INDEX MONOTONIC_TIME_US RESULT". The result is
// the first error, or else the first field of the last row, or else the last command tag.

#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <deque>
#include <fstream>
#include <iostream>
#include <thread>

#include "client/pair_client.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_network.h"

namespace holdfast {
namespace {

using postgres::BackendType;

// Limits the handshakes and logins that a node has to answer within their timeouts.
constexpr std::size_t kConcurrentLoginCount = 16;

struct DriverOptions {
  std::size_t session_count = 0;
  bool has_separate_clients = false;
  std::string password;
  ClientOptions client;
};

std::string describe_reply(std::string_view payload) {
  std::optional<std::string> value;
  std::string command_tag = "OK";
  std::vector<postgres::FieldValue> fields;
  while (!payload.empty()) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    if (message.type == BackendType::kErrorResponse) {
      const postgres::ErrorFields error = postgres::decode_error(message.body);
      return fmt::format("ERROR {} {}", error.sqlstate, error.message);
    }
    if (message.type == BackendType::kDataRow) {
      postgres::decode_data_row(message.body, fields);
      value = fields.at(0).value_or("NULL");
    } else if (message.type == BackendType::kCommandComplete) {
      command_tag = postgres::decode_command_complete(message.body);
    }
  }
  return value.value_or(command_tag);
}

class Driver {
 public:
  explicit Driver(DriverOptions options) : options_(std::move(options)) {}

  [[noreturn]] void run_until_end_of_input() {
    // The first login derives the keys for the others.
    open_next_session();
    const std::jthread loop_thread([this] { loop_.run_until_stopped(); });
    std::vector<std::string> lines;
    for (std::string line; std::getline(std::cin, line);) {
      if (line.empty()) {
        loop_.post_callback([this, batch = std::exchange(lines, {})] { send_batch(batch); });
      } else {
        lines.push_back(std::move(line));
      }
    }
    std::_Exit(EXIT_SUCCESS);
  }

 private:
  struct Session final : SessionObserver {
    Session(Driver& owner, PairClient& client)
        : driver(owner), index(owner.sessions_.size()), session(client, *this) {}

    void handle_open_reply(const OpenReply& reply) override {
      driver.print_result(index, reply.payload);
      for (std::size_t count = index == 0 ? kConcurrentLoginCount : 1; count > 0; --count) {
        driver.open_next_session();
      }
    }
    void handle_reply(ReplyStatus /*status*/, std::string_view payload) override {
      driver.print_result(index, payload);
    }

    Driver& driver;
    std::size_t index;
    ClientSession session;
  };

  void open_next_session() {
    if (sessions_.size() == options_.session_count) return;
    if (clients_.empty() || options_.has_separate_clients) {
      clients_.emplace_back(loop_, network_, random_, options_.client);
    }
    sessions_.push_back(std::make_unique<Session>(*this, clients_.back()));
    sessions_.back()->session.open_with_password("holdfast", options_.password);
  }

  void send_batch(const std::vector<std::string>& lines) {
    for (const std::string& line : lines) {
      std::string payload;
      postgres::append_query(payload, std::string_view(line).substr(line.find(' ') + 1));
      sessions_.at(std::stoul(line))->session.send_request(payload);
    }
  }

  void print_result(std::size_t index, std::string_view payload) {
    fmt::print("{} {} {}\n", index, loop_.get_time().time_since_epoch().count(),
               describe_reply(payload));
    if (!flush_timer_.is_pending()) flush_timer_.start_after(std::chrono::milliseconds(5));
  }

  DriverOptions options_;
  SystemEventLoop loop_{PollingMode::kOff};
  TcpNetwork network_{loop_};
  SystemRandom random_;
  std::deque<PairClient> clients_;
  std::vector<std::unique_ptr<Session>> sessions_;
  Timer flush_timer_{loop_, [] { std::fflush(stdout); }};
};

std::string read_first_line(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  if (!std::getline(file, line)) throw std::runtime_error("cannot read " + path);
  return line;
}

}  // namespace
}  // namespace holdfast

int main(int argument_count, char** argument_values) try {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("driver"));  // The results go to stdout.
  using namespace holdfast;
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  if (arguments.size() < 5) {
    throw std::invalid_argument(
        "usage: session_driver SESSION_COUNT shared|separate SECRETS_DIRECTORY PAIR ADDRESS...");
  }
  Driver({.session_count = std::stoul(arguments[0]),
          .has_separate_clients = arguments[1] == "separate",
          .password = read_first_line(arguments[2] + "/password"),
          .client = {.pair_name = arguments[3],
                     .cluster_secret = read_first_line(arguments[2] + "/cluster_secret"),
                     .node_addresses = {arguments.begin() + 4, arguments.end()}}})
      .run_until_end_of_input();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return EXIT_FAILURE;
}

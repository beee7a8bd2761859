#include "simulation/simulated_world.h"

#include <fmt/core.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace holdfast::testing {
namespace {

constexpr int kMaxDriftPermille = 20;

class WorldSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  WorldSink(SimulatedWorld& world, std::string host) : world_(world), host_(std::move(host)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    world_.write_log(host_, {message.payload.data(), message.payload.size()});
  }
  void flush_() override {}

  SimulatedWorld& world_;
  std::string host_;
};

}  // namespace

SimulatedWorld::SimulatedWorld(std::uint64_t seed, bool should_print_log)
    : random(seed),
      clock(seed),
      scheduler(clock, std::rethrow_exception),
      network(clock, generate_seed()),
      is_printing_log(should_print_log),
      previous_default_logger_(spdlog::default_logger()) {
  spdlog::set_default_logger(make_logger("library"));
}

SimulatedWorld::~SimulatedWorld() { spdlog::set_default_logger(previous_default_logger_); }

std::shared_ptr<spdlog::logger> SimulatedWorld::make_logger(const std::string& host) {
  auto logger = std::make_shared<spdlog::logger>(host, std::make_shared<WorldSink>(*this, host));
  logger->set_level(spdlog::level::debug);
  return logger;
}

void SimulatedWorld::write_log(const std::string& host, std::string_view line) {
  if (is_printing_log) {
    const std::chrono::duration<double> time = clock.get_time().time_since_epoch();
    fmt::print(stderr, "{:10.6f} {:8} {:.300}\n", time.count(), host, line);
  }
  if (on_log_line) on_log_line(host, line);
}

void SimulatedWorld::report_violation(const std::string& description) {
  write_log("checker", "VIOLATION: " + description);
  violations.push_back(description);
}

std::uint64_t SimulatedWorld::generate_magnitude(std::uint64_t minimum, std::uint64_t maximum) {
  const std::uint64_t low = minimum << random.generate_below(std::bit_width(maximum / minimum));
  return low + random.generate_below(std::min(2 * low, maximum) - low + 1);
}

SimulatedProcess::SimulatedProcess(SimulatedWorld& world, const std::string& host,
                                   std::function<void(std::exception_ptr)> on_failure)
    : loop(world.clock, world.generate_seed(),
           static_cast<double>(world.random.generate_below(2 * kMaxDriftPermille + 1)) / 1000 -
               kMaxDriftPermille / 1000.0),
      scheduler(loop, std::move(on_failure)),
      random(world.generate_seed()),
      network(world.network.attach_process(host, loop)) {
  loop.set_wall_clock_offset((std::accumulate(host.begin(), host.end(), 0) % 3 - 1) *
                             world.clock_offset);
}

}  // namespace holdfast::testing

#include "cli/reloader.h"

#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <string_view>

#include "cli/progress_printer.h"
#include "io/tls_context.h"

namespace holdfast::cli {
namespace {

constexpr std::chrono::days kExpiryWarningPeriod{30};
constexpr auto kReloadedKeys =
    std::to_array<std::string_view>({"cluster_secret_file", "password_file", "log_level"});

sigset_t get_reload_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  return signals;
}

void warn_of_expiry() {
  const auto time = TlsContext::find_earliest_expiry();
  if (time && *time - std::chrono::system_clock::now() < kExpiryWarningPeriod) {
    spdlog::warn("a certificate of this process expires at {}; replace it, and send SIGHUP",
                 format_wall_time(*time));
  }
}

}  // namespace

FlagValues apply_reload(const std::function<ReloadedOptions()>& read_options) {
  ReloadedOptions options = read_options();
  TlsContext::reload_all();
  options.apply_changes();
  return std::move(options.values);
}

void block_reload_signal() {
  const sigset_t signals = get_reload_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void Reloader::wait_for_signals(const std::stop_token& stop_token) const {
  pthread_setname_np(pthread_self(), "reloader");
  const std::stop_callback end_wait(stop_token,
                                    [thread = pthread_self()] { pthread_kill(thread, SIGHUP); });
  const sigset_t signals = get_reload_signals();
  // The server loads its certificates during the first wait.
  for (timespec timeout{.tv_sec = 1};; timeout.tv_sec = std::chrono::days::period::num) {
    const bool has_signal = sigtimedwait(&signals, nullptr, &timeout) == SIGHUP;
    if (stop_token.stop_requested()) return;
    if (has_signal) reload_options();
    warn_of_expiry();
  }
}

void Reloader::reload_options() const try {
  std::vector<std::string> ignored_keys;
  for (const auto& [key, values] : apply_reload(read_options_)) {
    if (values != initial_values_.at(key) && std::ranges::count(kReloadedKeys, key) == 0)
      ignored_keys.push_back(key);
  }
  if (!ignored_keys.empty())
    spdlog::warn("these changed options need a restart: {}", fmt::join(ignored_keys, ", "));
  spdlog::info("reloaded the secrets, the certificates and log_level");
} catch (const std::exception& error) {
  spdlog::error("the reload failed, and changed nothing: {}", error.what());
}

}  // namespace holdfast::cli

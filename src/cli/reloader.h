#pragma once

#include <functional>
#include <stop_token>
#include <thread>

#include "cli/option_set.h"

namespace holdfast::cli {

// A valid set of a server's options that is not in effect yet.
struct ReloadedOptions {
  FlagValues values;                    // The result of apply_options().
  std::function<void()> apply_changes;  // Puts the secrets and the log level into effect.
};

// Puts the result of `read_options` into effect, and reads the TLS directories again. If either
// throws, nothing changes. Returns the options' values.
FlagValues apply_reload(const std::function<ReloadedOptions()>& read_options);

// Blocks SIGHUP in the calling thread, and so in the threads that it starts later.
void block_reload_signal();

// Calls apply_reload() for each SIGHUP, on a thread of its own. It also warns daily before a
// certificate expires.
class Reloader {
 public:
  // Precondition: block_reload_signal() was called before any thread started.
  Reloader(FlagValues initial_values, std::function<ReloadedOptions()> read_options)
      : initial_values_(std::move(initial_values)), read_options_(std::move(read_options)) {}

 private:
  void wait_for_signals(const std::stop_token& stop_token) const;
  void reload_options() const;

  FlagValues initial_values_;
  std::function<ReloadedOptions()> read_options_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { wait_for_signals(stop_token); }};
};

}  // namespace holdfast::cli

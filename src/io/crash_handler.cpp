#include "io/crash_handler.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <string>
#include <vector>

#include "common/scheduler.h"
#include "io/notice_thread.h"
#include "io/tcp_network.h"

namespace holdfast {
namespace {

constexpr std::array kFatalSignals = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT};
// The notice thread may need a lock of the allocator or of OpenSSL that the crashed code holds.
constexpr std::chrono::seconds kNoticeTimeout{1};

// Set before the handlers are installed. The label is the end of the notice.
std::array<char, 64> notice_template;
std::size_t notice_size = 0;
std::array<struct sigaction, NSIG> previous_actions;

void write_to_log(std::string_view line) {
  [[maybe_unused]] const ssize_t size = write(STDERR_FILENO, line.data(), line.size());
}

void handle_fatal_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  if (const TaskLabel* label = get_running_task_label()) {
    auto notice = notice_template;
    std::ranges::copy(*label, notice.begin() + notice_size - label->size());
    broadcast_final_notice({notice.data(), notice_size}, kNoticeTimeout);
    write_to_log("fatal signal while running a request; the next primary will fail that request\n");
  }
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A faulting instruction raises its signal again, with the original address.
  if (information->si_code <= 0 || signal_number == SIGTRAP) raise(signal_number);
}

void handle_stuck_task(int /*signal_number*/) {
  if (get_running_task_label() == nullptr) return;
  write_to_log("a request has blocked the event loop for too long\n");
  std::abort();
}

class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = memory_.data(), .ss_size = memory_.size()};
    sigaltstack(&stack, &previous_stack_);
  }
  ~SignalStack() { sigaltstack(&previous_stack_, nullptr); }

 private:
  std::vector<char> memory_ = std::vector<char>(std::size_t{128} << 10);
  stack_t previous_stack_{};
};

}  // namespace

void install_crash_handler() {
  notice_size = encode_notice(CrashNotice{}).copy(notice_template.data(), notice_template.size());
  install_signal_stack();
  struct sigaction action{};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : kFatalSignals) {
    sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
  action.sa_handler = handle_stuck_task;
  action.sa_flags = SA_RESTART | SA_ONSTACK;
  sigaction(kStuckTaskSignal, &action, nullptr);
}

void abort_with_exception(const std::exception_ptr& failure) try {
  std::rethrow_exception(failure);
} catch (...) {
  std::terminate();
}

void install_signal_stack() { thread_local const SignalStack kStack; }

}  // namespace holdfast

#include "io/cpu_time_ticker.h"

#include <unistd.h>

#include <csignal>

#include "common/scheduler.h"
#include "io/file_descriptor.h"

namespace holdfast {
namespace {

// Debuggers pass this signal on silently, and its default action is to ignore it.
constexpr int kTickSignal = SIGURG;
constexpr timespec kTickInterval{.tv_nsec = 1'000'000};

}  // namespace

CpuTimeTicker::CpuTimeTicker() {
  struct sigaction action{};
  action.sa_handler = [](int) { request_clock_check(); };
  action.sa_flags = SA_RESTART | SA_ONSTACK;
  sigaction(kTickSignal, &action, nullptr);

  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kTickSignal;
  event._sigev_un._tid = gettid();  // glibc 2.36 lacks the macro sigev_notify_thread_id.
  if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) != 0) {
    throw_system_error("cannot create a CPU-time timer");
  }
  const itimerspec setting{.it_interval = kTickInterval, .it_value = kTickInterval};
  timer_settime(timer_, 0, &setting, nullptr);
}

CpuTimeTicker::~CpuTimeTicker() { timer_delete(timer_); }

}  // namespace holdfast

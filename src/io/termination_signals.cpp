#include "io/termination_signals.h"

#include <sys/signalfd.h>

#include <csignal>
#include <utility>

namespace holdfast {
namespace {

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

}  // namespace

void block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

TerminationSignals::TerminationSignals(SystemEventLoop& loop,
                                       std::function<void(StopMode)> on_signal)
    : PolledDescriptor(loop), on_signal_(std::move(on_signal)) {
  block_termination_signals();
  const sigset_t signals = get_termination_signals();
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.is_valid()) throw_system_error("cannot create a signalfd");
  start_polling(std::move(descriptor), EPOLLIN);
}

void TerminationSignals::handle_events(std::uint32_t /*events*/) {
  signalfd_siginfo information{};
  if (read(get_descriptor(), &information, sizeof(information)) <= 0) return;
  // A gateway's supervisor passes on the signal that a whole process group has received.
  const TimePoint now = get_loop().get_time();
  const bool is_from_other_sender =
      std::exchange(sender_id_, information.ssi_pid) != information.ssi_pid;
  if (information.ssi_signo == SIGTERM && has_received_signal_ && is_from_other_sender &&
      now - signal_time_ < std::chrono::milliseconds(100))
    return;
  signal_time_ = now;
  const bool is_first = !std::exchange(has_received_signal_, true);
  on_signal_(is_first && information.ssi_signo == SIGTERM ? StopMode::kGraceful
                                                          : StopMode::kImmediate);
}

}  // namespace holdfast

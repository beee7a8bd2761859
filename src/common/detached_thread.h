#pragma once

#include <pthread.h>

#include <csignal>
#include <thread>
#include <utility>

namespace holdfast {

// Runs `body` on a thread that never takes a signal that an event loop waits for.
template <typename Body>
void start_detached_thread(Body body) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread(std::move(body)).detach();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace holdfast

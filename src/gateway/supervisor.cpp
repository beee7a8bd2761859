#include "gateway/supervisor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <ranges>
#include <thread>

#include "common/allocator_threads.h"
#include "io/descriptor_store.h"

// NOLINTBEGIN(concurrency-mt-unsafe): the supervisor runs on one thread.

namespace holdfast {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kStateVariable = "HOLDFAST_GATEWAY_STATE_DESCRIPTOR";
constexpr const char* kFormatVariable = "HOLDFAST_GATEWAY_STATE_FORMAT";
constexpr const char* kProgramVariable = "HOLDFAST_GATEWAY_PROGRAM";
// Then the serving process is killed, which its resumable connections survive too.
constexpr Duration kReleaseTimeout = std::chrono::seconds(2);
// Bounds the work for a process that crashes at once.
constexpr Duration kMinRestartInterval = std::chrono::milliseconds(20);

std::string describe_state_format() {
  return fmt::format("{}/{}", SharedGatewayState::kFormatVersion, sizeof(SharedGatewayState));
}

int open_state_file() {
  const char* inherited = std::getenv(kStateVariable);
  const int descriptor =
      inherited != nullptr ? std::stoi(inherited) : create_shared_state_file().release_value();
  unsetenv(kStateVariable);
  return descriptor;
}

// Keeps the symbolic links of the path that started the gateway, since an installation may change
// one of them.
std::filesystem::path find_program_path() {
  namespace fs = std::filesystem;
  if (const char* inherited = std::getenv(kProgramVariable)) return inherited;
  fs::path running_path = fs::read_symlink("/proc/self/exe");
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the entry is the address of a string.
  const auto* executed_name = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  const std::array<const char*, 2> names{program_invocation_name, executed_name};
  for (const char* name : names) {
    std::error_code error;
    if (name != nullptr && fs::equivalent(name, running_path, error)) return fs::absolute(name);
  }
  return running_path;
}

std::vector<std::string> read_arguments() {
  std::vector<std::string> arguments;
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

std::vector<char*> list_argument_pointers(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  return pointers;
}

std::vector<int> list_open_descriptors() {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    descriptors.push_back(std::stoi(entry.path().filename()));
  // That of the listing itself.
  std::erase_if(descriptors, [](int descriptor) { return fcntl(descriptor, F_GETFD) < 0; });
  return descriptors;
}

// Like fork(), which takes no flags. The C library caches the id of the main thread.
pid_t fork_with_shared_descriptors() {
  pid_t* thread_id_address = nullptr;
  const int flags = prctl(PR_GET_TID_ADDRESS, &thread_id_address) == 0
                        ? CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID
                        : 0;
  // Architectures differ in the order of the last two arguments, one of which is ignored.
  return static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES | SIGCHLD | flags, nullptr, nullptr,
                                    thread_id_address, thread_id_address));
}

class Supervisor {
 public:
  explicit Supervisor(std::function<void()> reload_options)
      : reload_options_(std::move(reload_options)) {
    sigemptyset(&signals_);
    for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGUSR2, SIGCHLD})
      sigaddset(&signals_, number);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
    std::signal(SIGCHLD, SIG_DFL);
    for (auto& [name, descriptor] : take_stored_descriptors())
      state_.keep_descriptor(name, descriptor.release_value());
    initial_descriptors_ = list_open_descriptors();
    std::erase_if(initial_descriptors_, [this](int descriptor) { return is_kept(descriptor); });
  }

  // Returns only in a serving process.
  SharedGatewayState& run_until_forked() {
    while (start_child()) wait_for_crash();
    return state_;
  }

 private:
  [[nodiscard]] bool is_kept(int descriptor) const {
    const auto is_descriptor = [&](const KeptDescriptor& kept) {
      return kept.descriptor == descriptor;
    };
    return (descriptor < state_.slot_count &&
            state_.slots.at(descriptor).find_checkpoint() != nullptr) ||
           (descriptor != 0 && std::ranges::any_of(state_.kept_descriptors, is_descriptor));
  }

  [[nodiscard]] std::vector<int> list_abandoned_descriptors() const {
    std::vector<int> descriptors = list_open_descriptors();
    std::erase_if(descriptors, [this](int descriptor) {
      return is_kept(descriptor) || std::ranges::count(initial_descriptors_, descriptor) > 0;
    });
    return descriptors;
  }

  // Returns false in the child.
  bool start_child() {
    std::this_thread::sleep_until(start_time_ + kMinRestartInterval);
    start_time_ = Clock::now();
    state_.release_phase = ReleasePhase::kServing;
    ++state_.start_count;
    const pid_t supervisor_id = getpid();
    child_id_ = fork_with_shared_descriptors();
    if (child_id_ < 0) throw_system_error("cannot start the serving process");
    if (child_id_ == 0) {
      if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != supervisor_id) _exit(EXIT_FAILURE);
      return false;
    }
    return true;
  }

  void wait_for_crash() {
    int status = 0;
    while (!reap_children(status)) handle_signal(sigwaitinfo(&signals_, nullptr));
    if (WIFEXITED(status) || is_stopping_) {
      signal_draining_processes(is_stopping_ ? 0 : SIGINT);
      for (const int descriptor : list_open_descriptors()) {
        if (descriptor > STDERR_FILENO) close(descriptor);
      }
      while (wait(nullptr) > 0) {
      }
      std::exit(WIFEXITED(status) ? WEXITSTATUS(status) : EXIT_FAILURE);
    }
    spdlog::error("serving process {} ended by signal {}; starting another", child_id_,
                  WTERMSIG(status));
    state_.has_crashed = WTERMSIG(status) != SIGKILL;
    // Unsent requests are discarded, or one could reach its node after the next process's.
    const linger no_linger{.l_onoff = 1};
    for (const int descriptor : list_abandoned_descriptors()) {
      setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &no_linger, sizeof(no_linger));
      close(descriptor);
    }
  }

  // Returns whether the serving process has ended.
  bool reap_children(int& status) {
    for (pid_t process_id = 0; (process_id = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (process_id == child_id_) return true;
      std::ranges::replace(state_.draining_process_ids, process_id, 0);
    }
    return false;
  }

  void handle_signal(int number) {
    if (number == SIGUSR2 && !is_stopping_) upgrade_program();
    if (number != SIGTERM && number != SIGINT && number != SIGHUP) return;
    // The former serving processes are draining already.
    if (number != SIGTERM || is_stopping_) signal_draining_processes(number);
    is_stopping_ |= number != SIGHUP;
    if (number == SIGHUP) reload_options_();
    kill(child_id_, number);
  }

  void signal_draining_processes(int number) const {
    for (const pid_t process_id : state_.draining_process_ids) {
      if (process_id != 0) kill(process_id, number);
    }
  }

  // Returns why the installed program cannot take over.
  [[nodiscard]] std::optional<std::string> check_program() const {
    if (std::ranges::count(state_.draining_process_ids, 0) == 0)
      return "too many former serving processes are still draining";
    std::vector<std::string> arguments = arguments_;
    arguments.emplace_back("--check");
    setenv(kFormatVariable, describe_state_format().c_str(), 1);
    pid_t process_id = 0;
    int status = 0;
    if (posix_spawn(&process_id, program_.c_str(), nullptr, nullptr,
                    list_argument_pointers(arguments).data(), environ) != 0 ||
        waitpid(process_id, &status, 0) < 0) {
      return "it cannot be run";
    }
    if (WIFEXITED(status) && WEXITSTATUS(status) == kIncompatibleStateExitStatus)
      return "it stores connections in another format; restart the gateway instead";
    return status == 0 ? std::nullopt : std::optional<std::string>("it rejects the options");
  }

  [[nodiscard]] bool wait_for_release() const {
    const Clock::time_point deadline = Clock::now() + kReleaseTimeout;
    while (state_.release_phase != ReleasePhase::kReleased) {
      siginfo_t ending{};
      waitid(P_PID, child_id_, &ending, WEXITED | WNOHANG | WNOWAIT);
      if (ending.si_pid != 0 || Clock::now() >= deadline) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return true;
  }

  void upgrade_program() {
    if (const std::optional<std::string> cause = check_program()) {
      spdlog::error("cannot upgrade to {}: {}", program_.string(), *cause);
      return;
    }
    spdlog::info("upgrading to {}", program_.string());
    state_.release_phase = ReleasePhase::kRequested;
    if (wait_for_release()) {
      *std::ranges::find(state_.draining_process_ids, 0) = child_id_;
    } else {
      kill(child_id_, SIGKILL);
      waitpid(child_id_, nullptr, 0);
    }
    state_.has_crashed = false;
    // execv() copies the descriptor table first. The child keeps the original, and closes the
    // released descriptors once the next program has changed start_count.
    for (const int descriptor : list_open_descriptors()) {
      if (is_kept(descriptor) || descriptor == state_descriptor_) fcntl(descriptor, F_SETFD, 0);
    }
    for (const int descriptor : list_abandoned_descriptors())
      fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    setenv(kStateVariable, std::to_string(state_descriptor_).c_str(), 1);
    setenv(kProgramVariable, program_.c_str(), 1);
    const std::vector<char*> pointers = list_argument_pointers(arguments_);
    execv(program_.c_str(), pointers.data());
    spdlog::error("cannot run {}; continuing with the present program", program_.string());
    execv("/proc/self/exe", pointers.data());
    throw_system_error("cannot run the gateway's program");
  }

  std::function<void()> reload_options_;
  std::filesystem::path program_ = find_program_path();
  std::vector<std::string> arguments_ = read_arguments();
  int state_descriptor_ = open_state_file();
  SharedGatewayState& state_ = map_shared_state(state_descriptor_);
  std::vector<int> initial_descriptors_;
  sigset_t signals_{};
  pid_t child_id_ = 0;
  Clock::time_point start_time_;
  bool is_stopping_ = false;
};

}  // namespace

bool is_upgrade_state_incompatible() {
  const char* format = std::getenv(kFormatVariable);
  return format != nullptr && format != describe_state_format();
}

bool is_upgrade_check() { return std::getenv(kFormatVariable) != nullptr; }

SharedGatewayState& start_serving_process(std::function<void()> reload_options) {
  // The child would inherit a lock that such a thread holds, and rely on it to return free memory.
  if (set_allocator_threads_enabled != nullptr) set_allocator_threads_enabled(false);
  SharedGatewayState& state = Supervisor(std::move(reload_options)).run_until_forked();
  if (set_allocator_threads_enabled != nullptr) set_allocator_threads_enabled(true);
  return state;
}

}  // namespace holdfast

// NOLINTEND(concurrency-mt-unsafe)

#include "cli/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>

#include "io/text_file.h"

namespace holdfast::cli {
namespace {

// Returns the content of /proc/<pid>/<name>, or an empty string if there is no such process.
std::string read_process_file(pid_t pid, std::string_view name) {
  try {
    return read_text_file(fmt::format("/proc/{}/{}", pid, name));
  } catch (const std::system_error&) {
    return {};
  }
}

// Returns a field of /proc/<pid>/stat by its number in proc(5), or 0 if there is no such process.
std::uint64_t read_stat_field(pid_t pid, std::size_t field_number) {
  constexpr std::size_t kFirstNumberAfterName = 3;
  const std::string content = read_process_file(pid, "stat");
  if (content.empty()) return 0;
  const std::vector<std::string> fields =
      absl::StrSplit(content.substr(content.rfind(')') + 2), ' ');
  return std::stoull(fields.at(field_number - kFirstNumberAfterName));
}

// The pid, the start time and the boot id: unique for all time.
std::string get_identity(pid_t pid) {
  constexpr std::size_t kStartTimeFieldNumber = 22;
  return fmt::format("{}\n{}\n{}", pid, read_stat_field(pid, kStartTimeFieldNumber),
                     read_text_file("/proc/sys/kernel/random/boot_id"));
}

pid_t spawn_process(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
  const FileDescriptor log(
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!log.is_valid()) throw_system_error("cannot open " + log_path.string());

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const auto cleanup = absl::MakeCleanup([&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  });
  posix_spawn_file_actions_adddup2(&actions, log.get_value(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get_value(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("ETCD_")) environment.push_back(*variable);
  }
  environment.push_back(nullptr);

  pid_t pid = 0;
  if (const int error_number = posix_spawnp(&pid, argument_pointers[0], &actions, &attributes,
                                            argument_pointers.data(), environment.data())) {
    throw std::system_error(error_number, std::generic_category(), "cannot run " + arguments[0]);
  }
  return pid;
}

}  // namespace

Process::Process(pid_t pid)
    : pid_(pid), pid_descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {
  // EINVAL and ENOENT: the number now belongs to a thread of another process.
  if (!pid_descriptor_.is_valid() && errno != ESRCH && errno != EINVAL && errno != ENOENT) {
    throw_system_error(fmt::format("cannot open process {}", pid));
  }
}

Process Process::start_detached(const std::vector<std::string>& arguments,
                                const std::filesystem::path& log_path,
                                const std::filesystem::path& pid_path) {
  Process process(spawn_process(arguments, log_path));
  auto kill_on_failure = absl::MakeCleanup([&] { process.send_signal(SIGKILL); });
  write_private_file(pid_path, get_identity(process.pid_));
  std::move(kill_on_failure).Cancel();
  return process;
}

std::optional<Process> Process::find_by_pid_file(const std::filesystem::path& pid_path) {
  if (!std::filesystem::exists(pid_path)) return std::nullopt;
  const std::string identity = read_text_file(pid_path);
  pid_t pid = 0;
  if (!absl::SimpleAtoi(identity.substr(0, identity.find('\n')), &pid)) return std::nullopt;
  // The identity is compared after the descriptor has pinned the process.
  Process process(pid);
  if (get_identity(pid) != identity || process.wait_for_exit({})) return std::nullopt;
  return process;
}

bool Process::is_exiting() const {
  constexpr std::size_t kFlagsFieldNumber = 9;
  constexpr std::uint64_t kExitingFlag = 0x4;  // PF_EXITING
  constexpr std::string_view kPendingSignalsLabel = "ShdPnd:";
  const std::string status = read_process_file(pid_, "status");
  const std::size_t label_index = status.find(kPendingSignalsLabel);
  const std::uint64_t pending_signals =
      label_index == std::string::npos
          ? 0
          : std::stoull(status.substr(label_index + kPendingSignalsLabel.size()), nullptr, 16);
  return (pending_signals >> (SIGKILL - 1) & 1) != 0 ||
         (read_stat_field(pid_, kFlagsFieldNumber) & kExitingFlag) != 0 || wait_for_exit({});
}

void Process::send_signal(int signal_number) const {
  if (pid_descriptor_.is_valid() &&
      syscall(SYS_pidfd_send_signal, pid_descriptor_.get_value(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    throw_system_error(fmt::format("cannot signal process {}", pid_));
  }
}

bool Process::wait_for_exit(std::chrono::milliseconds timeout) const {
  if (!pid_descriptor_.is_valid()) return true;
  pollfd entry{.fd = pid_descriptor_.get_value(), .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout.count())) == 1;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) throw_system_error("cannot get the open file limit");
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) throw_system_error("cannot raise the open file limit");
}

}  // namespace holdfast::cli

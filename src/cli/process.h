#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

namespace holdfast::cli {

// A handle to one process. It never refers to another process that reuses the pid.
class Process {
 public:
  // Starts `arguments[0]`, searched in PATH, in a new session, so that it outlives the caller. Its
  // output is appended to `log_path`, and its identity is written to `pid_path`. Of the caller's
  // environment, ETCD_* variables are left out.
  static Process start_detached(const std::vector<std::string>& arguments,
                                const std::filesystem::path& log_path,
                                const std::filesystem::path& pid_path);
  // Returns the process that `pid_path` identifies, unless the file is absent or it has exited.
  static std::optional<Process> find_by_pid_file(const std::filesystem::path& pid_path);

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // Returns whether the process was killed or is exiting. It may still hold its ports and locks.
  [[nodiscard]] bool is_exiting() const;
  // Has no effect if the process has exited.
  void send_signal(int signal_number) const;
  // Returns whether all threads have exited within `timeout`.
  [[nodiscard]] bool wait_for_exit(std::chrono::milliseconds timeout) const;

 private:
  explicit Process(pid_t pid);

  pid_t pid_;
  FileDescriptor pid_descriptor_;  // Invalid if there was no such process.
};

// Raises the soft limit on open files, which child processes inherit, to the hard limit.
void raise_descriptor_limit();

}  // namespace holdfast::cli

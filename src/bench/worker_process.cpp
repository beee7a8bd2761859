#include "bench/worker_process.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <variant>

#include "common/encoding.h"

namespace holdfast::bench {
namespace {

// The string is an error message.
using WorkerResult = std::variant<std::vector<Statistics>, std::string>;

std::shared_ptr<WorkerProgress> allocate_shared_progress() {
  void* memory = mmap(nullptr, sizeof(WorkerProgress), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw_system_error("cannot map shared memory");
  return {new (memory) WorkerProgress(),
          [](WorkerProgress* progress) { munmap(progress, sizeof(WorkerProgress)); }};
}

[[noreturn]] void run_child_process(
    const std::function<std::vector<Statistics>()>& compute_statistics,
    const FileDescriptor& result_pipe) {
  WorkerResult result;
  try {
    result = compute_statistics();
  } catch (const std::exception& error) {
    result = std::string(error.what());
  }
  const std::string bytes = encode_value(result);
  for (std::string_view unsent = bytes; !unsent.empty();) {
    const ssize_t size = write(result_pipe.get_value(), unsent.data(), unsent.size());
    if (size < 0) std::_Exit(EXIT_FAILURE);
    unsent.remove_prefix(size);
  }
  // The destructors of the parent's objects must not run.
  std::_Exit(EXIT_SUCCESS);
}

std::string read_until_end(const FileDescriptor& descriptor) {
  std::string bytes;
  std::array<char, 4096> buffer{};
  for (;;) {
    const ssize_t size = read(descriptor.get_value(), buffer.data(), buffer.size());
    if (size < 0) throw_system_error("cannot read the result of a worker");
    if (size == 0) return bytes;
    bytes.append(buffer.data(), size);
  }
}

}  // namespace

WorkerProcess::WorkerProcess(
    const std::function<std::vector<Statistics>(WorkerProgress&)>& run_child)
    : progress_(allocate_shared_progress()) {
  std::array<int, 2> pipe_ends{};
  if (pipe(pipe_ends.data()) != 0) throw_system_error("cannot create a pipe");
  result_pipe_ = FileDescriptor(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  const pid_t parent_pid = getpid();
  pid_ = fork();
  if (pid_ < 0) throw_system_error("cannot start a worker process");
  if (pid_ > 0) return;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid) std::_Exit(EXIT_FAILURE);
  run_child_process([&] { return run_child(*progress_); }, write_end);
}

WorkerProcess::~WorkerProcess() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

const std::vector<Statistics>* WorkerProcess::poll_statistics() {
  if (statistics_) return &*statistics_;
  pollfd request{.fd = result_pipe_.get_value(), .events = POLLIN};
  if (poll(&request, 1, 0) <= 0) return nullptr;
  const std::string bytes = read_until_end(result_pipe_);
  if (bytes.empty())
    throw std::runtime_error(fmt::format("worker process {} exited without a result", pid_));
  auto result = decode_value<WorkerResult>(bytes);
  if (const auto* message = std::get_if<std::string>(&result)) throw std::runtime_error(*message);
  return &statistics_.emplace(std::get<std::vector<Statistics>>(std::move(result)));
}

}  // namespace holdfast::bench

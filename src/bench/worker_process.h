#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "bench/worker.h"
#include "io/file_descriptor.h"

namespace holdfast::bench {

// A forked process that runs one worker, and so has its own limit on open files. It is killed on
// destruction and when its parent dies. The parent must have only one thread.
class WorkerProcess {
 public:
  explicit WorkerProcess(const std::function<std::vector<Statistics>(WorkerProgress&)>& run_child);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess();

  [[nodiscard]] WorkerProgress& get_progress() const { return *progress_; }
  // Returns null while the worker is running. Throws std::runtime_error if it has failed.
  const std::vector<Statistics>* poll_statistics();

 private:
  std::shared_ptr<WorkerProgress> progress_;
  FileDescriptor result_pipe_;
  pid_t pid_ = 0;
  std::optional<std::vector<Statistics>> statistics_;
};

}  // namespace holdfast::bench

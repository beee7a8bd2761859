#pragma once

#include <string_view>

#include "common/process_notice.h"

namespace holdfast {

// Sets what get_running_task_label() returns on a thread without a Scheduler, while it exists.
class ThreadLabel {
 public:
  // `text` is truncated or padded to a TaskLabel.
  explicit ThreadLabel(std::string_view text);
  ThreadLabel(const ThreadLabel&) = delete;
  ThreadLabel& operator=(const ThreadLabel&) = delete;
  ~ThreadLabel();

 private:
  TaskLabel label_{};
};

}  // namespace holdfast

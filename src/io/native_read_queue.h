#pragma once

#include <memory>

#include "common/disk.h"
#include "io/system_event_loop.h"

namespace holdfast {

// Returns a queue on Linux's native asynchronous I/O, which unlike io_uring is available in
// containers. Returns null if the kernel refuses one, or if `file_descriptor`, which must outlive
// the queue, lacks direct I/O and so would block.
std::unique_ptr<ReadQueue> try_create_read_queue(SystemEventLoop& loop, int file_descriptor,
                                                 ReadQueue::CompletionHandler on_completion);

}  // namespace holdfast

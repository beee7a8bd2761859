#include "io/native_read_queue.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <vector>

namespace holdfast {
namespace {

class NativeReadQueue final : public ReadQueue, private PolledDescriptor {
 public:
  NativeReadQueue(SystemEventLoop& loop, aio_context_t context, FileDescriptor event_descriptor,
                  int file_descriptor, CompletionHandler on_completion)
      : PolledDescriptor(loop),
        context_(context),
        file_descriptor_(file_descriptor),
        on_completion_(std::move(on_completion)) {
    // Each completion is an edge, so the counter need not be read.
    start_polling(std::move(event_descriptor), EPOLLIN | EPOLLET);
  }
  ~NativeReadQueue() override { syscall(SYS_io_destroy, context_); }

  void add_read(std::uint64_t offset, std::span<std::byte> buffer, std::uint64_t tag) override {
    iocb& request = requests_.emplace_back();
    request.aio_data = tag;
    request.aio_lio_opcode = IOCB_CMD_PREAD;
    request.aio_fildes = file_descriptor_;
    request.aio_buf = reinterpret_cast<std::uintptr_t>(buffer.data());
    request.aio_nbytes = buffer.size();
    request.aio_offset = static_cast<std::int64_t>(offset);
    request.aio_flags = IOCB_FLAG_RESFD;
    request.aio_resfd = get_descriptor();
    request_flush();
  }

  void submit_reads() override {
    if (requests_.empty()) return;
    std::vector<iocb*> pointers(requests_.size());
    std::ranges::transform(requests_, pointers.begin(), [](iocb& request) { return &request; });
    const auto submitted_count = std::max<std::int64_t>(
        syscall(SYS_io_submit, context_, pointers.size(), pointers.data()), 0);
    for (const iocb& request : std::span(requests_).subspan(submitted_count))
      on_completion_(request.aio_data);
    requests_.clear();
  }

 private:
  void flush_output() override { submit_reads(); }

  void handle_events(std::uint32_t /*events*/) override {
    std::array<io_event, kCapacity> completions;
    timespec timeout{};
    const auto count = std::max<std::int64_t>(
        syscall(SYS_io_getevents, context_, 0, completions.size(), completions.data(), &timeout),
        0);
    for (const io_event& completion : std::span(completions).first(count))
      on_completion_(completion.data);
  }

  const aio_context_t context_;
  const int file_descriptor_;
  const CompletionHandler on_completion_;
  std::vector<iocb> requests_;  // Not yet submitted.
};

}  // namespace

std::unique_ptr<ReadQueue> try_create_read_queue(SystemEventLoop& loop, int file_descriptor,
                                                 ReadQueue::CompletionHandler on_completion) {
  FileDescriptor event_descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  aio_context_t context = 0;
  if ((fcntl(file_descriptor, F_GETFL) & O_DIRECT) == 0 || !event_descriptor.is_valid() ||
      syscall(SYS_io_setup, ReadQueue::kCapacity, &context) != 0)
    return nullptr;
  return std::make_unique<NativeReadQueue>(loop, context, std::move(event_descriptor),
                                           file_descriptor, std::move(on_completion));
}

}  // namespace holdfast

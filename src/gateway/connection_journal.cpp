#include "gateway/connection_journal.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "distributed/routed_session.h"

namespace holdfast {
namespace {

// Each reply of another pair would copy all earlier ones again.
constexpr std::size_t kMaxCollectedSize = std::size_t{1} << 20;

}  // namespace

JournalContext::JournalContext(BlockPool& pool, std::size_t thread_index)
    : state(pool.get_state()), thread(state.threads.at(thread_index)), blocks(pool) {
  state.thread_count = std::max(state.thread_count.load(), thread_index + 1);
  // A page fault fails in a process that has been killed, and the byte count would then be lost.
  if (mlock(&thread.read, sizeof(thread.read) + sizeof(thread.write)) != 0)
    spdlog::debug("cannot lock a page in memory: error {}", errno);
}

std::unique_ptr<ConnectionJournal> ConnectionJournal::create_journal(JournalContext& context,
                                                                     int descriptor, Mode mode) {
  SharedGatewayState& state = context.state;
  if (std::cmp_greater_equal(descriptor, state.slots.size())) return nullptr;
  int slot_count = state.slot_count;
  while (slot_count <= descriptor &&
         !state.slot_count.compare_exchange_weak(slot_count, descriptor + 1)) {
  }
  ConnectionSlot& slot = state.slots.at(descriptor);
  slot.connection_number = ++state.connection_count;
  slot.is_crash_suspect = false;
  return std::make_unique<ConnectionJournal>(context, descriptor, mode);
}

ConnectionJournal::ConnectionJournal(JournalContext& context, int descriptor, Mode mode)
    : context_(context),
      slot_(context.state.slots.at(descriptor)),
      descriptor_(descriptor),
      mode_(mode),
      checkpoint_{.is_resumable = mode == Mode::kResumable} {
  if (const ConnectionCheckpoint* checkpoint = slot_.find_checkpoint()) checkpoint_ = *checkpoint;
}

ConnectionJournal::~ConnectionJournal() {
  if (is_released_) return;
  slot_.checkpoint_number = 0;
  discard_blocks();
  context_.blocks.recycle_blocks();
}

void ConnectionJournal::prepare_call(SocketCall& call, std::uint64_t stream_offset,
                                     iovec& buffer) const {
  call.connection_number.store(0, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  call.descriptor = descriptor_;
  call.stream_offset = stream_offset;
  call.message = {.msg_hdr = {.msg_iov = &buffer, .msg_iovlen = 1}};
  call.connection_number.store(connection_number_, std::memory_order_release);
}

std::optional<std::string_view> ConnectionJournal::receive_bytes() {
  ThreadState& thread = context_.thread;
  iovec buffer{thread.input.data(), thread.input.size()};
  prepare_call(thread.read, checkpoint_.input.end_offset, buffer);
  const auto read_message = [&] {
    return recvmmsg(descriptor_, &thread.read.message, 1, 0, nullptr) >= 0;
  };
  // Unlike recv(), it reports a reset before the input that has preceded it, and only once.
  if (!read_message() && (errno == EAGAIN || !read_message())) return std::nullopt;
  return std::string_view(thread.input.data(), thread.read.message.msg_len);
}

std::size_t ConnectionJournal::send_bytes(std::string_view bytes) {
  SocketCall& call = context_.thread.write;
  iovec buffer{const_cast<char*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast): only read.
  prepare_call(call, checkpoint_.output.start_offset, buffer);
  if (sendmmsg(descriptor_, &call.message, 1, MSG_NOSIGNAL) < 0) {
    if (errno != EAGAIN && errno != EINTR) shutdown(descriptor_, SHUT_RDWR);
    return 0;
  }
  discard_prefix(checkpoint_.output, call.message.msg_len);
  store_checkpoint();
  return call.message.msg_len;
}

void ConnectionJournal::record_input(std::string_view bytes) {
  context_.thread.served_connection_number.store(connection_number_, std::memory_order_relaxed);
  append_bytes(checkpoint_.input, last_input_block_, bytes);
}

void ConnectionJournal::record_routing(RoutedSession& session) {
  RoutedSession::Change change = session.take_change();
  if (!checkpoint_.is_resumable) return;
  if (checkpoint_.routing.get_size() == 0) change = RoutedSession::Change::kLoginAndProgress;
  if (change == RoutedSession::Change::kNone) return;
  std::string& progress = context_.image_buffer;
  if (session.get_collected_size() <= kMaxCollectedSize) session.append_progress_image(progress);
  StreamRange& range = checkpoint_.routing;
  const std::size_t max_size =
      std::max(StreamBlock::kCapacity, std::size_t{checkpoint_.login_size} * 3 / 2);
  if (change == RoutedSession::Change::kLoginAndProgress ||
      range.get_size() + progress.size() > max_size) {
    const std::string login = session.make_login_image();
    discard_prefix(range, range.get_size());
    append_bytes(range, last_routing_block_, login);
    checkpoint_.login_size = login.size();
  }
  append_bytes(range, last_routing_block_, progress);
  checkpoint_.progress_size = progress.size();
  clear_encode_buffer(progress);
}

void ConnectionJournal::save_session(const SavedSession& session,
                                     std::uint64_t input_start_offset) {
  if (mode_ == Mode::kResumable || checkpoint_number_ == 0) {
    checkpoint_.session = session;
    discard_prefix(checkpoint_.input, input_start_offset - checkpoint_.input.start_offset);
    store_checkpoint();
  }
  context_.thread.served_connection_number.store(0, std::memory_order_relaxed);
}

void ConnectionJournal::complete_calls(const ThreadState& thread) {
  const auto is_missing = [&](const SocketCall& call, std::uint64_t stream_offset) {
    return checkpoint_.is_resumable && call.connection_number == connection_number_ &&
           call.stream_offset == stream_offset;
  };
  if (is_missing(thread.write, checkpoint_.output.start_offset))
    discard_prefix(checkpoint_.output, thread.write.message.msg_len);
  if (is_missing(thread.read, checkpoint_.input.end_offset)) {
    append_bytes(checkpoint_.input, last_input_block_,
                 {thread.input.data(), thread.read.message.msg_len});
    checkpoint_.session.unsplit_size += thread.read.message.msg_len;
  }
  store_checkpoint();
}

void ConnectionJournal::append_bytes(StreamRange& range, BlockIndex& last_block,
                                     std::string_view bytes) {
  const std::uint64_t end_offset = range.end_offset + bytes.size();
  if (checkpoint_.is_resumable && !context_.blocks.append_bytes(range, last_block, bytes)) {
    // Any checkpoint of this thread recycles the blocks.
    slot_.checkpoint_number = 0;
    discard_blocks();
  }
  range.end_offset = end_offset;
}

void ConnectionJournal::discard_prefix(StreamRange& range, std::uint64_t size) {
  if (checkpoint_.is_resumable) {
    context_.blocks.discard_prefix(range, size);
  } else {
    range.start_offset += size;
  }
}

void ConnectionJournal::discard_blocks() {
  if (!std::exchange(checkpoint_.is_resumable, false)) return;
  for (StreamRange* range : {&checkpoint_.input, &checkpoint_.output, &checkpoint_.routing}) {
    const std::uint64_t start_offset = range->start_offset;
    context_.blocks.discard_prefix(*range, range->get_size());
    range->start_offset = start_offset;
  }
}

void ConnectionJournal::store_checkpoint() {
  if (mode_ == Mode::kResumable &&
      checkpoint_.input.get_size() + checkpoint_.output.get_size() == 0 &&
      !std::exchange(checkpoint_.is_resumable, true)) {
    // The checkpoint of a RoutedSession stays incomplete until the next record_routing().
    checkpoint_.routing = {};
    checkpoint_.progress_size = 0;
  }
  checkpoint_number_ = checkpoint_number_ % 2 + 1;
  slot_.checkpoints.at(checkpoint_number_ - 1) = checkpoint_;
  slot_.checkpoint_number.store(checkpoint_number_, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  context_.blocks.recycle_blocks();
}

InheritedConnections recover_connections(BlockPool& pool) {
  JournalContext context(pool, 0);
  SharedGatewayState& state = pool.get_state();
  std::vector<std::uint64_t> served_numbers;
  for (ThreadState& thread : std::span(state.threads).first(state.thread_count)) {
    served_numbers.push_back(thread.served_connection_number.exchange(0));
    for (SocketCall* call : {&thread.read, &thread.write}) {
      if (call->connection_number != 0 &&
          state.slots.at(call->descriptor).find_checkpoint() != nullptr) {
        ConnectionJournal journal(context, call->descriptor);
        journal.release_slot();
        if (journal.get_checkpoint().is_resumable) journal.complete_calls(thread);
      }
      call->connection_number = 0;
    }
  }

  InheritedConnections connections;
  for (int descriptor = 0; descriptor < state.slot_count; ++descriptor) {
    ConnectionSlot& slot = state.slots.at(descriptor);
    const ConnectionCheckpoint* checkpoint = slot.find_checkpoint();
    if (checkpoint == nullptr) continue;
    const bool is_suspect =
        state.has_crashed && std::ranges::count(served_numbers, slot.connection_number) > 0;
    const bool is_culprit = std::exchange(slot.is_crash_suspect, is_suspect) && is_suspect;
    if (checkpoint->is_complete() && !is_culprit) {
      connections.descriptors.push_back(descriptor);
      continue;
    }
    if (is_culprit)
      spdlog::error("closing a connection that was being served at two consecutive crashes");
    connections.lost_sessions.push_back(checkpoint->session);
    slot.checkpoint_number = 0;
    close(descriptor);
  }
  return connections;
}

}  // namespace holdfast

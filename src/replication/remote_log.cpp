#include "replication/remote_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "common/sql_error.h"
#include "replication/data_copy.h"

namespace holdfast {
namespace {

// A statement cannot be cancelled during this wait.
constexpr Duration kMaxReadTime = std::chrono::seconds(5);

}  // namespace

class RemoteLog::ChannelReader final : public Reader {
 public:
  explicit ChannelReader(RemoteLog& owner) : owner_(owner) {}

  std::optional<WalEntry> read_entry_after(Lsn lsn) override;

 private:
  // Returns nothing unless the received chunks have that entry.
  std::optional<WalEntry> take_entry_after(Lsn lsn);
  // Tries another node than the last call, if several have the entries.
  void open_channel(Lsn lsn);
  [[nodiscard]] bool is_source_live() const;

  RemoteLog& owner_;
  NodeContext& context_ = owner_.context_;
  Member source_;
  std::size_t attempt_count_ = 0;
  std::deque<std::string> received_chunks_;
  std::string chunk_;
  std::string_view unread_bytes_;  // Of `chunk_`.
  Signal chunk_received_{context_.scheduler};
  std::unique_ptr<PeerChannel> channel_;
};

std::optional<WalEntry> RemoteLog::ChannelReader::read_entry_after(Lsn lsn) {
  const TimePoint deadline = context_.loop.get_time() + kMaxReadTime;
  while (true) {
    if (std::optional<WalEntry> entry = take_entry_after(lsn)) return entry;
    if (!owner_.may_have_entries_after(lsn)) return std::nullopt;
    if (context_.loop.get_time() >= deadline) break;
    if (!channel_ || !is_transferring(context_, *channel_) || !is_source_live()) open_channel(lsn);
    chunk_received_.wait_until_deadline(context_.loop.get_time() +
                                        get_tick_interval(context_.options));
  }
  throw SqlException(
      {.sqlstate = sqlstate::kCannotConnectNow,
       .message = fmt::format("the WAL after LSN {} is only on a node that does not send it",
                              to_integer(lsn)),
       .hint = "Start the pair's other data nodes, and connect again."});
}

std::optional<WalEntry> RemoteLog::ChannelReader::take_entry_after(Lsn lsn) {
  while (true) {
    while (!unread_bytes_.empty()) {
      Decoder decoder(unread_bytes_);
      const auto entry = decoder.read_value<WalEntry>();
      unread_bytes_ = decoder.get_remaining_bytes();
      if (entry.position.lsn > lsn) return entry;
    }
    if (received_chunks_.empty()) return std::nullopt;
    chunk_ = std::move(received_chunks_.front());
    received_chunks_.pop_front();
    Decoder decoder(chunk_);
    // The transfer has ended, or its source has recycled the entries since its last status.
    if (chunk_.empty() || decoder.read_value<Lsn>() > lsn) {
      channel_.reset();
      received_chunks_.clear();
      return std::nullopt;
    }
    unread_bytes_ = decoder.get_remaining_bytes();
    channel_->send_message({});
  }
}

void RemoteLog::ChannelReader::open_channel(Lsn lsn) {
  channel_.reset();
  std::vector<PeerLogStatus> peers = context_.list_peer_logs();
  std::erase_if(peers, [&](const PeerLogStatus& peer) {
    return !peer.is_live || !owner_.has_entries_after(*peer.log, lsn);
  });
  if (peers.empty()) return;
  source_ = peers[attempt_count_++ % peers.size()].member;
  channel_ = PeerChannel::connect_to(
      context_, source_.node_name,
      {context_.options.pair_id, CopyRequest{context_.self.node_name, source_.incarnation,
                                             owner_.log_.get_wal().get_base_position(), lsn}});
  channel_->set_handlers({.on_message = [this](std::string_view chunk) {
    received_chunks_.emplace_back(chunk);
    chunk_received_.notify_all();
  }});
}

bool RemoteLog::ChannelReader::is_source_live() const {
  return std::ranges::any_of(context_.list_peer_logs(), [&](const PeerLogStatus& peer) {
    return peer.is_live && peer.member == source_;
  });
}

bool RemoteLog::has_entries_after(const LogDescription& peer_log, Lsn lsn) const {
  const LogDescription& log = log_.get_description();
  const Position base = log_.get_wal().get_base_position();
  if (peer_log.data_id != log.data_id || peer_log.base_lsn > lsn) return false;
  // A history forgets only epochs before its checkpoint, which no later epoch truncates.
  return peer_log.contains_position(base) ||
         (peer_log.history.has_forgotten(base) && !peer_log.has_diverged_commits(log));
}

bool RemoteLog::may_have_entries_after(Lsn lsn) const {
  return std::ranges::any_of(context_.list_peer_logs(), [&](const PeerLogStatus& peer) {
    // A node whose WAL is unknown counts until it returns or is no longer a voter.
    return peer.log == nullptr || peer.log->condition == DataCondition::kClosed ||
           has_entries_after(*peer.log, lsn);
  });
}

std::unique_ptr<PeerLog::Reader> RemoteLog::open_reader() {
  return std::make_unique<ChannelReader>(*this);
}

}  // namespace holdfast

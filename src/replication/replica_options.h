#pragma once

#include <spdlog/fwd.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/credential_ring.h"
#include "common/event_loop.h"
#include "common/pair_id.h"
#include "coordination/member.h"

namespace holdfast {

enum class CoverageMark : std::uint8_t;

struct ReplicaOptions {
  PairId pair_id{};
  std::string pair_name;
  std::string node_name;
  std::string client_address;  // Listen address for gateways and other clients.
  std::string peer_address;    // Listen address for the other nodes of the pair.
  SecretRing cluster_secret;
  // The same on all nodes, and unknown to gateways; see replication/notice_signature.h.
  SecretRing node_secret;
  ExclusiveResources resources;

  // A member that is silent for this long is replaced.
  Duration failure_timeout = std::chrono::milliseconds(250);
  // A member is replaced if a disk operation takes this long while the other member's disk works.
  Duration disk_timeout = std::chrono::seconds(2);
  // How often an arbiter syncs the last published commit that it has been told of.
  Duration progress_interval = std::chrono::seconds(1);
  // A member that is asked to stop waits at most this long for another node to take its role.
  Duration shutdown_timeout = std::chrono::seconds(10);

  std::size_t buffer_pool_size = std::size_t{1} << 30;
  std::function<void(std::span<std::byte>)> prefault_memory;  // See PageStoreOptions.
  // Whether a primary tells its followers which pages to cache. Without the hints, followers read
  // only the pages that they change, but a takeover starts with a cold cache. Turn them off only to
  // measure that, or for a follower whose disk cannot sustain the primary's read rate. See
  // journal/warm-cache.md.
  bool sends_residency_hints = true;
  std::size_t wal_segment_size = std::size_t{16} << 20;
  // A checkpoint starts after this many bytes of WAL, or after checkpoint_interval with any WAL.
  std::uint64_t checkpoint_wal_size = std::uint64_t{32} << 20;
  Duration checkpoint_interval = std::chrono::seconds(30);
  // The pause between two background verifications of the data file.
  Duration verification_interval = std::chrono::minutes(10);
  // WAL kept for absent followers. One that is further behind copies the data file.
  std::uint64_t wal_retention_size = std::uint64_t{512} << 20;
  // The most WAL that is kept because the archive lacks it.
  std::uint64_t max_archive_backlog = std::uint64_t{16} << 30;
  // Likewise for replication slots.
  std::uint64_t max_slot_wal_keep_size = std::uint64_t{16} << 30;
  // Writes are refused while less disk space is available; see storage/disk_space.h.
  std::uint64_t disk_reserve_size = std::uint64_t{1} << 30;
  // Memory for recent frames, from which a follower resumes without an image round. Up to eight
  // times as much is kept for a follower that is behind.
  std::size_t frame_buffer_size = std::size_t{32} << 20;

  // Returns a slot that a spare holds during a data copy, or null if its machine has none free.
  std::function<std::shared_ptr<void>()> try_acquire_copy_slot = [] {
    return std::make_shared<int>();
  };

  std::shared_ptr<spdlog::logger> logger;     // Required.
  std::function<void(CoverageMark)> on_mark;  // For tests; may be empty.
};

}  // namespace holdfast

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "bench/benchmark_options.h"

namespace holdfast::bench {

// Consecutive sessions of one database, which one worker drives with one arrival schedule. Its
// share of the offered rate is its share of all sessions.
struct SessionGroup {
  std::size_t group_index = 0;  // Unique in the run.
  std::size_t database_index = 0;
  std::uint64_t first_session_index = 0;
  std::uint64_t session_count = 0;
};

// Divides `session_count` sessions among `databases` by weight, and returns the groups of each of
// at most `worker_count` workers. Throws std::runtime_error if a database would get no session.
//
// An arrival waits for a session of its own group, so small groups would add queueing that the
// server does not cause. A database is therefore split only if it exceeds one worker's share.
std::vector<std::vector<SessionGroup>> plan_load(std::span<const WeightedDatabase> databases,
                                                 std::uint64_t session_count,
                                                 std::uint64_t worker_count);

// Returns a different seed for each `stream_index`.
std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t stream_index);

// Returns the local address for a session's connection, or "" for any. Buyers follow the sessions.
std::string choose_source_host(const BenchmarkOptions& options, std::uint64_t session_index);

}  // namespace holdfast::bench

// Measures TreeReaders on several threads while the store's thread changes the same rows, and
// checks that no value is partly written. The probability of row N is proportional to 1 / N. Usage:
// reader_benchmark EMPTY_DIRECTORY READER_COUNT

#include <fmt/format.h>

#include <atomic>
#include <cmath>
#include <deque>
#include <filesystem>
#include <random>
#include <thread>

#include "common/check.h"
#include "io/system_disk.h"
#include "io/system_event_loop.h"
#include "storage/tree_access.h"
#include "storage/tree_reader.h"

namespace holdfast {
namespace {

using Clock = std::chrono::steady_clock;
using RowValue = std::array<std::uint64_t, 12>;  // All elements are equal.

constexpr TreeId kTree{1};
constexpr std::uint64_t kRowCount = 1'000'000;
// Like a server thread, each thread does other work between its operations.
constexpr auto kOperationInterval = std::chrono::microseconds(5);
constexpr std::size_t kOperationCount = 200'000;

struct Workload {
  std::string_view name;
  std::uint64_t key_multiplier;  // 1 puts the most frequent rows into one leaf.
  std::uint32_t rows_per_read;
};

// Calls `operation` with many keys. Returns its mean time in nanoseconds, without the slowest 1%,
// which include the preemptions.
template <typename Operation>
std::int64_t measure_operation(const Workload& workload, Operation operation) {
  std::mt19937_64 generator(std::random_device{}());
  std::vector<Clock::duration> durations(kOperationCount);
  for (Clock::duration& duration : durations) {
    const auto rank = static_cast<std::uint64_t>(
        std::pow(kRowCount, std::uniform_real_distribution()(generator)));
    const std::uint32_t key = __builtin_bswap32(rank * workload.key_multiplier % kRowCount);
    const Clock::time_point start_time = Clock::now();
    operation(storage::get_object_bytes(key));
    duration = Clock::now() - start_time;
    while (Clock::now() < start_time + kOperationInterval) {
    }
  }
  std::ranges::sort(durations);
  durations.resize(kOperationCount * 99 / 100);
  return std::reduce(durations.begin(), durations.end()).count() / std::ssize(durations);
}

void put_row(PageStore& store, std::string_view key, std::uint64_t number) {
  RowValue value;
  value.fill(number);
  TreeSlot(store, kTree, key, sizeof value).put_value(storage::get_object_bytes(value));
}

void read_rows(TreeReader& reader, std::string_view key, std::uint32_t row_count,
               std::vector<RowValue>& values) {
  const TreeReader::Result result = reader.visit_leaf(
      kTree, {key, storage::SeekMode::kExact},
      [&](const storage::TreeNode& leaf, std::uint32_t index) {
        values.clear();
        for (; index < leaf.get_entry_count() && values.size() < row_count; ++index) {
          values.push_back(storage::load_unaligned<RowValue>(leaf.get_entry(index).value.data()));
        }
      });
  HOLDFAST_CHECK(result == TreeReader::Result::kFound);
  for (const RowValue& value : values) HOLDFAST_CHECK(value.front() == value.back());
}

void measure_workload(PageStore& store, int reader_count, const Workload& workload) {
  std::atomic<std::int64_t> total_read_time = 0;
  std::deque<TreeReader> readers;
  std::deque<std::jthread> threads;
  while (std::ssize(threads) < reader_count) {
    threads.emplace_back([&, &reader = readers.emplace_back(store)] {
      std::vector<RowValue> values;
      total_read_time += measure_operation(workload, [&](std::string_view key) {
        read_rows(reader, key, workload.rows_per_read, values);
      });
    });
  }
  std::uint64_t write_count = 0;
  const std::int64_t write_time = measure_operation(
      workload, [&](std::string_view key) { put_row(store, key, ++write_count); });
  threads.clear();
  fmt::print("{:<20} read {:5} ns, write {:5} ns\n", workload.name, total_read_time / reader_count,
             write_time);
}

}  // namespace
}  // namespace holdfast

int main(int argument_count, char** arguments) {
  using namespace holdfast;
  const int reader_count = argument_count == 3 ? std::atoi(arguments[2]) : 0;
  if (reader_count < 1 || !std::filesystem::is_directory(arguments[1]) ||
      !std::filesystem::is_empty(arguments[1])) {
    fmt::print(stderr, "usage: reader_benchmark EMPTY_DIRECTORY READER_COUNT\n");
    return 2;
  }
  SystemEventLoop loop;
  Scheduler scheduler(loop, std::rethrow_exception);
  SystemDisk disk(loop, scheduler, arguments[1]);
  const Task task = scheduler.start_task([&] {
    PageStore store(scheduler, disk, {.buffer_pool_size = std::size_t{1} << 30});
    for (std::uint32_t row = 0; row < kRowCount; ++row) {
      put_row(store, storage::get_object_bytes(__builtin_bswap32(row)), 0);
    }
    for (const Workload& workload :
         {Workload{"scattered, 1 row", 7919, 1}, Workload{"scattered, 50 rows", 7919, 50},
          Workload{"adjacent, 1 row", 1, 1}, Workload{"adjacent, 50 rows", 1, 50}}) {
      measure_workload(store, reader_count, workload);
    }
    loop.request_stop();
  });
  loop.run_until_stopped();
}

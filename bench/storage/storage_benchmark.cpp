// Measures the page store and the log on a real disk, and checks every value that it reads.
// Usage: storage_benchmark EMPTY_DIRECTORY [POOL_MIB]

#include <fmt/format.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <random>

#include "common/check.h"
#include "io/memory_prefaulter.h"
#include "io/system_disk.h"
#include "io/system_event_loop.h"
#include "storage/tree_access.h"
#include "storage/write_ahead_log.h"

namespace holdfast {
namespace {

constexpr TreeId kTree{1};
constexpr TreeId kTextTree{2};
constexpr std::uint64_t kRowCount = 16'000'000;
constexpr std::uint64_t kRowsPerGroup = 20'000;
constexpr std::uint64_t kRangeRowCount = 250;
constexpr std::size_t kClientCount = 32;

// A key of two big-endian 16-bit integers and a constant, as compact as SQL's integer keys, and a
// 40-byte value that starts with the row number.
struct Row {
  explicit Row(std::uint64_t number)
      : key{__builtin_bswap16(number / kRowsPerGroup), __builtin_bswap16(number % kRowsPerGroup),
            1},
        value{number} {}

  [[nodiscard]] std::string_view get_key() const { return storage::get_object_bytes(key); }
  [[nodiscard]] std::string_view get_value() const { return storage::get_object_bytes(value); }

  std::array<std::uint16_t, 3> key;
  std::array<std::uint64_t, 5> value;
};

void check_value(std::string_view value, std::uint64_t row_number) {
  HOLDFAST_CHECK(storage::load_unaligned<std::uint64_t>(value.data()) == row_number);
}

class StorageBenchmark {
 public:
  StorageBenchmark(Scheduler& scheduler, Disk& disk) : scheduler_(scheduler), disk_(disk) {}

  void measure_store(const PageStoreOptions& options) {
    store_.emplace(scheduler_, disk_, options);
    measure_operation("ascending insert", kRowCount, 1, [&](std::uint64_t row) { put_row(row); });
    fmt::print("resident pages: {}\n", store_->get_statistics().resident_page_count);
    measure_checkpoint();
    measure_operation("uniform read", 2'000'000, kClientCount,
                      [&](std::uint64_t) { scan_rows(generator_() % kRowCount, 1); });
    measure_operation("skewed read", 2'000'000, kClientCount,
                      [&](std::uint64_t) { scan_rows(generate_skewed_row(), 1); });
    measure_operation("4 prefetched reads", 500'000, kClientCount,
                      [&](std::uint64_t) { read_prefetched_rows(); });
    measure_operation("uniform update", 2'000'000, kClientCount,
                      [&](std::uint64_t) { put_row(generator_() % kRowCount); });
    measure_operation("growing update", 1'000'000, kClientCount, [&](std::uint64_t) {
      const Row row(generator_() % kRowCount);
      TreeSlot(*store_, kTree, row.get_key(), 0).put_value(std::string(row.get_value()) + "more");
    });
    measure_checkpoint();
    measure_operation("scan of 250 rows", 200'000, kClientCount, [&](std::uint64_t) {
      scan_rows(generator_() % (kRowCount - kRangeRowCount), kRangeRowCount);
    });
    measure_operation("full scan", 1, 1, [&](std::uint64_t) { scan_rows(0, kRowCount); });
    measure_text_keys();
    store_.emplace(scheduler_, disk_, options);
    measure_operation("cold full scan", 1, 1, [&](std::uint64_t) { scan_rows(0, kRowCount); });
  }

  void measure_log() {
    WriteAheadLog log(scheduler_, disk_, {});
    const std::string payload(std::size_t{64} << 10, 'x');
    const auto append_entry = [&](std::size_t size) {
      log.append_entry({{Epoch{1}, get_successor(log.get_end_position().lsn)},
                        std::string_view(payload).substr(0, size)});
    };
    measure_operation("log commit of 1 KiB", 2000, 1, [&](std::uint64_t) {
      append_entry(1024);
      log.sync_entries();
    });
    measure_operation("log append of 64 KiB", 16384, 1, [&](std::uint64_t index) {
      append_entry(payload.size());
      if (index % 256 == 255) log.sync_entries();
    });
  }

 private:
  template <typename Operation>
  void measure_operation(std::string_view name, std::uint64_t count, std::size_t task_count,
                         Operation operation) {
    const auto start_time = std::chrono::steady_clock::now();
    std::uint64_t next_index = 0;
    std::size_t finished_count = 0;
    Signal task_finished(scheduler_);
    std::vector<Task> tasks(task_count);
    for (Task& task : tasks) {
      task = scheduler_.start_task([&] {
        for (; next_index < count; scheduler_.yield_if_due()) operation(next_index++);
        ++finished_count;
        task_finished.notify_all();
      });
    }
    task_finished.wait_until([&] { return finished_count == task_count; });
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    fmt::print("{:<22}{:>8.3f} s{:>14.0f} ns each\n", name, elapsed.count(),
               elapsed.count() * 1e9 / static_cast<double>(count));
  }

  void measure_checkpoint() {
    measure_operation("checkpoint", 1, 1, [&](std::uint64_t) {
      store_->begin_checkpoint();
      store_->write_checkpoint("");
      store_->commit_checkpoint();
    });
  }

  void measure_text_keys() {
    constexpr std::uint64_t kKeyCount = 2'000'000;
    const auto make_key = [](std::uint64_t number) {
      return fmt::format("customer{}@example.com", number * 2'654'435'761 % 4'294'967'311);
    };
    measure_operation("random text insert", kKeyCount, kClientCount, [&](std::uint64_t number) {
      const std::string key = make_key(number);
      TreeSlot(*store_, kTextTree, key, 0).put_value(storage::get_object_bytes(number));
    });
    measure_operation("uniform text read", kKeyCount, kClientCount, [&](std::uint64_t) {
      const std::uint64_t number = generator_() % kKeyCount;
      TreeCursor cursor(*store_, kTextTree);
      HOLDFAST_CHECK(cursor.seek_exact(make_key(number)));
      check_value(cursor.get_value(), number);
    });
  }

  void read_prefetched_rows() {
    const auto choose_row = [this] { return Row(generator_() % kRowCount); };
    const std::array rows{choose_row(), choose_row(), choose_row(), choose_row()};
    std::array<TreeKey, rows.size()> keys;
    std::ranges::transform(rows, keys.begin(),
                           [](const Row& row) { return TreeKey{kTree, row.get_key()}; });
    store_->prefetch_entries(keys);
    for (const Row& row : rows) scan_rows(row.value[0], 1);
  }

  // Nine accesses in ten go to one hundredth of the rows.
  std::uint64_t generate_skewed_row() {
    return generator_() % (generator_() % 10 == 0 ? kRowCount : kRowCount / 100);
  }

  void put_row(std::uint64_t number) {
    const Row row(number);
    TreeSlot(*store_, kTree, row.get_key(), sizeof row.value).put_value(row.get_value());
  }

  void scan_rows(std::uint64_t first_number, std::uint64_t count) {
    TreeCursor cursor(*store_, kTree);
    HOLDFAST_CHECK(cursor.seek_exact(Row(first_number).get_key()));
    check_value(cursor.get_value(), first_number);
    for (std::uint64_t index = 1; index < count; ++index) {
      HOLDFAST_CHECK(cursor.move_next());
      check_value(cursor.get_value(), first_number + index);
    }
  }

  Scheduler& scheduler_;
  Disk& disk_;
  std::optional<PageStore> store_;
  std::mt19937_64 generator_{std::random_device{}()};
};

}  // namespace
}  // namespace holdfast

int main(int argument_count, char** arguments) {
  using namespace holdfast;
  if (argument_count < 2 || !std::filesystem::is_directory(arguments[1]) ||
      !std::filesystem::is_empty(arguments[1])) {
    fmt::print(stderr, "usage: storage_benchmark EMPTY_DIRECTORY [POOL_MIB]\n");
    return 2;
  }
  const std::size_t pool_size = (argument_count > 2 ? std::stoul(arguments[2]) : 2048) << 20;
  SystemEventLoop loop;
  Scheduler scheduler(loop, std::rethrow_exception);
  SystemDisk disk(loop, scheduler, arguments[1]);
  MemoryPrefaulter prefaulter(loop, scheduler);
  const Task task = scheduler.start_task([&] {
    StorageBenchmark benchmark(scheduler, disk);
    benchmark.measure_store(
        {pool_size, [&](std::span<std::byte> memory) { prefaulter.prefault_memory(memory); }});
    benchmark.measure_log();
    loop.request_stop();
  });
  loop.run_until_stopped();
}

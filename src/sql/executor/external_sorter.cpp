#include "sql/executor/external_sorter.h"

#include <algorithm>
#include <span>

namespace holdfast::sql {
namespace {

// Each merged run has one segment in memory.
constexpr std::size_t kMaxMergedRunCount = 64;
constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

class ExternalSorter::RunMerger {
 public:
  // Precondition: no run is empty.
  explicit RunMerger(std::span<RowStore> runs) {
    cursors_.reserve(runs.size());
    for (RowStore& run : runs) {
      heap_.push_back(&cursors_.emplace_back(Cursor{&run}));
      heap_.back()->read_next();
    }
    std::ranges::make_heap(heap_, kIsLater);
  }

  std::optional<KeyedRow> read_row() {
    if (std::exchange(has_current_row_, true)) {
      if (heap_.back()->read_next()) {
        std::ranges::push_heap(heap_, kIsLater);
      } else {
        heap_.pop_back();
      }
    }
    if (heap_.empty()) return std::nullopt;
    std::ranges::pop_heap(heap_, kIsLater);
    return heap_.back()->row;
  }

 private:
  struct Cursor {
    bool read_next() {
      const std::optional<KeyedRow> next_row = run->read_keyed_row(position);
      if (!next_row) return false;
      row = *next_row;
      key_prefix = load_key_prefix(row.key);
      return true;
    }

    RowStore* run;
    RowStore::Position position;
    KeyedRow row;
    std::uint64_t key_prefix = 0;
  };

  static constexpr auto kIsLater = [](const Cursor* left, const Cursor* right) {
    if (left->key_prefix != right->key_prefix) return left->key_prefix > right->key_prefix;
    const int order = left->row.key.compare(right->row.key);
    return order != 0 ? order > 0 : left > right;
  };

  std::vector<Cursor> cursors_;  // In input order.
  std::vector<Cursor*> heap_;    // The last one has the current row, and is outside the heap.
  bool has_current_row_ = false;
};

ExternalSorter::ExternalSorter(StatementRuntime& runtime) : runtime_(runtime), sorter_(runtime) {}
ExternalSorter::ExternalSorter(ExternalSorter&&) noexcept = default;
ExternalSorter::~ExternalSorter() = default;

void ExternalSorter::write_run() {
  sorter_.sort_rows();
  RowStore& run = runs_.emplace_back(runtime_, RowStore::Spilling::kAlways);
  for (std::size_t index = 0; index < sorter_.get_row_count(); ++index) {
    runtime_.check_interrupts();
    sorter_.prefetch_row(index + kPrefetchDistance);
    run.append_keyed_row({sorter_.get_key(index), sorter_.get_row(index)});
  }
  run.finish_appending();
  written_row_count_ += sorter_.get_row_count();
  sorter_.clear();
}

void ExternalSorter::merge_runs_once() {
  std::vector<RowStore> inputs = std::exchange(runs_, {});
  for (std::size_t index = 0; index < inputs.size(); index += kMaxMergedRunCount) {
    const std::span group =
        std::span(inputs).subspan(index, std::min(kMaxMergedRunCount, inputs.size() - index));
    RowStore& run = runs_.emplace_back(runtime_, RowStore::Spilling::kAlways);
    for (RunMerger merger(group); const std::optional<KeyedRow> row = merger.read_row();) {
      runtime_.check_interrupts();
      run.append_keyed_row(*row);
    }
    run.finish_appending();
    for (RowStore& input : group) input.clear();
  }
}

void ExternalSorter::sort_rows() {
  if (runs_.empty()) {
    sorter_.sort_rows();
    unread_row_count_ = sorter_.get_row_count();
    return;
  }
  if (sorter_.get_row_count() > 0) write_run();
  while (runs_.size() > kMaxMergedRunCount) merge_runs_once();
  merger_ = std::make_unique<RunMerger>(runs_);
  unread_row_count_ = written_row_count_;
}

KeyedRow ExternalSorter::peek_row() {
  runtime_.check_interrupts();
  if (merger_ != nullptr) {
    if (!current_row_) current_row_ = merger_->read_row();
    return *current_row_;
  }
  const std::size_t index = sorter_.get_row_count() - unread_row_count_;
  sorter_.prefetch_row(index + kPrefetchDistance);
  return {sorter_.get_key(index), sorter_.get_row(index)};
}

void ExternalSorter::clear() {
  unread_row_count_ = written_row_count_ = 0;
  current_row_.reset();
  merger_.reset();
  sorter_.clear();
  for (RowStore& run : runs_) run.clear();
  runs_.clear();
}

}  // namespace holdfast::sql

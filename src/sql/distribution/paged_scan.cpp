#include "sql/distribution/paged_scan.h"

#include <algorithm>
#include <map>

#include "distributed/routing_messages.h"
#include "sql/distribution/split_plan.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMinPageSize = std::size_t{16} << 10;
constexpr std::size_t kMaxPageSize = std::size_t{4} << 20;

using SegmentMap = std::map<SegmentId, std::string>;

// The content of PausedScan::position.
struct ScanPosition {
  std::string plan;
  std::string parameters;
  QueryState state;
  SegmentMap segments;
};

class InlineSegmentStorage final : public SegmentStorage {
 public:
  explicit InlineSegmentStorage(SegmentMap& segments) : segments_(segments) {}

  void write_segment(SegmentId id, SharedBytes bytes) override { segments_[id] = *bytes; }

  std::vector<SharedBytes> read_segments(std::span<const SegmentRange> ranges) override {
    std::vector<SharedBytes> segments;
    for (const SegmentRange& range : ranges) {
      for (std::uint64_t index = range.begin_index; index < range.end_index; ++index)
        segments.push_back(
            std::make_shared<const std::string>(segments_.at({range.store_id, index})));
    }
    return segments;
  }

 private:
  SegmentMap& segments_;
};

// Returns the rows, and whether the scan has paused at the new `position`.
std::pair<std::string, bool> run_page(ExecutablePlan& plan, std::span<const Value> parameters,
                                      ScanPosition& position, std::size_t page_size,
                                      ExecutionContext& context) {
  EncodingSink sink(context, page_size);
  InlineSegmentStorage storage(position.segments);
  PlanExecutor::StepResult step =
      plan.run_step(parameters, {}, context, sink, {&position.state, {&storage}});
  if (step.state) {
    position.state = std::move(*step.state);
    std::erase_if(position.segments, [&](const auto& entry) {
      return std::ranges::none_of(position.state.segment_ranges, [&](const SegmentRange& range) {
        return range.store_id == entry.first.store_id && entry.first.index >= range.begin_index &&
               entry.first.index < range.end_index;
      });
    });
  }
  return {sink.take_rows(), step.state.has_value()};
}

}  // namespace

std::size_t compute_first_page_size(std::size_t pair_count) {
  return std::clamp(kMaxTransferSize / 2 / pair_count, kMinPageSize, kMaxPageSize);
}

ScanPage read_first_page(PreparedPlan& fragment_plan, std::span<const Value> parameters,
                         std::size_t page_size, ExecutionContext& context) {
  ScanPosition position;
  auto [rows, is_paused] = page_size > 0
                               ? run_page(fragment_plan, parameters, position, page_size, context)
                               : std::pair(std::string(), true);
  if (!is_paused) return {std::move(rows)};
  position.plan = *fragment_plan.open_query({}, context.access).plan;
  for (const Value& parameter : parameters) append_stored_value(position.parameters, parameter);
  return {std::move(rows),
          PausedScan{context.distribution->get_own_pair(),
                     context.access.get_reader().get_write_id_limit(), encode_value(position)}};
}

ScanPage read_next_page(const PausedScan& scan, PlanCache& plans, ExecutionContext& context) {
  auto position = decode_value<ScanPosition>(scan.position);
  const ExecutablePlanPtr plan =
      plans.get_plan({std::make_shared<const std::string>(position.plan)}, context.access);
  Row parameters;
  for (std::string_view bytes = position.parameters; !bytes.empty();)
    read_stored_value(bytes, parameters.emplace_back());
  auto [rows, is_paused] = run_page(*plan, parameters, position, kMaxPageSize, context);
  if (!is_paused) return {std::move(rows)};
  return {std::move(rows), PausedScan{scan.pair, scan.write_id_limit, encode_value(position)}};
}

void append_paused_scans(std::span<const PausedScan> scans, LiteralValues& literals) {
  if (!scans.empty())
    literals.push_back(Value::from_string(encode_value(std::vector(scans.begin(), scans.end()))));
}

bool has_paused_scans(const StatementPlan& plan, std::span<const Value> literals) {
  return literals.size() > plan.literal_types.size();
}

bool load_next_page(const StatementPlan& plan, const QueryState& state, LiteralValues& literals,
                    PlanCache& plans, ExecutionContext& context) {
  if (!has_paused_scans(plan, literals) || state.has_started() ||
      !literals.front().get_string().empty())
    return false;
  DistributionContext& distribution = *context.distribution;
  auto scans = decode_value<std::vector<PausedScan>>(literals.back().get_string());
  ScanPage page;
  if (const PairIndex pair = scans.back().pair; pair == distribution.get_own_pair()) {
    page = read_next_page(scans.back(), plans, context);
  } else {
    auto result =
        decode_value<OperationResult>(distribution.require_rows(scans.back(), context, pair)[0]);
    page = {std::move(result.fragment_rows.at(0)), std::move(result.paused_scan)};
  }
  scans.pop_back();
  if (page.paused_scan) scans.push_back(std::move(*page.paused_scan));
  literals = {Value::from_string(std::move(page.rows))};
  append_paused_scans(scans, literals);
  return true;
}

bool finish_page(const StatementPlan& plan, ExecutionResult& result, LiteralValues& literals) {
  if (result.state || !has_paused_scans(plan, literals)) return false;
  result.state.emplace();
  literals.front() = Value::from_string(std::string());
  return true;
}

}  // namespace holdfast::sql

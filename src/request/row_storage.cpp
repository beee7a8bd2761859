#include "request/row_storage.h"

#include <fmt/core.h>

#include <algorithm>

#include "request/statement_binding.h"
#include "request/string_staging.h"
#include "sql/types/storage_encoding.h"

namespace holdfast {
namespace {

void run_on_owner(SessionEnvironment& environment, const Session& session, const DataAccess& access,
                  absl::FunctionRef<void()> function) {
  access.is_on_write_thread() ? environment.directory.run_on_owner(session.id, function)
                              : function();
}

}  // namespace

void StoringSink::start_result(const DescriptionPointer& description) {
  if (source_ != nullptr) check_result_columns(*source_, *description);
  description_ = description;
  consumer_.start_result(description, context_);
  is_consumer_full_ = consumer_.is_full();
}

bool StoringSink::write_row(std::span<const sql::Value> row) {
  if (is_consumer_full_) {
    store_row(row);
  } else {
    is_consumer_full_ = !consumer_.add_row(row);
    if (is_consumer_full_ && unstaged_portal_ != nullptr) {
      stage_portal(environment_, session_, *unstaged_portal_, &context_.access);
    }
  }
  return pausing_ == Pausing::kNever || !is_consumer_full_;
}

[[gnu::noinline]] void StoringSink::store_row(std::span<const sql::Value> row) {
  append_varint(chunk_, row.size());
  for (const sql::Value& value : row) sql::append_stored_value(chunk_, value);
  if (chunk_.size() < kChunkSize) return;
  stage_string(environment_, session_, chunk_, &context_.access);
  store_chunk();
  if (stored_size_ > environment_.statement_memory_limit) {
    throw SqlException(
        {.sqlstate = sqlstate::kOutOfMemory,
         .message = "result exceeds the statement memory limit",
         .detail = fmt::format("The result of a write or of a cursor WITH HOLD is stored, up to "
                               "statement_memory_limit ({} bytes).",
                               environment_.statement_memory_limit),
         .hint = "Request the rows in several queries."});
  }
  session_.memory_charge.check_growth("session");
  context_.access.wait_for_stream_capacity();
}

void StoringSink::store_chunk() {
  stored_size_ += chunk_.size();
  run_on_owner(environment_, session_, context_.access, [&] {
    session_.row_chunks.edit(session_.counters->row_chunk_count + chunk_count_++) =
        std::exchange(chunk_, {});
    environment_.mark_changed(session_);
  });
}

std::optional<StoredRows> StoringSink::finish_storing(bool must_keep_columns) {
  if (!chunk_.empty()) store_chunk();
  if (chunk_count_ == 0 && !must_keep_columns) return std::nullopt;
  const std::uint64_t first_chunk_id = session_.counters->row_chunk_count;
  session_.counters.edit().row_chunk_count += chunk_count_;
  return StoredRows{.first_chunk_id = first_chunk_id,
                    .end_chunk_id = first_chunk_id + chunk_count_,
                    .columns = description_->columns.value_or(std::vector<sql::ResultColumn>()),
                    .copy_format = description_->copy_format};
}

void SessionSegmentStorage::write_segment(sql::SegmentId id, sql::SharedBytes bytes) {
  stage_string(environment_, session_, *bytes, &access_);
  unpaced_size_ += bytes->size();
  run_on_owner(environment_, session_, access_, [&] {
    if (query_number_ == 0) query_number_ = session_.counters->query_count + 1;
    session_.row_segments.edit({query_number_, id}) = std::move(bytes);
    environment_.mark_changed(session_);
  });
  session_.memory_charge.check_growth("session");
  if (unpaced_size_ < kChunkSize) return;
  unpaced_size_ = 0;
  access_.wait_for_stream_capacity();
}

std::vector<sql::SharedBytes> SessionSegmentStorage::read_segments(
    std::span<const sql::SegmentRange> ranges) {
  std::vector<sql::SharedBytes> segments;
  run_on_owner(environment_, session_, access_, [&] {
    for (const sql::SegmentRange& range : ranges) {
      for (std::uint64_t index = range.begin_index; index < range.end_index; ++index)
        segments.push_back(*session_.row_segments.find(
            std::pair(query_number_, sql::SegmentId{range.store_id, index})));
    }
  });
  return segments;
}

QueryNumber SessionSegmentStorage::finish_step(const std::optional<sql::QueryState>& state) {
  if (query_number_ == 0) return 0;
  if (query_number_ > session_.counters->query_count)
    session_.counters.edit().query_count = query_number_;
  std::vector<sql::SegmentRange> ranges;
  if (state) ranges = state->segment_ranges;
  std::ranges::sort(ranges, {}, &sql::SegmentRange::store_id);
  sql::SegmentId gap_begin;
  for (const sql::SegmentRange& range : ranges) {
    session_.row_segments.erase_range({query_number_, gap_begin},
                                      {query_number_, {range.store_id, range.begin_index}});
    gap_begin = {range.store_id, range.end_index};
  }
  session_.row_segments.erase_range({query_number_, gap_begin}, {query_number_ + 1, {}});
  return query_number_;
}

StoredRows read_stored_rows(Session& session, StoredRows rows, RowConsumer& consumer,
                            sql::ExecutionContext& context) {
  consumer.start_result(describe_stored_rows(rows), context);
  const std::uint64_t first_chunk_id = rows.first_chunk_id;
  std::vector<sql::Value> row;
  while (rows.first_chunk_id < rows.end_chunk_id && !consumer.is_full()) {
    context.access.check_interrupts();
    const std::string_view chunk = *session.row_chunks.find(rows.first_chunk_id);
    Decoder decoder(chunk.substr(rows.offset));
    row.resize(decoder.read_varint());
    std::string_view input = decoder.get_remaining_bytes();
    for (sql::Value& value : row) sql::read_stored_value(input, value);
    consumer.add_row(row);
    rows.offset = input.empty() ? 0 : chunk.size() - input.size();
    if (input.empty()) ++rows.first_chunk_id;
  }
  for (std::uint64_t id = first_chunk_id; id < rows.first_chunk_id; ++id) {
    session.row_chunks.erase(id);
  }
  return rows;
}

}  // namespace holdfast

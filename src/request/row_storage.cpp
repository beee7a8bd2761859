#include "request/row_storage.h"

#include <fmt/core.h>

#include "request/statement_binding.h"
#include "request/string_staging.h"
#include "sql/types/storage_encoding.h"

namespace holdfast {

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
  locked_rows_ = {};
  return pausing_ == Pausing::kNever || !is_consumer_full_;
}

[[gnu::noinline]] void StoringSink::store_row(std::span<const sql::Value> row) {
  append_encoded(chunk_, locked_rows_);
  append_varint(chunk_, row.size());
  for (const sql::Value& value : row) sql::append_stored_value(chunk_, value);
  store_chunk_if_full();
}

void StoringSink::append_spooled_row(sql::SpoolId spool_id, std::string_view row) {
  if (output_spool_id_ != spool_id) {
    finish_output_spool();
    output_spool_id_ = spool_id;
    output_spools_[spool_id].first_chunk_id = chunk_count_;
  }
  append_encoded(chunk_, row);
  store_chunk_if_full();
}

void StoringSink::finish_output_spool() {
  if (!output_spool_id_) return;
  if (!chunk_.empty()) store_chunk();
  output_spools_[*output_spool_id_].end_chunk_id = chunk_count_;
}

void StoringSink::keep_spool(sql::SpoolId spool_id) {
  if (const auto entry = input_spools_.find(spool_id); entry != input_spools_.end())
    entry->second.is_kept = true;
}

void StoringSink::rewind_spool(sql::SpoolId spool_id) {
  InputSpool& spool = input_spools_[spool_id];
  spool = {{spool.first_chunk_id, spool.unread_rows.end_chunk_id}, spool.first_chunk_id};
}

std::optional<std::string_view> StoringSink::read_spooled_row(sql::SpoolId spool_id) {
  InputSpool& spool = input_spools_[spool_id];
  SpooledRows& rows = spool.unread_rows;
  if (rows.first_chunk_id == rows.end_chunk_id) return std::nullopt;
  context_.access.check_interrupts();
  if (spool.chunk.empty())
    run_on_owner([&] { spool.chunk = *session_.row_chunks.find(rows.first_chunk_id); });
  Decoder decoder(spool.chunk.substr(rows.offset));
  const auto row = decoder.read_value<std::string_view>();
  rows.offset = spool.chunk.size() - decoder.get_remaining_bytes().size();
  if (decoder.is_at_end()) {
    ++rows.first_chunk_id;
    rows.offset = 0;
    spool.chunk = {};
  }
  return row;
}

Spools StoringSink::finish_spools() {
  finish_output_spool();
  if (output_spool_id_) {
    const std::uint64_t first_chunk_id = session_.counters->row_chunk_count;
    session_.counters.edit().row_chunk_count += std::exchange(chunk_count_, 0);
    for (auto& [spool_id, rows] : output_spools_) {
      rows.first_chunk_id += first_chunk_id;
      rows.end_chunk_id += first_chunk_id;
    }
  }
  for (const auto& [spool_id, spool] : input_spools_) {
    const SpooledRows& rows = spool.unread_rows;
    const std::uint64_t end_id = spool.is_kept ? rows.first_chunk_id : rows.end_chunk_id;
    for (std::uint64_t id = spool.first_chunk_id; id < end_id; ++id) session_.row_chunks.erase(id);
    if (spool.is_kept) output_spools_[spool_id] = rows;
  }
  return std::move(output_spools_);
}

void StoringSink::store_chunk_if_full() {
  if (chunk_.size() >= kChunkSize) {
    stage_string(environment_, session_, chunk_, &context_.access);
    store_chunk();
    if (stored_size_ > environment_.statement_memory_limit) {
      throw SqlException(
          {.sqlstate = sqlstate::kOutOfMemory,
           .message = "result exceeds the statement memory limit",
           .detail = fmt::format("Only a scan of one table in index order is streamed; other "
                                 "results are stored, up to statement_memory_limit ({} bytes).",
                                 environment_.statement_memory_limit),
           .hint = "Request the rows in several queries."});
    }
    session_.memory_charge.check_growth("session");
    context_.access.wait_for_stream_capacity();
  }
}

void StoringSink::store_chunk() {
  stored_size_ += chunk_.size();
  run_on_owner([&] {
    session_.row_chunks.edit(session_.counters->row_chunk_count + chunk_count_++) =
        std::exchange(chunk_, {});
    environment_.mark_changed(session_);
  });
}

void StoringSink::run_on_owner(absl::FunctionRef<void()> function) {
  context_.access.is_on_write_thread() ? environment_.directory.run_on_owner(session_.id, function)
                                       : function();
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

StoredRows read_stored_rows(Session& session, StoredRows rows, RowConsumer& consumer,
                            sql::ExecutionContext& context) {
  consumer.start_result(describe_stored_rows(rows), context);
  const std::uint64_t first_chunk_id = rows.first_chunk_id;
  std::vector<sql::Value> row;
  while (rows.first_chunk_id < rows.end_chunk_id && !consumer.is_full()) {
    context.access.check_interrupts();
    const std::string_view chunk = *session.row_chunks.find(rows.first_chunk_id);
    Decoder decoder(chunk.substr(rows.offset));
    const bool is_outdated =
        sql::has_written_locked_row(decoder.read_value<std::string_view>(), context.access);
    row.resize(decoder.read_varint());
    std::string_view input = decoder.get_remaining_bytes();
    for (sql::Value& value : row) sql::read_stored_value(input, value);
    if (!is_outdated) consumer.add_row(row);
    rows.offset = input.empty() ? 0 : chunk.size() - input.size();
    if (input.empty()) ++rows.first_chunk_id;
  }
  for (std::uint64_t id = first_chunk_id; id < rows.first_chunk_id; ++id) {
    session.row_chunks.erase(id);
  }
  return rows;
}

}  // namespace holdfast

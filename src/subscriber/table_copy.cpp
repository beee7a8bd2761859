#include "subscriber/table_copy.h"

#include <fmt/core.h>

#include <thread>

#include "common/thread_label.h"
#include "sql/types/pg_lsn.h"
#include "subscriber/quoting.h"
#include "subscriber/remote_publisher.h"

namespace holdfast::subscriber {
namespace {

constexpr std::size_t kMaxThreadCount = 2;

void relay_rows(PublisherConnection& source, LocalSession& target) {
  const auto send_message = [&](postgres::FrontendType type, std::string_view body) {
    std::string request;
    postgres::append_message(request, type, body);
    if (target.has_request()) target.wait_for_reply();
    target.send_request(std::move(request));
  };
  for (std::string rows; source.is_copying();) {
    rows += source.read_copy_data(std::chrono::milliseconds(100)).value_or("");
    std::string_view unsent = rows;
    for (; unsent.size() >= (source.is_copying() ? kChunkSize : 1);
         unsent.remove_prefix(std::min(unsent.size(), kChunkSize)))
      send_message(postgres::FrontendType::kCopyData, unsent.substr(0, kChunkSize));
    rows.erase(0, rows.size() - unsent.size());
  }
  send_message(postgres::FrontendType::kCopyDone, {});
  target.wait_for_reply();
}

// One thread's connections to both sides.
class TableCopier {
 public:
  TableCopier(const WorkerContext& context, const RemotePublisher::Snapshot& snapshot)
      : context_(context),
        position_(snapshot.position),
        publisher_(context.subscription, context.connection_string, context.is_cancelled),
        session_(context.login, context.is_cancelled) {
    publisher_.import_snapshot(snapshot);
  }

  // Returns false if DDL on either side has outdated the snapshot or `table`.
  bool copy_table(const LocalTable& table) try {
    if (!publisher_.lock_table(table.name)) return false;
    const std::string columns = publisher_.start_table_copy(table.name);
    session_.run_query(fmt::format("BEGIN; {}; COPY {} {} FROM STDIN", format_table_lock(table),
                                   quote_name(table.name),
                                   columns.empty() ? "" : "(" + columns + ")"));
    relay_rows(publisher_.get_connection(), session_);
    session_.run_query(
        context_.format_advance(context_.subscription.progress_ids_by_table_id.at(table.id),
                                "'0/0'", quote_literal(sql::format_lsn(position_))) +
        "; COMMIT");
    return true;
  } catch (const SqlException& exception) {
    if (!is_table_change(exception.get_error())) throw;
    return false;
  }

 private:
  const WorkerContext& context_;
  LogPosition position_;
  RemotePublisher publisher_;
  LocalSession session_;
};

// Adds the tables whose errors it has reported to `failed_ids`.
void copy_at_snapshot(const WorkerContext& context,
                      const std::vector<const LocalTable*>& pending_tables,
                      boost::synchronized_value<std::set<sql::ObjectId>>& failed_ids) {
  RemotePublisher exporter(context.subscription, context.connection_string, context.is_cancelled);
  const RemotePublisher::Snapshot snapshot = exporter.export_snapshot();
  std::atomic<std::size_t> next_index = 0;
  const auto copy_next_tables = [&] {
    const ThreadLabel label(context.format_label());
    std::optional<TableCopier> copier;
    for (std::size_t index = next_index++; index < pending_tables.size(); index = next_index++) {
      const LocalTable& table = *pending_tables[index];
      (*context.status)->copied_table_ids.insert(table.id);
      try {
        check_cancellation(context.is_cancelled);
        if (!copier) copier.emplace(context, snapshot);
        if (!copier->copy_table(table)) copier.reset();
      } catch (SqlException& exception) {
        exception.get_error().context = "copying " + quote_name(table.name);
        context.report_error(exception.get_error(), &sql::SubscriptionStatus::copy_error_count);
        copier.reset();
        failed_ids->insert(table.id);
      }
      (*context.status)->copied_table_ids.erase(table.id);
    }
  };
  std::vector<std::future<void>> threads;
  while (threads.size() < kMaxThreadCount)
    threads.push_back(std::async(std::launch::async, copy_next_tables));
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace

bool copy_tables(const WorkerContext& context, LocalSession& session) {
  for (boost::synchronized_value<std::set<sql::ObjectId>> failed_ids;;) {
    const LocalTables tables = read_local_tables(session, context.subscription.id);
    std::vector<const LocalTable*> pending_tables;
    for (const auto& [name, table] : tables) {
      if (table.progress == LogPosition{} && !failed_ids->contains(table.id) &&
          context.subscription.progress_ids_by_table_id.contains(table.id))
        pending_tables.push_back(&table);
    }
    if (pending_tables.empty()) return failed_ids->empty();
    copy_at_snapshot(context, pending_tables, failed_ids);
  }
}

}  // namespace holdfast::subscriber

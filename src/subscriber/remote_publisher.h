#pragma once

#include "sql/subscription_host.h"
#include "subscriber/publisher_connection.h"

namespace holdfast::subscriber {

// The commands that one subscription sends to its publisher: PostgreSQL 12 or later, or Holdfast.
class RemotePublisher final : public sql::Publisher {
 public:
  struct Snapshot {
    std::string name;
    LogPosition position;  // It sees the commits before this position.
  };

  RemotePublisher(sql::SubscriptionDefinition subscription, const std::string& connection_string,
                  const std::atomic<bool>& is_cancelled)
      : subscription_(std::move(subscription)),
        connection_(connection_string, subscription_.name, is_cancelled) {}

  std::vector<std::string> list_missing_publications() override;
  std::set<sql::QualifiedName> list_tables() override;
  std::map<sql::QualifiedName, sql::SequencePosition> read_sequences(
      const std::set<sql::QualifiedName>& names) override;
  bool has_slot() override;
  bool create_slot() override;
  void terminate_sender() override;
  void check_slot_droppable() override;
  void drop_slot_if_present() override;

  LogPosition read_confirmed_position();
  void start_stream(LogPosition position);

  // The result is valid until the next call.
  Snapshot export_snapshot();
  void import_snapshot(const Snapshot& snapshot);
  // Keeps DDL from the table until the connection ends. Returns false if earlier DDL has left the
  // imported snapshot unable to read the table's rows.
  bool lock_table(const sql::QualifiedName& name);
  // Starts a COPY of the published rows, and returns its quoted columns.
  std::string start_table_copy(const sql::QualifiedName& name);

  [[nodiscard]] PublisherConnection& get_connection() { return connection_; }

 private:
  [[nodiscard]] std::string format_publication_literals() const;
  [[nodiscard]] std::string format_slot_query(std::string_view columns) const;

  sql::SubscriptionDefinition subscription_;
  PublisherConnection connection_;
};

}  // namespace holdfast::subscriber

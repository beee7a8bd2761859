#pragma once

#include <array>
#include <functional>
#include <span>

#include "simulation/reply_checker.h"
#include "support/seeded_random.h"

namespace holdfast::testing {

enum class RequestMode : std::uint8_t {
  kSingleRequest,  // A pipeline is one request, so its latency is that of the request.
  kManyRequests,   // Adds separate preparation, Flush and row limits.
};

// Runs the statements of one session with the message sequences of PostgreSQL drivers. It chooses
// at random among:
//
//   protocol     Query with literals, or Parse, Bind and Execute
//   statement    unnamed, or named in a small cache whose names are closed and reused
//   types        unspecified, declared in Parse, or taken from ParameterDescription
//   formats      text or binary, for each parameter and for the result
//   Describe     of the statement, the portal, both or neither
//   portal       unnamed or named, run whole or a few rows at a time
class SqlDriver {
 public:
  // Sends one request and returns its whole reply.
  using ExchangeFunction = std::function<std::string(std::string_view payload)>;

  SqlDriver(SeededRandom& random, RequestMode mode, ExchangeFunction exchange_messages)
      : random_(random), mode_(mode), exchange_messages_(std::move(exchange_messages)) {}

  // No Sync separates the statements, so an error skips the remaining ones. Throws
  // ProtocolViolation.
  QueryResult run_pipeline(std::span<const SqlStatement> statements);

 private:
  struct PreparedStatement {
    std::string name;
    std::string text;
    std::vector<std::uint32_t> parameter_oids;  // Empty if the driver does not know them.
  };

  void append_simple_query(std::span<const SqlStatement> statements);
  void append_extended_query(std::span<const SqlStatement> statements);
  // Returns null if the statement was prepared in a request of its own, which failed.
  const PreparedStatement* prepare_statement(const SqlStatement& statement);
  void append_bind(const SqlStatement& statement, const PreparedStatement& prepared,
                   const std::string& portal_name, postgres::Format result_format);
  void execute_statement(const SqlStatement& statement, const PreparedStatement& prepared);
  void append_close(postgres::ObjectKind kind, const std::string& name);
  void append_sync();
  // Ends the request with Flush, or with Sync if that leaves the pipeline's meaning unchanged.
  void send_intermediate_request();
  void send_request();

  SeededRandom& random_;
  RequestMode mode_;
  ExchangeFunction exchange_messages_;
  PreparedStatement unnamed_statement_;
  std::array<PreparedStatement, 8> named_statements_;
  ColumnsByText known_columns_;
  std::uint64_t portal_count_ = 0;
  bool is_in_transaction_ = false;  // At the start of the pipeline.

  // Of the pipeline in progress.
  std::optional<ReplyChecker> checker_;
  std::string request_;
  std::size_t statement_count_ = 0;
  std::vector<PreparedStatement*> parsed_statements_;
};

}  // namespace holdfast::testing

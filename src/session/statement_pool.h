#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>

#include <vector>

#include "common/encoding.h"
#include "sql/sql_processor.h"

namespace holdfast {

// The settings and the clock with which a statement's literals were read. As in PostgreSQL, they
// keep these values until DDL or the search path makes the statement be analyzed again.
struct LiteralAnalysis {
  std::string time_zone_name;
  bool is_day_first = false;
  WallTime transaction_time;
  std::uint64_t dependency_hash = 0;  // sql::StatementAnalysis::literal_dependency_hash

  friend bool operator==(const LiteralAnalysis&, const LiteralAnalysis&) = default;
};

// A statement and the types that were resolved for it. Immutable. Field order is part of the stream
// format.
struct StatementSource {
  std::string text;       // Holds no statement or one.
  bool is_inner = false;  // The statement is the query of the DECLARE or PREPARE in `text`.
  std::vector<sql::TypeId> parameter_types;  // A domain has its own OID.
  // The types that Describe reports, or empty if they are the same. It reports the base type of a
  // domain that the client has not named, because any driver can encode that.
  std::vector<sql::TypeId> reported_types;
  // The result that the client was told of; a plan must not change it.
  std::optional<std::vector<sql::ResultColumn>> promised_columns;
  std::optional<LiteralAnalysis> literal_analysis;  // Absent if no literal depends on it.
  std::optional<KeyParameter> key_parameter;        // Lets a gateway choose the pair.
  // Never replaced once set, because a suspended task of any session may refer to it.
  Transient<std::optional<sql::Statement>> statement;
};
using StatementPointer = std::shared_ptr<const StatementSource>;

// Lets the sessions of a node share equal prepared statements, so that there is one copy in memory
// and in the CPU cache. An entry lasts as long as a pointer to it, which must not outlive the pool.
class StatementPool {
 public:
  StatementPool() = default;
  StatementPool(const StatementPool&) = delete;
  StatementPool& operator=(const StatementPool&) = delete;

  // Returns the entry that equals `source`, creating it if necessary.
  [[nodiscard]] StatementPointer intern_source(StatementSource source);

 private:
  struct Entry;
  struct ContentHash {
    std::size_t operator()(const StatementSource* source) const;
  };
  struct ContentEqual {
    bool operator()(const StatementSource* left, const StatementSource* right) const;
  };

  absl::flat_hash_map<const StatementSource*, std::weak_ptr<const StatementSource>, ContentHash,
                      ContentEqual>
      entries_;
};

}  // namespace holdfast

#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "txn/log_position.h"

// The messages of version 1 of the pgoutput protocol.
namespace holdfast::logical::pgoutput {

using RelationId = std::uint32_t;

struct Begin {
  LogPosition commit_position{};
};

struct Commit {
  LogPosition commit_position{};
  LogPosition end_position{};
};

struct Column {
  std::string name;
  bool is_identity = false;  // Part of the replica identity.
};

struct Relation {
  RelationId id = 0;
  std::string schema;
  std::string name;
  std::vector<Column> columns;
  bool has_full_identity = false;  // Otherwise no two of its rows have the same one.
};

struct Field {
  enum class Kind : char { kNull = 'n', kUnchanged = 'u', kText = 't', kBinary = 'b' };

  Kind kind;
  std::string_view bytes;

  bool operator==(const Field&) const = default;
};

using Tuple = std::vector<Field>;

struct RowChange {
  enum class Kind : char { kInsert = 'I', kUpdate = 'U', kDelete = 'D' };

  Kind kind;
  RelationId relation_id = 0;
  std::optional<Tuple> old_tuple;  // An update omits it if the replica identity is unchanged.
  std::optional<Tuple> new_tuple;
};

struct Truncation {
  std::vector<RelationId> relation_ids;
  bool is_restart_identity = false;
};

// An origin, a type or a logical message.
struct Annotation {};

using Message = std::variant<Begin, Commit, Relation, RowChange, Truncation, Annotation>;

// The result points into `payload`. Throws 08P01.
Message decode_message(std::string_view payload);

}  // namespace holdfast::logical::pgoutput

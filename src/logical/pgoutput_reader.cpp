#include "logical/pgoutput_reader.h"

#include "logical/stream_messages.h"

namespace holdfast::logical::pgoutput {
namespace {

using postgres::FieldReader;

constexpr std::size_t kTimeSize = 8;

Tuple read_tuple(FieldReader& reader) {
  using enum Field::Kind;
  Tuple tuple;
  for (auto count = reader.read_integer<std::uint16_t>(); count > 0; --count) {
    Field& field = tuple.emplace_back(Field{Field::Kind{reader.read_integer<char>()}});
    if (field.kind == kText || field.kind == kBinary) {
      field.bytes = reader.read_bytes(reader.read_integer<std::uint32_t>());
    } else if (field.kind != kNull && field.kind != kUnchanged) {
      reader.throw_malformed("a value has an unknown kind");
    }
  }
  return tuple;
}

RowChange read_row_change(RowChange::Kind kind, FieldReader& reader) {
  RowChange change{kind, reader.read_integer<RelationId>()};
  char tag = reader.read_integer<char>();
  if (kind != RowChange::Kind::kInsert && (tag == 'K' || tag == 'O')) {
    change.old_tuple = read_tuple(reader);
    if (kind == RowChange::Kind::kDelete) return change;
    tag = reader.read_integer<char>();
  }
  if (kind == RowChange::Kind::kDelete || tag != 'N')
    reader.throw_malformed("a tuple has an unexpected tag");
  change.new_tuple = read_tuple(reader);
  return change;
}

Relation read_relation(FieldReader& reader) {
  Relation relation{reader.read_integer<RelationId>(), std::string(reader.read_string()),
                    std::string(reader.read_string())};
  relation.has_full_identity = reader.read_integer<char>() == 'f';
  for (auto count = reader.read_integer<std::uint16_t>(); count > 0; --count) {
    const bool is_identity = (reader.read_integer<std::uint8_t>() & 1) != 0;
    relation.columns.push_back({std::string(reader.read_string()), is_identity});
    reader.read_bytes(2 * sizeof(std::uint32_t));  // The type and its modifier.
  }
  return relation;
}

Truncation read_truncation(FieldReader& reader) {
  auto count = reader.read_integer<std::uint32_t>();
  Truncation truncation{.is_restart_identity = (reader.read_integer<std::uint8_t>() & 2) != 0};
  for (; count > 0; --count) truncation.relation_ids.push_back(reader.read_integer<RelationId>());
  return truncation;
}

}  // namespace

Message decode_message(std::string_view payload) {
  FieldReader reader("pgoutput", payload);
  Message message;
  switch (const char type = reader.read_integer<char>()) {
    case 'B':
      message = Begin{read_position(reader)};
      reader.read_bytes(kTimeSize + sizeof(std::uint32_t));
      break;
    case 'C':
      reader.read_bytes(1);
      message = Commit{read_position(reader), read_position(reader)};
      reader.read_bytes(kTimeSize);
      break;
    case 'R':
      message = read_relation(reader);
      break;
    case 'I':
    case 'U':
    case 'D':
      message = read_row_change(RowChange::Kind{type}, reader);
      break;
    case 'T':
      message = read_truncation(reader);
      break;
    case 'O':
    case 'Y':
    case 'M':
      return Annotation{};
    default:
      reader.throw_malformed("the type is unknown");
  }
  reader.check_end();
  return message;
}

}  // namespace holdfast::logical::pgoutput

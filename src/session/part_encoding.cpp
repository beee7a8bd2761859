#include "session/part_encoding.h"

namespace holdfast {

bool PartEncoder::append_reference(std::string& output, std::string_view bytes,
                                   std::size_t max_size) {
  const std::optional<std::uint32_t> index =
      dictionary_ != nullptr ? dictionary_->intern_string(bytes, max_size) : std::nullopt;
  append_encoded(output, index);
  if (index) referenced_size_ += bytes.size();
  return index.has_value();
}

void PartEncoder::append_value(std::string& output, const StatementPointer& source) {
  source_buffer_.clear();
  if (source->text.size() < StreamDictionary::kMaxStringSize)
    append_encoded(source_buffer_, *source);
  if (!append_reference(output, source_buffer_)) append_value(output, *source);
}

void PartDecoder::read_into(Decoder& decoder, StatementPointer& source) {
  if (const auto index = decoder.read_value<std::optional<std::uint32_t>>()) {
    source = dictionary_.get_statement(*index, pool_);
    referenced_size_ += dictionary_.get_string(*index).size();
    return;
  }
  StatementSource content;
  read_into(decoder, content);
  source = pool_.intern_source(std::move(content));
}

void PartEncoder::append_value(std::string& output, const Portal& portal) {
  boost::pfr::for_each_field(portal, [&](const auto& field) { append_value(output, field); });
}

void PartDecoder::read_into(Decoder& decoder, Portal& portal) {
  boost::pfr::for_each_field(portal, [&](auto& field) { read_into(decoder, field); });
}

void PartEncoder::append_value(std::string& output, const sql::OpenQuery& query) {
  append_encoded(output, query.plan != nullptr);
  if (query.plan == nullptr) return;
  if (!append_reference(output, *query.plan, StreamDictionary::kMaxPlanSize))
    append_value(output, query.plan);
  append_value(output, query.literals);
}

void PartDecoder::read_into(Decoder& decoder, sql::OpenQuery& query) {
  query = {};
  if (!decoder.read_value<bool>()) return;
  if (const auto index = decoder.read_value<std::optional<std::uint32_t>>()) {
    query.plan = dictionary_.get_shared_string(*index);
    referenced_size_ += query.plan->size();
  } else {
    read_into(decoder, query.plan);
  }
  read_into(decoder, query.literals);
}

void PartDecoder::read_into(Decoder& decoder, sql::SharedBytes& bytes) {
  std::string content;
  read_into(decoder, content);
  bytes = std::make_shared<const std::string>(std::move(content));
}

void PartEncoder::append_value(std::string& output, const IdleStatement& statement) {
  append_encoded(output, statement.sequence_number);
  if (!append_reference(output, statement.text)) append_encoded(output, statement.text);
}

void PartDecoder::read_into(Decoder& decoder, IdleStatement& statement) {
  decoder.read_into(statement.sequence_number);
  const auto index = decoder.read_value<std::optional<std::uint32_t>>();
  statement.text = index ? dictionary_.get_string(*index) : decoder.read_value<std::string_view>();
}

void PartEncoder::append_value(std::string& output, const RequestProgress& progress) {
  std::uint64_t mask = 0;
  boost::pfr::for_each_field(progress, [&]<typename T>(const T& field, std::size_t index) {
    mask |= std::uint64_t{field != T{}} << index;
  });
  Encoder encoder(output);
  encoder.write_value(mask);
  boost::pfr::for_each_field(progress, [&](const auto& field, std::size_t index) {
    if (((mask >> index) & 1) != 0) encoder.write_value(field);
  });
  encoder.flush_buffer();
}

void PartDecoder::read_into(Decoder& decoder, RequestProgress& progress) {
  const std::uint64_t mask = decoder.read_varint();
  boost::pfr::for_each_field(progress, [&]<typename T>(T& field, std::size_t index) {
    field = ((mask >> index) & 1) != 0 ? decoder.read_value<T>() : T{};
  });
}

}  // namespace holdfast

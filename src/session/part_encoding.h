#pragma once

// The encoding of the values in the containers of mirrored.h. It is that of common/encoding.h,
// except for references to staged strings and to the dictionary, and for RequestProgress.

#include <string>

#include "session/session_state.h"
#include "session/stream_dictionary.h"

namespace holdfast {

class PartEncoder {
 public:
  // The encoding has no references to an argument that is null.
  PartEncoder(StreamDictionary* dictionary, StagedStrings* staged)
      : dictionary_(dictionary), staged_(staged) {}

  template <typename T>
  void append_value(std::string& output, const T& value) {
    staged_ != nullptr ? staged_->append_value(output, value) : append_encoded(output, value);
  }
  void append_value(std::string& output, const StatementPointer& source);
  void append_value(std::string& output, const Portal& portal);
  void append_value(std::string& output, const sql::OpenQuery& query);
  void append_value(std::string& output, const sql::SharedBytes& bytes) {
    append_value(output, *bytes);
  }
  void append_value(std::string& output, const IdleStatement& statement);
  // A mask, and the fields that differ from their defaults.
  static void append_value(std::string& output, const RequestProgress& progress);

  // Increases by the size of each string that a reference replaces.
  [[nodiscard]] std::size_t get_referenced_size() const {
    return referenced_size_ + (staged_ != nullptr ? staged_->get_referenced_size() : 0);
  }

 private:
  // Appends an optional index. Returns false if it is absent, so that the value must follow.
  bool append_reference(std::string& output, std::string_view bytes,
                        std::size_t max_size = StreamDictionary::kMaxStringSize);

  StreamDictionary* dictionary_;
  StagedStrings* staged_;
  std::size_t referenced_size_ = 0;
  std::string source_buffer_;
};

class PartDecoder {
 public:
  PartDecoder(const StreamDictionary& dictionary, StagedStrings& staged, StatementPool& pool)
      : dictionary_(dictionary), staged_(staged), pool_(pool) {}

  template <typename T>
  void read_into(Decoder& decoder, T& value) {
    staged_.read_into(decoder, value);
  }
  void read_into(Decoder& decoder, StatementPointer& source);
  void read_into(Decoder& decoder, Portal& portal);
  void read_into(Decoder& decoder, sql::OpenQuery& query);
  void read_into(Decoder& decoder, sql::SharedBytes& bytes);
  void read_into(Decoder& decoder, IdleStatement& statement);
  static void read_into(Decoder& decoder, RequestProgress& progress);

  [[nodiscard]] std::size_t get_referenced_size() const {
    return referenced_size_ + staged_.get_referenced_size();
  }

 private:
  const StreamDictionary& dictionary_;
  StagedStrings& staged_;
  StatementPool& pool_;
  std::size_t referenced_size_ = 0;
};

}  // namespace holdfast

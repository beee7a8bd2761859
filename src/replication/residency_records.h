#pragma once

// Buffer pool residency hints in the stream. The engine ignores these records.

#include "storage/page_store.h"
#include "stream/record_writer.h"

namespace holdfast {

inline void append_residency_record(RecordWriter& writer, const ResidencyHint& hint) {
  writer.append_record(RecordClass::kResidency, hint);
}

// Throws DecodeError on invalid input.
inline void apply_residency_records(PageStore& store, std::string_view records) {
  for (Decoder decoder(records); !decoder.is_at_end();) {
    const auto record = decoder.read_value<Record>();
    if (record.record_class == RecordClass::kResidency) {
      store.apply_residency_hint(decode_value<ResidencyHint>(record.body));
    }
  }
}

}  // namespace holdfast

#pragma once

// Buffer pool residency in the stream. The engine ignores these records.

#include <variant>

#include "storage/page_store.h"
#include "stream/record_writer.h"

namespace holdfast {

// The hints between these two records name every leaf in the primary's buffer pool.
struct ResidencyReportStart {};
struct ResidencyReportEnd {};

using ResidencyRecord = std::variant<ResidencyHint, ResidencyReportStart, ResidencyReportEnd>;

inline void append_residency_record(RecordWriter& writer, const ResidencyRecord& record) {
  writer.append_record(RecordClass::kResidency, record);
}

}  // namespace holdfast

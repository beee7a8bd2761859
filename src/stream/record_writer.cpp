#include "stream/record_writer.h"

namespace holdfast {

void RecordWriter::start_frame(Lsn lsn) {
  lsn_ = lsn;
  records_.clear();
  is_pending_ = is_urgent_ = false;
  requires_sync_ = false;
}

std::string extract_durable_records(std::string_view records) {
  std::string durable_records;
  for (Decoder decoder(records); !decoder.is_at_end();) {
    const auto record = decoder.read_value<Record>();
    if (is_durable(record.record_class)) append_encoded(durable_records, record);
  }
  return durable_records;
}

}  // namespace holdfast

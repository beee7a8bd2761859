#include "txn/record_prefetcher.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace holdfast {

std::size_t prefetch_for_records(const TransactionManager& manager, std::string_view records) {
  constexpr std::size_t kMaxRecordCount = 128;
  boost::container::static_vector<TreeKey, 16> keys;
  std::size_t record_count = 0;
  for (Decoder decoder(records);
       !decoder.is_at_end() && record_count < kMaxRecordCount && keys.size() < keys.capacity();
       ++record_count) {
    const auto record = decoder.read_value<Record>();
    if (record.record_class == RecordClass::kLock) {
      manager.prefetch_session(Decoder(record.body).read_value<SessionId>());
    } else if (record.record_class == RecordClass::kData) {
      const auto data_record = decode_value<DataRecord>(record.body);
      const auto* write = std::get_if<WriteRecord>(&data_record);
      const auto is_close = [&](const TreeKey& key) {
        return key.tree_id == write->tree_id && are_keys_close(key.key, write->key);
      };
      if (write != nullptr && std::ranges::none_of(keys, is_close))
        keys.push_back({write->tree_id, write->key});
    }
  }
  if (keys.size() > 1) manager.versions.get_pages().prefetch_entries(keys);
  return record_count;
}

}  // namespace holdfast

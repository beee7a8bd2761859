#include "failover/stored_log.h"

#include <algorithm>

#include "storage/page_file.h"

namespace holdfast {
namespace {

// The store is opened only to read its metadata.
constexpr std::size_t kBufferPoolSize = std::size_t{16} << 20;

std::string read_metadata(Scheduler& scheduler, Disk& disk) {
  if (std::ranges::count(disk.list_files(), storage::kDataFileName) == 0) return {};
  PageStore store(scheduler, disk, {.buffer_pool_size = kBufferPoolSize});
  return take_checkpoint_head(store);
}

}  // namespace

StoredLog read_stored_log(Scheduler& scheduler, Network& network, Disk& disk, Random& random,
                          const ReplicaOptions& options) try {
  const std::string metadata = read_metadata(scheduler, disk);
  if (metadata.empty()) return {.log = {.condition = DataCondition::kEmpty}};
  const CheckpointMetadata checkpoint = decode_checkpoint_metadata(metadata);
  NodeContext context = make_node_context(scheduler, network, disk, random, options);
  const LocalLog log(context, checkpoint);
  return {checkpoint.pair_name, log.get_description()};
} catch (const std::runtime_error& error) {
  options.logger->warn("cannot read the data directory: {}", error.what());
  return {.log = {.condition = DataCondition::kCorrupt}};
}

std::unique_ptr<LocalLog> open_stored_log(NodeContext& context) {
  const std::string metadata = read_metadata(context.scheduler, context.disk);
  if (metadata.empty()) return nullptr;
  return std::make_unique<LocalLog>(context, decode_checkpoint_metadata(metadata));
}

}  // namespace holdfast

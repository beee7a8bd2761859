#include "gateway/client_id_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

namespace holdfast {
namespace {

// A gateway may start beside draining ones with the same options.
constexpr int kFileCount = 4;

struct ClientEntry {
  PairId pair_id;
  ClientId client_id;
};

}  // namespace

ClientIdFile::ClientIdFile(const std::filesystem::path& path_prefix, SharedGatewayState& state) {
  // The sessions of an earlier serving process of this gateway continue.
  if (const auto descriptors = state.list_kept_descriptors(); descriptors.contains(kDescriptorName))
    descriptor_ = descriptors.at(kDescriptorName);
  for (int index = 0; index < kFileCount && !path_prefix.empty(); ++index) {
    const std::string path = fmt::format("{}.clients{}", path_prefix.string(), index);
    FileDescriptor file(open(path.c_str(),
                             O_RDWR | O_APPEND | O_CLOEXEC | (descriptor_ < 0 ? O_CREAT : 0),
                             S_IRUSR | S_IWUSR));
    if (flock(file.get_value(), LOCK_EX | LOCK_NB) != 0) continue;
    for (ClientEntry entry{}; read(file.get_value(), &entry, sizeof(entry)) == sizeof(entry);)
      ended_clients_.emplace(entry.pair_id, entry.client_id);
    if (descriptor_ >= 0) continue;
    descriptor_ = file.release_value();
    state.keep_descriptor(kDescriptorName, descriptor_);
  }
  if (descriptor_ >= 0 && ftruncate(descriptor_, 0) != 0)
    spdlog::debug("cannot empty the file of client ids: error {}", errno);
}

void ClientIdFile::add_client(PairId pair_id, ClientId client_id) const {
  const ClientEntry entry{pair_id, client_id};
  if (descriptor_ >= 0 && write(descriptor_, &entry, sizeof(entry)) < 0)
    spdlog::debug("cannot store a client id: error {}", errno);
}

std::vector<ClientId> ClientIdFile::list_ended_clients(PairId pair_id) const {
  std::vector<ClientId> client_ids;
  for (auto [entry, end] = ended_clients_.equal_range(pair_id); entry != end; ++entry)
    client_ids.push_back(entry->second);
  return client_ids;
}

}  // namespace holdfast

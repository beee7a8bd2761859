#include "gateway/client_id_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <thread>

namespace holdfast {
namespace {

// A gateway may start beside draining ones with the same options.
constexpr int kFileCount = 4;
// Each upgrade adds the ids of its clients.
constexpr off_t kMaxSharedFileSize = off_t{1} << 20;

constexpr std::chrono::seconds kMaxExitWaitTime{1};

// The first entry of a file has no pair, and the process id of the supervisor as its client id.
struct ClientEntry {
  PairId pair_id;
  ClientId client_id;
};

// A serving process keeps the lock until it has exited, which is later than its supervisor.
bool try_lock_file(int descriptor) {
  const auto deadline = std::chrono::steady_clock::now() + kMaxExitWaitTime;
  while (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    ClientEntry entry{};
    const bool has_lost_supervisor =
        pread(descriptor, &entry, sizeof(entry), 0) == sizeof(entry) && entry.pair_id == PairId{} &&
        kill(static_cast<pid_t>(entry.client_id), 0) != 0 && errno == ESRCH;
    if (!has_lost_supervisor || std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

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
    if (!try_lock_file(file.get_value())) continue;
    for (ClientEntry entry{}; read(file.get_value(), &entry, sizeof(entry)) == sizeof(entry);)
      ended_clients_.emplace(entry.pair_id, entry.client_id);
    if (descriptor_ >= 0) continue;
    descriptor_ = file.release_value();
    state.keep_descriptor(kDescriptorName, descriptor_);
  }
  // The clients of a draining serving process still have sessions.
  const bool is_shared =
      std::ranges::any_of(state.draining_process_ids, [](pid_t id) { return id != 0; });
  if (const off_t size = lseek(descriptor_, 0, SEEK_END);
      is_shared && size > 0 && size < kMaxSharedFileSize)
    return;
  if (descriptor_ >= 0 && ftruncate(descriptor_, 0) != 0)
    spdlog::debug("cannot empty the file of client ids: error {}", errno);
  add_client({}, static_cast<ClientId>(getppid()));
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

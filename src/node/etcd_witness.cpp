#include "node/etcd_witness.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <tuple>

#include "fleet/directory.h"

namespace holdfast {
namespace {

std::string make_witness_key(PairId pair_id) {
  return "/holdfast/witnesses/" + format_pair_id(pair_id);
}

std::optional<EtcdWitness> parse_witness(const StoredValue& stored) try {
  if (stored.revision == 0) return std::nullopt;
  const Configuration record = parse_configuration(stored.value);
  const nlohmann::json position = nlohmann::json::parse(stored.value).at("last_commit");
  return EtcdWitness{record, {record.data_id, {position.at(0), position.at(1)}, "etcd"}};
} catch (const std::exception& error) {
  spdlog::debug("ignoring the copy of a record in etcd: {}", error.what());
  return std::nullopt;
}

bool supersedes_witness(const Configuration& record, const LogDescription& log,
                        const EtcdWitness& witness) {
  const Position position = witness.last_commit.position;
  if (is_binding(witness.last_commit, record) && log.lacks_position(position)) return false;
  return std::tuple(record.forced_epoch, log.published_lsn, record.version) >
         std::tuple(witness.record.forced_epoch, position.lsn, witness.record.version);
}

}  // namespace

std::optional<EtcdWitness> fetch_witness(EtcdClient& etcd, PairId pair_id) {
  return parse_witness(etcd.read_value(make_witness_key(pair_id)));
}

void update_witness(EtcdClient& etcd, const Configuration& record, const LogDescription& log) {
  const std::string key = make_witness_key(record.pair_id);
  const StoredValue stored = etcd.read_value(key);
  const std::optional<EtcdWitness> witness = parse_witness(stored);
  if (witness && !supersedes_witness(record, log, *witness)) return;
  auto document = nlohmann::ordered_json::parse(format_configuration(record));
  const Position position = log.get_published_position();
  document["last_commit"] = {position.epoch, position.lsn};
  etcd.compare_and_swap(key, stored, document.dump());
}

}  // namespace holdfast

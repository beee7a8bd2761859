#include "sql/distribution/distribution_context.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/digest.h"
#include "distributed/routing_messages.h"

namespace holdfast::sql {
namespace {

// Ids that only one pair has, as for a rebuilt index, must not equal a later choice of the first.
constexpr TreeId kFirstLocalId{std::uint32_t{1} << 31};

}  // namespace

std::optional<ShardKeyKind> find_shard_key_kind(TypeId type) {
  if (type == TypeId::kInt2 || type == TypeId::kInt4 || type == TypeId::kInt8) {
    return ShardKeyKind::kInteger;
  }
  if (type == TypeId::kText || type == TypeId::kVarchar) return ShardKeyKind::kText;
  return type == TypeId::kUuid ? std::optional(ShardKeyKind::kUuid) : std::nullopt;
}

void check_transfer_size(std::size_t size) {
  if (size > kMaxTransferSize) throw SqlException(make_transfer_size_error());
}

void throw_not_distributable(std::string_view feature, std::string hint) {
  throw SqlException(
      {.sqlstate = sqlstate::kFeatureNotSupported,
       .message = fmt::format("{} is not supported in a distributed database", feature),
       .hint = std::move(hint)});
}

PairIndex DistributionContext::find_owner(const Value& key) const {
  return get_shard_owner(key.get_kind() == Value::Kind::kInteger
                             ? hash_integer_key(key.get_integer())
                             : hash_string_key(key.get_string()),
                         pair_count_);
}

void DistributionContext::start_step(bool is_redirected) {
  if (role_ == Role::kParticipant) role_ = Role::kOrigin;
  is_redirected_ = is_redirected;
  operations_.clear();
  first_open_index_ = row_change_size_ = 0;
  gathered_results_.reset();
}

void DistributionContext::require_pair(PairIndex pair) {
  if (pair == own_pair_) return;
  required_pair_ = pair;
  throw_sql_error(is_origin() ? sqlstate::kWrongPair : sqlstate::kFeatureNotSupported,
                  "statement must run on another pair of the database");
}

void DistributionContext::require_locks() {
  throw_sql_error(sqlstate::kLocksRequired, "statement must run under two-phase locking");
}

std::span<const std::string_view> DistributionContext::require_rows(RemoteOperation query) {
  if (gathered_results_) return *gathered_results_;
  operations_ = {{std::nullopt, std::move(query)}};
  throw_sql_error(sqlstate::kRowsRequired, "statement needs the rows of other pairs");
}

void DistributionContext::add_operation(RemoteOperation operation) {
  if (!is_origin() || pair_count_ == 1) return;
  operations_.push_back({std::nullopt, std::move(operation)});
  end_row_batches();
}

// The changes of one statement to different tables need no order.
void DistributionContext::add_row_change(std::optional<PairIndex> pair, const RowChange& change) {
  if (pair_count_ == 1) return;
  const std::span open_batches = std::span(operations_).subspan(first_open_index_);
  const auto batch = std::ranges::find(open_batches, pair, &AddressedOperation::pair);
  AddressedOperation& target =
      batch != open_batches.end()
          ? *batch
          : operations_.emplace_back(AddressedOperation{pair, RowBatch{first_open_index_}});
  std::string& changes = std::get<RowBatch>(target.operation).changes;
  const std::size_t earlier_size = changes.size();
  append_encoded(changes, change);
  check_transfer_size(row_change_size_ += changes.size() - earlier_size);
}

template <typename Choice>
Choice DistributionContext::record_or_repeat(std::vector<Choice>& choices, Choice own_choice) {
  if (is_origin()) return choices.emplace_back(std::move(own_choice));
  if (choices.empty()) {
    throw_sql_error(sqlstate::kInternalError,
                    "the catalog of this pair differs from that of the database's first pair");
  }
  Choice choice = std::move(choices.front());
  choices.erase(choices.begin());
  return choice;
}

void DistributionContext::add_copied_value(std::string_view key, std::string_view value) const {
  Digest digest;
  digest.add_values(key, value);
  ddl_choices->copied_value_hash += digest.get_hash();
}

std::string DistributionContext::choose_salt(std::string random_salt) {
  return record_or_repeat(ddl_choices->password_salts, std::move(random_salt));
}

TreeId DistributionContext::choose_id(TreeId next_id) {
  if (is_in_ddl()) return record_or_repeat(ddl_choices->object_ids, next_id);
  return own_pair_ == kFirstPair ? next_id : std::max(next_id, kFirstLocalId);
}

}  // namespace holdfast::sql

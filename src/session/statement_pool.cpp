#include "session/statement_pool.h"

#include <absl/hash/hash.h>

#include <tuple>
#include <utility>

namespace holdfast {
namespace {

auto get_content(const StatementSource& source) {
  return std::tie(source.text, source.is_inner, source.parameter_types, source.reported_types,
                  source.promised_columns, source.literal_analysis, source.key_parameter);
}

}  // namespace

struct StatementPool::Entry {
  Entry(StatementPool& owner, StatementSource content) : pool(owner), source(std::move(content)) {}
  ~Entry() { pool.entries_.erase(&source); }

  StatementPool& pool;
  const StatementSource source;
};

std::size_t StatementPool::ContentHash::operator()(const StatementSource* source) const {
  return absl::HashOf(source->text, source->parameter_types,
                      source->literal_analysis
                          ? source->literal_analysis->transaction_time.time_since_epoch().count()
                          : 0);
}

bool StatementPool::ContentEqual::operator()(const StatementSource* left,
                                             const StatementSource* right) const {
  return left == right || get_content(*left) == get_content(*right);
}

StatementPointer StatementPool::intern_source(StatementSource source) {
  if (const auto entry = entries_.find(&source); entry != entries_.end()) {
    return entry->second.lock();
  }
  const auto entry = std::make_shared<const Entry>(*this, std::move(source));
  StatementPointer pointer(entry, &entry->source);
  entries_.emplace(pointer.get(), pointer);
  return pointer;
}

}  // namespace holdfast

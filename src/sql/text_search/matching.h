#pragma once

#include <array>

#include "sql/functions/function.h"
#include "sql/text_search/documents.h"

namespace holdfast::sql {

bool matches_query(const SearchDocument& document, const SearchQuery& query,
                   const CallContext& context);

struct RankOptions {
  std::array<float, 4> weights = {0.1F, 0.2F, 0.4F, 1.0F};  // Indexed by WordPosition::weight.
  std::int64_t normalization_mask = 0;
};

// These two are ts_rank() and ts_rank_cd().
float compute_rank(const SearchDocument& document, const SearchQuery& query,
                   const RankOptions& options, const CallContext& context);
float compute_cover_density(const SearchDocument& document, const SearchQuery& query,
                            const RankOptions& options, const CallContext& context);

}  // namespace holdfast::sql

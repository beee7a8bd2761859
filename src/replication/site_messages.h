#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "coordination/configuration.h"
#include "replication/log_description.h"

namespace holdfast {

// The messages on a connection that a SiteRequest has opened. The source sends a SiteOffer. If the
// follower acknowledges that, the source continues with SiteBatches.

// Either end closes a connection that is silent for this long.
inline constexpr Duration kSiteSilenceTimeout = std::chrono::seconds(3);

struct SiteOffer {
  Member source;
  Configuration record;
  LogDescription log;
  bool is_current = false;  // See NodeContext::log_complete_time.
};

struct SiteAcknowledgement {
  Position end_position;  // Of the follower's log. The first one is where the stream starts.
  Lsn needed_lsn{};       // The follower's pair needs no WAL up to here.
  std::uint64_t received_byte_count = 0;  // Of the batches on this connection.
  bool is_congested = false;
  bool needs_residency_report = false;
};

struct SiteBatch {
  std::vector<std::string_view> frames;  // Durable-only.
  std::string_view residency_records;
  // The commit records up to here that the frames so far have not voided were published.
  Lsn published_lsn{};
  bool is_at_end = false;  // The source has no further frame that may leave its pair.
  std::optional<WallTime> log_complete_time;  // The source's; see NodeContext.
};

}  // namespace holdfast

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/scheduler.h"
#include "txn/data_records.h"

namespace holdfast {

// Joins WriteFragmentRecords to tree entries, at most one for each session.
class EntryAssembler {
 public:
  void apply_fragment(SessionId session_id, const WriteFragmentRecord& fragment);
  // Returns the encoded Version. Precondition: all of its fragments were applied.
  [[nodiscard]] std::shared_ptr<const std::string> take_entry(SessionId session_id);
  void discard_entry(SessionId session_id) { entries_.erase(session_id); }
  [[nodiscard]] std::size_t count_received_bytes() const;

  // A copy of the assembler is cheap, and later fragments do not change what it visits.
  void visit_fragments(
      const std::function<void(SessionId, const WriteFragmentRecord&)>& visit) const;

 private:
  struct PartialEntry {
    std::uint32_t payload_size = 0;
    std::uint32_t received_size = 0;
    std::shared_ptr<std::string> bytes;  // Never reallocated.
  };

  std::map<SessionId, PartialEntry> entries_;
};

}  // namespace holdfast

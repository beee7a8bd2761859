#include "archive/backup_builder.h"

#include <algorithm>
#include <map>
#include <streambuf>
#include <string>
#include <tuple>
#include <utility>
#include <variant>

#include "common/encoding.h"
#include "replication/backup_format.h"
#include "stream/record_writer.h"
#include "txn/data_records.h"

namespace holdfast::archive {
namespace {

// Reads the results of `read_chunk`, up to the first empty one.
class ChunkStream final : private std::streambuf, public std::istream {
 public:
  explicit ChunkStream(std::function<std::string()> read_chunk)
      : std::istream(this), read_chunk_(std::move(read_chunk)) {
    exceptions(std::ios::badbit);
  }

 private:
  std::streambuf::int_type underflow() override {
    using Traits = std::streambuf::traits_type;
    if (!has_ended_) chunk_ = read_chunk_();
    has_ended_ = chunk_.empty();
    setg(chunk_.data(), chunk_.data(), chunk_.data() + chunk_.size());
    return has_ended_ ? Traits::eof() : Traits::to_int_type(chunk_.front());
  }

  std::function<std::string()> read_chunk_;
  std::string chunk_;
  bool has_ended_ = false;
};

class BaseReader {
 public:
  BaseReader(const Timeline& timeline, Lsn base_lsn)
      : timeline_(timeline), base_lsn_(base_lsn), header_(timeline.read_base_header(base_lsn)) {}

  // Returns nothing instead of the trailer.
  std::optional<BackupRecord> read_record() try {
    if (!backup_) backup_.emplace(parts_);
    BackupRecord record = backup_->read_record();
    const auto* trailer = std::get_if<BackupTrailer>(&record);
    if (trailer == nullptr) return record;
    if (trailer->published_lsn != base_lsn_)
      throw InvalidBackupError("its LSN does not match its name");
    return std::nullopt;
  } catch (const InvalidBackupError& error) {
    timeline_.get_archive().throw_damage(timeline_.get_base_key(base_lsn_), error.what());
  }

  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

 private:
  std::string read_part() {
    std::string bytes = offset_ < header_.size ? timeline_.read_base_part(header_, offset_) : "";
    offset_ += bytes.size();
    return bytes;
  }

  const Timeline& timeline_;
  Lsn base_lsn_;
  BaseHeader header_;
  std::uint64_t offset_ = 0;
  ChunkStream parts_{[this] { return read_part(); }};
  std::optional<BackupReader> backup_;
};

class BackupBuilder {
 public:
  explicit BackupBuilder(RestorePlan plan) : plan_(std::move(plan)) {}

  // Returns an empty string at the end.
  std::string read_chunk() {
    std::string chunk;
    while (chunk.empty() && !is_complete_) {
      if (base_) {
        append_base_record(chunk);
      } else if (end_lsn_ < plan_.last_commit.lsn) {
        append_log_object(chunk);
      } else {
        writer_.append_record(chunk, BackupTrailer{end_lsn_, plan_.time});
        is_complete_ = true;
      }
    }
    return chunk;
  }

 private:
  void append_base_record(std::string& chunk) {
    if (const std::optional<BackupRecord> record = base_->read_record()) {
      writer_.append_record(chunk, *record);
    } else {
      base_.reset();
    }
  }

  void append_log_object(std::string& chunk) {
    const LogObject object = plan_.timeline.read_continuation(end_lsn_);
    const Lsn previous_lsn =
        std::exchange(end_lsn_, std::min(object.header.end_position.lsn, plan_.last_commit.lsn));
    for (Decoder decoder(object.entries); !decoder.is_at_end();) {
      const WalEntry entry = decoder.read_value<TimedEntry>().entry;
      if (entry.position.lsn > previous_lsn && entry.position.lsn <= end_lsn_) {
        writer_.append_record(chunk, entry);
      }
    }
  }

  RestorePlan plan_;
  std::optional<BaseReader> base_{std::in_place, plan_.timeline, plan_.base_lsn};
  Lsn end_lsn_ = plan_.base_lsn;
  BackupWriter writer_;
  bool is_complete_ = false;
};

// Checks the restore points of the log object `entries` that do not precede `min_lsn`.
void verify_points(const Timeline& timeline, std::string_view entries, Lsn min_lsn) {
  for (Decoder decoder(entries); !decoder.is_at_end();) {
    const WalEntry entry = decoder.read_value<TimedEntry>().entry;
    if (entry.position.lsn <= min_lsn) continue;
    for (Decoder records(entry.payload); !records.is_at_end();) {
      const auto record = decode_value<DataRecord>(records.read_value<Record>().body);
      const auto* annotation = std::get_if<AnnotationRecord>(&record);
      if (annotation != nullptr && annotation->kind == AnnotationKind::kRestorePoint)
        timeline.check_point_exists(get_predecessor(entry.position.lsn));
    }
  }
}

}  // namespace

std::unique_ptr<std::istream> open_planned_backup(RestorePlan plan) {
  return std::make_unique<ChunkStream>([builder = std::make_shared<BackupBuilder>(
                                            std::move(plan))] { return builder->read_chunk(); });
}

void verify_timeline(const Timeline& timeline,
                     const std::function<void(std::uint64_t)>& on_progress) {
  std::uint64_t size = 0;
  timeline.check_receipts();
  const std::vector<Lsn> base_lsns = timeline.list_bases();
  for (const Lsn lsn : base_lsns) {
    BaseReader base(timeline, lsn);
    while (base.read_record()) on_progress(size + base.get_offset());
    size += base.get_offset();
  }
  // An interrupted expiry may leave any of the objects before the first base.
  const Lsn first_base_lsn = base_lsns.empty() ? Timeline::kMaxLsn : base_lsns.front();
  std::map<Lsn, Lsn> end_lsns_by_chain;
  std::optional<LogHeader> latest;  // Of the objects so far, that with the last commit time.
  for (const Lsn lsn : timeline.list_log_objects()) {
    const auto [header, entries] = timeline.read_log_object(lsn);
    Lsn& end_lsn = end_lsns_by_chain.try_emplace(header.chain_start_lsn, lsn).first->second;
    // A listing may omit an object that was created while it ran.
    while (end_lsn < lsn && lsn > first_base_lsn) {
      end_lsn = end_lsn < first_base_lsn
                    ? timeline.read_continuation(first_base_lsn).header.end_position.lsn
                    : timeline.read_log_object(end_lsn).header.end_position.lsn;
    }
    // A chain starts with the time at which the previous one had ended.
    if (lsn == header.chain_start_lsn && lsn > first_base_lsn && latest &&
        latest->last_commit.time < header.previous_commit.time)
      std::ignore = timeline.read_log_object(latest->end_position.lsn);
    if (!latest || latest->last_commit.time <= header.last_commit.time) latest = header;
    end_lsn = header.end_position.lsn;
    verify_points(timeline, entries, first_base_lsn);
    on_progress(size += entries.size());
  }
  std::ignore =
      list_restorable_intervals(timeline);  // Needs the first object after each first base.
}

}  // namespace holdfast::archive

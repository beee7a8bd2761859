#pragma once

#include "replication/node_context.h"
#include "storage/page_store.h"

namespace holdfast {

// Fills the buffer pool of a node that has opened its data: from a residency report of the
// primary, or, on a primary that never got one, from the hot set file. Once the pool is warm, it
// keeps that file current. See journal/warm-cache.md.
class CacheWarmer {
 public:
  CacheWarmer(NodeContext& context, PageStore& store);

  // Applies the residency records among `records`. Throws DecodeError on invalid input.
  void apply_records(std::string_view records);
  // Notes that this follower has missed residency records.
  void handle_stream_gap();
  // Starts loading the hot set file, if needs_report().
  void start_reload();

  [[nodiscard]] bool needs_report() const { return !is_warm_ && !load_task_.is_active(); }
  // Returns whether the leaves of a whole report, or of the file, have been loaded.
  [[nodiscard]] bool is_warm() const { return is_warm_; }

 private:
  void start_warming(std::function<void()> load_leaves);
  void save_periodically();
  // Logs a DiskError of `operation`, because the node works without the file.
  void access_file(const std::function<void()>& operation);

  NodeContext& context_;
  PageStore& store_;
  bool is_report_intact_ = false;  // A report has started, and no hint has been missed since.
  bool is_warm_ = false;
  Task load_task_;
  Task save_task_;
};

}  // namespace holdfast

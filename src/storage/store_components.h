#pragma once

#include "storage/admission_filter.h"
#include "storage/buffer_pool.h"
#include "storage/checkpointer.h"
#include "storage/disk_space.h"
#include "storage/overflow_store.h"
#include "storage/page_file.h"
#include "storage/page_map.h"
#include "storage/page_reclaimer.h"
#include "storage/residency_mirror.h"
#include "storage/tree_set.h"

namespace holdfast::storage {

// The layers of a PageStore. Each uses only those that are declared before it.
struct StoreComponents {
  StoreComponents(Scheduler& task_scheduler, Disk& data_disk, const PageStoreOptions& options);

  Scheduler& scheduler;
  Disk& disk;
  PageFile file;
  PageMap map;
  BufferPool pool;
  AdmissionFilter admission_filter{pool.get_capacity()};
  OverflowStore overflow_store;
  PageReclaimer reclaimer;
  TreeSet trees;
  ResidencyMirror residency_mirror;
  DiskSpace disk_space;
  Checkpointer checkpointer;
};

}  // namespace holdfast::storage

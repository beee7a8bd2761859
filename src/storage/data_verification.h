#pragma once

#include "storage/store_components.h"

namespace holdfast::storage {

// Implements PageStore::verify_data_file.
void verify_data_file(StoreComponents& store);
// Implements PageStore::list_damaged_pages.
std::vector<PageLocation> list_damaged_pages(StoreComponents& store);

}  // namespace holdfast::storage

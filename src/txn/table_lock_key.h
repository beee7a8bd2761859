#pragma once

// The keys of kTableLockSpace.

#include <string>
#include <string_view>

#include "common/encoding.h"
#include "txn/system_trees.h"

namespace holdfast {

inline std::string make_table_lock_key(TreeId table_id) { return encode_value(table_id); }
inline TreeId parse_table_lock_key(std::string_view key) { return decode_value<TreeId>(key); }

}  // namespace holdfast

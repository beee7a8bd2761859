#pragma once

// Splits a query that needs rows of several pairs. Each pair runs every *fragment* on its own rows,
// and one pair runs the rest of the query on the union of the results.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "sql/binder/binder_state.h"
#include "sql/distribution/fragment_settings.h"

namespace holdfast::sql {

// Selects the part of a split query to plan.
struct QueryPart {
  // Absent: the rest. It has one literal for each fragment: its rows, in types/storage_encoding.h.
  std::optional<std::size_t> fragment_index;
  enum class Variant : std::uint8_t {
    kPlain,
    // For the quotas of SplitPlan: see apply_quota() for a fragment. The rest finds the consumed
    // rows, by select_claimed_rows() or as the trace of claim_tracing.h.
    kForQuotas,
    kAfterTrace,  // Only for the rest; see confirm_conditions().
  };
  Variant variant = Variant::kPlain;

  // The remaining fields are outputs.
  std::size_t fragment_count = 0;
  std::vector<std::size_t> claim_indexes;     // Of the fragments that need quotas.
  std::vector<std::size_t> follower_indexes;  // See claim_followers.h.
  bool is_traced = false;
  bool has_confirmation = false;  // Of kAfterTrace.
  bool claims_all_rows = false;   // No LIMIT applies, so no other row can replace a lost candidate.
  bool reads_settings = false;    // The result of a fragment may depend on one.
  SettingNames setting_names;     // For watch_fragment_settings().
  SettingNames implicit_setting_names;  // See list_implicit_settings().
};

// Replaces the statement's query with `part`. Equal catalogs give equal parts. Precondition: the
// statement is a query or a plain INSERT, and has no literal parameters.
void select_query_part(BinderState& binder, QueryPart& part);

// Returns what replaces a fragment's rows, so that the statement fails with `error` if it reads
// them.
std::string encode_fragment_error(const SqlError& error);

// Removes the results of encode_fragment_error() from the front of `bytes`.
void skip_fragment_errors(std::string_view& bytes);

// Returns what precedes the rows of all pairs, so that the statement fails with 0A000 if it starts
// to read them with other values of `settings`.
std::string encode_fragment_settings(const SettingOverrides& settings);

std::vector<const Function*> list_merge_functions();

}  // namespace holdfast::sql

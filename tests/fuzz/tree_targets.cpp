#include <absl/strings/escaping.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/sql_error.h"
#include "fuzz/fuzz_target.h"
#include "sql/resolved/dependencies.h"
#include "sql/resolved/tree_encoding.h"

namespace holdfast::fuzz {
namespace {

void run_stored_query(std::string_view input) {
  sql::StoredQuery stored{std::string(input)};
  if (!run_allowing<SqlException>([&] { stored = sql::encode_query(sql::decode_query(stored)); }))
    return;
  check_equal(sql::encode_query(sql::decode_query(stored)).bytes, stored.bytes,
              "a decoded query has a stable encoding");
  sql::collect_dependencies(stored);
}

void run_stored_expression(std::string_view input) {
  sql::StoredExpression stored{std::string(input)};
  if (!run_allowing<SqlException>(
          [&] { stored = sql::encode_expression(sql::decode_expression(stored)); })) {
    return;
  }
  check_equal(sql::encode_expression(sql::decode_expression(stored)).bytes, stored.bytes,
              "a decoded expression has a stable encoding");
  sql::collect_dependencies(stored, sql::ObjectId{1});
}

Strings make_query_seeds() {
  Strings seeds = read_seed_lines("trees.txt");
  for (std::string& line : seeds) line = absl::HexStringToBytes(line.substr(line.find('\t') + 1));
  return seeds;
}

Strings make_expression_seeds() {
  Strings seeds;
  for (const std::string& bytes : make_query_seeds()) {
    const sql::ResolvedQueryPtr query = sql::decode_query({bytes});
    for (const sql::resolved::OutputColumn& output : query->outputs) {
      seeds.push_back(sql::encode_expression(output.value).bytes);
    }
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> make_tree_targets() {
  return {{"stored_queries", run_stored_query, make_query_seeds},
          {"stored_expressions", run_stored_expression, make_expression_seeds}};
}

}  // namespace holdfast::fuzz

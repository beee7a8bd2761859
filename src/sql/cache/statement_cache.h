#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/lru_cache.h"
#include "sql/cache/large_script.h"
#include "sql/cache/literal_scanner.h"
#include "sql/parser/ast.h"
#include "sql/sql_processor.h"

namespace holdfast::sql {

// What the statements that share plans have in common. Only queries, DML and DECLARE share a shape
// across differences in literals.
struct StatementShape {
  std::uint64_t id = 0;  // Never reused by a cache. Identifies the shape's plans.
  bool is_cacheable = false;
  // The tree of the first statement of this shape, so its literals and locations may be another's.
  ast::Statement syntax;
  std::unique_ptr<MemoryCharge> charge;           // Null if a LargeScript owns the tree.
  mutable std::optional<std::uint64_t> query_id;  // See get_query_id().
};

// The content of a Statement.
struct StatementData {
  // First, so that it has the last reference to the syntax tree.
  std::shared_ptr<const LargeScript> large_script;
  std::shared_ptr<const StatementShape> shape;
  bool has_shape_syntax = false;  // Whether StatementShape::syntax was parsed from `text`.
  std::string text;
  std::size_t script_offset = 0;
  LiteralTokens literals;  // Empty unless the shape is shared across literals.
};

// Returns the syntax tree of exactly `statement.text`, parsing it if necessary.
ast::Statement get_own_syntax(const StatementData& statement);

// Avoids parsing a script that was seen before, or a statement of a known shape.
class StatementCache {
 public:
  StatementCache(const ParseResources& resources, std::size_t capacity_bytes,
                 CacheStatistics& statistics)
      : resources_(resources),
        statistics_(statistics),
        scripts_(capacity_bytes / 2),
        shapes_(capacity_bytes / 2) {}

  // Suspends only for a text that is too large to cache.
  std::vector<Statement> parse_script(std::string_view text);

  [[nodiscard]] std::size_t get_size_bytes() const {
    return scripts_.get_size_bytes() + shapes_.get_size_bytes();
  }

 private:
  std::vector<Statement> parse_large_script(std::string_view text);
  std::shared_ptr<StatementData> find_by_shape(std::string_view script);
  std::shared_ptr<StatementData> add_statement(const ParsedStatement& parsed,
                                               std::string_view script);
  void add_script(std::string_view text, const std::vector<Statement>& statements);

  ParseResources resources_;
  CacheStatistics& statistics_;
  LruCache<std::vector<Statement>> scripts_;
  LruCache<std::shared_ptr<const StatementShape>> shapes_;
  std::uint64_t last_shape_id_ = 0;
  ScannedStatement scanned_;
};

}  // namespace holdfast::sql

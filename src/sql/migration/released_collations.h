#pragma once

// The releases derived collations differently in two ways. A field selection, NULLIF and a merged
// column of FULL JOIN lost their collation, and a COLLATE clause stayed explicit outside its
// subquery or view.

#include <set>

#include "sql/catalog/catalog_reader.h"
#include "sql/resolved/tree_walk.h"

namespace holdfast::sql {

// Decides conservatively whether those differences affect one definition. Pass it each node and
// each query of the definition's tree.
class CollationChangeDetector {
 public:
  using NodeVisitor = std::function<void(const ResolvedExpression&)>;

  // `visit_view_node` receives the nodes of the views that the definition reads.
  CollationChangeDetector(CatalogReader& catalog, NodeVisitor visit_view_node)
      : catalog_(catalog), visit_view_node_(std::move(visit_view_node)) {}

  void add_expression(const ResolvedExpression& expression);
  // Also reads the views that `query` uses. May suspend.
  void add_query(const ResolvedQuery& query);

  // Returns whether a release may have selected another locale for a call.
  [[nodiscard]] bool may_change_locale() const;

 private:
  void add_collation_source(const ResolvedExpression& expression);

  CatalogReader& catalog_;
  NodeVisitor visit_view_node_;
  std::set<ObjectId> visited_relation_ids_;
  std::size_t query_count_ = 0;
  bool has_locale_call_ = false;
  bool has_lost_collation_ = false;
  bool has_ascii_collation_ = false;
  bool has_explicit_unicode_collation_ = false;
};

}  // namespace holdfast::sql

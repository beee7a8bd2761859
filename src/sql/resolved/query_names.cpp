#include "sql/resolved/query_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "common/overloaded.h"
#include "sql/resolved/row_types.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

using NameSet = std::set<std::string>;

// Returns whether `member` of `level` or of an enclosing level contains `name`.
bool has_name(const QueryNames* level, NameSet QueryNames::* member, const std::string& name) {
  for (; level != nullptr; level = level->parent) {
    if ((level->*member).contains(name)) return true;
  }
  return false;
}

// Generates `name_1`, `name_2` and so on.
class SuffixGenerator {
 public:
  template <typename Predicate>
  std::string generate_name(const std::string& name, const Predicate& is_used) {
    while (true) {
      const std::string suffix = fmt::format("_{}", ++last_suffixes_[name]);
      std::string result = std::string(truncate_utf8(name, kMaxNameSize - suffix.size())) + suffix;
      if (!is_used(result)) return result;
    }
  }

 private:
  std::map<std::string, int> last_suffixes_;
};

std::vector<std::string> list_column_names(const TableDefinition& table) {
  std::vector<std::string> names;
  names.reserve(table.columns.size());
  for (const ColumnDefinition& column : table.columns) {
    names.push_back(column.is_dropped ? "" : column.name);
  }
  return names;
}

std::vector<std::string> list_output_names(const ResolvedQuery& query,
                                           std::vector<std::string> leading_names = {}) {
  for (std::size_t index = leading_names.size(); index < query.outputs.size(); ++index) {
    leading_names.push_back(query.outputs[index].name);
  }
  return leading_names;
}

// Returns the names that `relation` of `level` has without aliases.
RelationNames get_original_names(const QueryNames& level, const resolved::Relation& relation,
                                 CatalogReader& catalog) {
  RelationNames names;
  std::vector<std::string>& columns = names.original_column_names;
  std::visit(Overloaded{
                 [&](const resolved::Table& source) {
                   names.table = get_relation_definition(source.id, catalog);
                   names.name = names.table->name;
                   columns = list_column_names(*names.table);
                 },
                 [&](const resolved::DerivedTable& source) {
                   names.name = "unnamed_subquery";
                   columns = list_output_names(*source.query);
                 },
                 [&](const resolved::CteReference& source) {
                   const auto& cte = level.get_ancestor(source.levels_up).query->ctes[source.index];
                   names.name = cte.name;
                   columns = list_output_names(*cte.query, cte.column_aliases);
                 },
                 [&](const resolved::FunctionTable&) { columns = relation.column_aliases; },
                 [&](const resolved::Join& source) {
                   for (const auto& column : source.merged_columns) columns.push_back(column.name);
                 },
                 [&](const resolved::Values&) {
                   names.name = "*VALUES*";
                   columns = list_output_names(*level.query);
                 },
                 [&](const resolved::SetOperation&) { columns = list_output_names(*level.query); },
             },
             relation.source);
  return names;
}

// Chooses RelationNames::column_names. The columns that USING equates form a group with one name.
// A conflict is resolved by giving one group a name that the query level does not use at all.
class ColumnNamer {
 public:
  ColumnNamer(QueryNames& level, std::span<const std::string> output_names)
      : level_(level),
        query_(*level.query),
        output_names_(output_names),
        used_names_(output_names.begin(), output_names.end()) {}

  void assign_names() {
    for (std::uint32_t index = 0; index < query_.relations.size(); ++index) add_columns(index);
    reserve_unqualified_names();
    std::vector<std::vector<ColumnId>> visible_groups;
    visible_groups.reserve(query_.relations.size());
    for (std::uint32_t index = 0; index < query_.relations.size(); ++index) {
      visible_groups.push_back(separate_visible_groups(index, visible_groups));
    }
    for (const ColumnId column : unqualified_columns_)
      level_.unqualified_names.insert(get_name(column));
    ColumnId column = 0;
    for (RelationNames& relation : level_.relations) {
      relation.column_names.resize(relation.original_column_names.size());
      for (std::string& name : relation.column_names) name = get_name(column++);
    }
  }

 private:
  using ColumnId = std::size_t;  // Numbers the columns of all relations consecutively.

  [[nodiscard]] ColumnId get_column_id(const resolved::Column& column) const {
    return first_column_ids_[column.relation.index] + static_cast<std::size_t>(column.number - 1);
  }
  // Returns the column that represents the group of `column`.
  [[nodiscard]] ColumnId get_group(ColumnId column) const {
    while (group_links_[column] != column) column = group_links_[column];
    return column;
  }
  std::string& get_name(ColumnId column) { return names_[get_group(column)]; }

  [[nodiscard]] bool is_reserved_by_ancestor(const std::string& name) const {
    return has_name(level_.parent, &QueryNames::unqualified_names, name);
  }

  void rename_group(ColumnId column) {
    std::string& name = get_name(column);
    name = suffixes_.generate_name(name, [this](const std::string& candidate) {
      return used_names_.contains(candidate) || is_reserved_by_ancestor(candidate);
    });
    used_names_.insert(name);
  }

  void add_columns(std::uint32_t relation_index) {
    const resolved::Relation& relation = query_.relations[relation_index];
    const auto* join = std::get_if<resolved::Join>(&relation.source);
    const std::vector<std::string>& names = level_.relations[relation_index].original_column_names;
    first_column_ids_.push_back(names_.size());
    for (std::size_t index = 0; index < names.size(); ++index) {
      const ColumnId column = names_.size();
      const bool has_alias =
          index < relation.column_aliases.size() && !relation.column_aliases[index].empty();
      names_.push_back(has_alias && !names[index].empty() ? relation.column_aliases[index]
                                                          : names[index]);
      has_aliases_.push_back(has_alias);
      group_links_.push_back(column);
      used_names_.insert(names_.back());
      if (join == nullptr) continue;
      const resolved::MergedColumn& merged = join->merged_columns[index];
      for (const resolved::Column& input : {merged.left, merged.right}) {
        const ColumnId group = get_group(get_column_id(input));
        // The column alias of an enclosing join is stored in the input that supplies the value.
        if (has_aliases_[group] && names_[group] != merged.name) {
          names_[column] = names_[group];
          has_aliases_[column] = true;
        }
        group_links_[group] = column;
      }
      if (merged.value != nullptr && relation.alias.empty()) unqualified_columns_.push_back(column);
    }
  }

  // ORDER BY and DISTINCT ON prefer an output to an input column of the same name.
  [[nodiscard]] bool is_hidden_by_output(ColumnId column) {
    if (query_.order_by.empty() && query_.distinct_on.empty()) return false;
    for (std::size_t index = 0; index < output_names_.size(); ++index) {
      if (output_names_[index] != get_name(column)) continue;
      const auto* output = query_.outputs[index].value->find_node<resolved::Column>();
      if (output == nullptr || output->relation.levels_up > 0 ||
          get_column_id(*output) != get_group(column)) {
        return true;
      }
    }
    return false;
  }

  void reserve_unqualified_names() {
    std::map<std::string, ColumnId> groups_by_name;
    const auto is_reserved_for_other = [&](ColumnId column) {
      const auto entry = groups_by_name.find(get_name(column));
      return entry != groups_by_name.end() ? entry->second != get_group(column)
                                           : is_reserved_by_ancestor(get_name(column));
    };
    for (const ColumnId column : unqualified_columns_) {
      if (is_reserved_for_other(column) || is_hidden_by_output(column)) rename_group(column);
      groups_by_name.emplace(get_name(column), get_group(column));
    }
    for (ColumnId column = 0; column < names_.size(); ++column) {
      if (is_reserved_for_other(column)) rename_group(column);
    }
  }

  // Returns the groups of the relation's visible columns, after renaming those that would make a
  // qualified reference or USING ambiguous. Consumes the elements of `visible_groups` for its
  // inputs.
  std::vector<ColumnId> separate_visible_groups(
      std::uint32_t relation_index, std::vector<std::vector<ColumnId>>& visible_groups) {
    const RelationNames& relation = level_.relations[relation_index];
    std::vector<ColumnId> groups;
    for (std::size_t index = 0; index < relation.original_column_names.size(); ++index) {
      const ColumnId group = get_group(first_column_ids_[relation_index] + index);
      if (!names_[group].empty()) groups.push_back(group);
    }
    const std::set<ColumnId> own_groups(groups.begin(), groups.end());
    if (const auto* join = std::get_if<resolved::Join>(&query_.relations[relation_index].source)) {
      for (const std::uint32_t input_index : {join->left_index, join->right_index}) {
        for (const ColumnId group : std::exchange(visible_groups[input_index], {})) {
          if (!own_groups.contains(group)) groups.push_back(group);
        }
      }
    }
    NameSet unique_names;
    for (const ColumnId group : groups) {
      if (unique_names.contains(names_[group])) rename_group(group);
      if (!relation.name.empty() || own_groups.contains(group)) unique_names.insert(names_[group]);
    }
    return groups;
  }

  QueryNames& level_;
  const ResolvedQuery& query_;
  std::span<const std::string> output_names_;
  NameSet used_names_;
  SuffixGenerator suffixes_;
  std::vector<ColumnId> first_column_ids_;  // By relation index.
  // These three are indexed by ColumnId.
  std::vector<std::string> names_;
  std::vector<bool> has_aliases_;
  std::vector<ColumnId> group_links_;  // A disjoint-set forest.
  std::vector<ColumnId> unqualified_columns_;
};

}  // namespace

const QueryNames& QueryNames::get_ancestor(std::uint32_t levels_up) const {
  const QueryNames* level = this;
  for (; levels_up > 0; --levels_up) level = level->parent;
  return *level;
}

const std::string& QueryNames::get_column_name(const resolved::Column& column) const {
  static const std::string kRowIdName = "ctid";
  static const std::string kTableOidName = "tableoid";
  if (column.number < 0)
    return column.number == resolved::kRowIdColumn ? kRowIdName : kTableOidName;
  return get_ancestor(column.relation.levels_up)
      .relations[column.relation.index]
      .column_names.at(static_cast<std::size_t>(column.number - 1));
}

const std::string& QueryNames::get_qualifier(resolved::RelationReference relation) const {
  const std::vector<RelationNames>& level = get_ancestor(relation.levels_up).relations;
  const RelationNames* qualifier = &level[relation.index];
  for (auto index = qualifier->join_index; index && !level[*index].is_being_printed;
       index = level[*index].join_index) {
    if (!level[*index].name.empty()) qualifier = &level[*index];
  }
  return qualifier->name;
}

bool QueryNames::has_cte(std::string_view name) const {
  for (const QueryNames* level = this; level != nullptr; level = level->parent) {
    if (level->query != nullptr &&
        std::ranges::count(level->query->ctes, name, &resolved::CommonTableExpression::name) > 0) {
      return true;
    }
  }
  return false;
}

QueryNames choose_query_names(const ResolvedQuery& query, std::span<const std::string> output_names,
                              const QueryNames* parent, CatalogReader& catalog) {
  QueryNames level{.parent = parent, .query = &query};
  const auto is_used = [&level](const std::string& name) {
    return has_name(&level, &QueryNames::relation_names, name);
  };
  SuffixGenerator suffixes;
  for (const resolved::Relation& relation : query.relations) {
    RelationNames names = get_original_names(level, relation, catalog);
    if (!relation.alias.empty()) names.name = relation.alias;
    // VALUES cannot have an alias.
    if (!names.name.empty() && !std::holds_alternative<resolved::Values>(relation.source)) {
      if (is_used(names.name)) names.name = suffixes.generate_name(names.name, is_used);
      level.relation_names.insert(names.name);
    }
    if (const auto* join = std::get_if<resolved::Join>(&relation.source)) {
      level.relations[join->left_index].join_index = level.relations[join->right_index].join_index =
          static_cast<std::uint32_t>(level.relations.size());
    }
    level.relations.push_back(std::move(names));
  }
  ColumnNamer(level, output_names).assign_names();
  return level;
}

QueryNames make_table_names(const TableDefinition& table) {
  return {.relations = {{.column_names = list_column_names(table)}}};
}

}  // namespace holdfast::sql

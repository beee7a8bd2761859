#pragma once

#include "logical/pgoutput_reader.h"
#include "subscriber/local_tables.h"

namespace holdfast::subscriber {

namespace pgoutput = logical::pgoutput;

struct ChangeStatement {
  struct Parameter {
    bool is_old;  // Selects the tuple.
    std::size_t index;
    // The statement gets the SHA-256 of the value, so that a request has room for the new row.
    bool is_digest = false;
    bool is_bytea = false;
  };

  std::string text;
  std::vector<Parameter> parameters;
};

struct StatementForm {
  // The statement takes this many changes of one shape, and lists the parameters of one.
  std::size_t row_count = 1;
  // These parameters, by index, get NULL. Their values are in the tables of value_staging.h.
  std::set<std::size_t> staged_indexes;
};

// Makes the SQL statements that apply the changes of a remote relation to a local table.
class ChangeTranslator {
 public:
  // Throws 55000 unless `table` can be assigned each column of `relation`.
  ChangeTranslator(pgoutput::Relation relation, LocalTable table);

  // Changes with equal shapes have equal statements. Throws 08P01 if `change` does not fit the
  // relation.
  [[nodiscard]] std::string compute_shape(const pgoutput::RowChange& change) const;
  // Precondition of the following: compute_shape() has accepted `change`.

  // Returns whether one statement can apply several changes of this shape.
  [[nodiscard]] bool can_batch(const pgoutput::RowChange& change) const;
  // Returns the key of the row before and after an update or a delete, once if they are equal. Such
  // a statement changes its rows in any order, so they must not share a key.
  [[nodiscard]] std::vector<std::string> list_keys(const pgoutput::RowChange& change) const;
  [[nodiscard]] ChangeStatement make_statement(const pgoutput::RowChange& change,
                                               const StatementForm& form = {}) const;
  [[nodiscard]] const LocalColumn& get_column(std::size_t index) const {
    return table_.columns[local_indexes_[index]];
  }

 private:
  class Builder;

  [[nodiscard]] bool is_assignment_skipped(const pgoutput::RowChange& change,
                                           std::size_t index) const;
  [[nodiscard]] bool is_searched_by_digest(const pgoutput::RowChange& change,
                                           std::size_t index) const;

  pgoutput::Relation relation_;
  LocalTable table_;
  std::vector<std::size_t> local_indexes_;   // Parallel to the columns of the relation.
  std::vector<std::size_t> search_indexes_;  // The columns of the relation that find a row.
  bool has_unique_search_ = false;
  bool are_matches_interchangeable_ = false;
};

// Returns what a Bind sends for `parameter`. The result points into `change` or `buffer`.
pgoutput::Field encode_parameter(const ChangeStatement::Parameter& parameter,
                                 const pgoutput::RowChange& change, std::string& buffer);

// Returns the name of `table` for a statement that must not reach the tables that inherit from it.
std::string format_target(const LocalTable& table);

}  // namespace holdfast::subscriber

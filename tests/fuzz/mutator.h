#pragma once

#include <string>

#include "fuzz/fuzz_target.h"
#include "support/seeded_random.h"

namespace holdfast::fuzz {

// Mutates inputs without coverage feedback. Most mutations replace whole tokens (words, numbers and
// quoted strings) by others of the same kind, so that SQL text often stays syntactically valid.
class Mutator {
 public:
  explicit Mutator(const FuzzTarget& target);

  [[nodiscard]] const Strings& get_seeds() const { return seeds_; }
  void mutate_input(std::string& input, testing::SeededRandom& random) const;

 private:
  Strings seeds_;
  // The dictionary and the tokens of the seeds, indexed by token kind.
  std::vector<Strings> tokens_by_kind_;
};

}  // namespace holdfast::fuzz

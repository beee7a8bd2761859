"""check_mutations.py patches the sources by text, so a refactoring can outdate it."""

import pytest
from check_mutations import REPOSITORY
from mutations import MUTATIONS, mutate_sources


@pytest.mark.parametrize("rule", MUTATIONS)
def test_mutation_changes_the_current_sources(rule):
    for path, content in mutate_sources(REPOSITORY, MUTATIONS[rule]).items():
        assert content != path.read_text()

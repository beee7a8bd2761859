"""The first example of each page ends with a query, whose result is in a comment."""

import re
from pathlib import Path

import pytest


@pytest.mark.parametrize("page_name", ["partitions", "ranges", "search", "user-types"])
def test_example_has_the_stated_result(cluster, page_name):
    page = Path(__file__).parents[2] / "docs" / f"{page_name}.md"
    script, expected_text = re.search(r"```sql\n(.*?) -- (.*?)\n", page.read_text(), re.S).groups()
    connection = cluster.open_connection()
    result = connection.pgconn.exec_(script.encode())
    assert (result.error_message, result.get_value(0, 0)) == (b"", expected_text.encode())

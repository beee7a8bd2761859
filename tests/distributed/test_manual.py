import re

from holdfast_tools.cluster import REPOSITORY_ROOT
from postgres_tools import run_psql


def test_example_of_the_manual(database):
    text = (REPOSITORY_ROOT / "docs/distributed-databases.md").read_text()
    script = re.findall(r"^```sql\n(.*?)^```", text, re.MULTILINE | re.DOTALL)[0]
    output = run_psql(database.cluster.uri, "-c", "DROP TABLE seats", "-c", script)
    assert output.split() == ["2"]

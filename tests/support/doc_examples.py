import re

from holdfast_tools.cluster import REPOSITORY_ROOT


def read_example(page_name, language):
    """Returns the first code block in `language` of a page of the manual."""
    text = (REPOSITORY_ROOT / "docs" / page_name).read_text()
    return re.search(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)[1]

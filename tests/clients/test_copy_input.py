"""Files as spreadsheets and editors save them, loaded with psql's \\copy."""

import subprocess

import pytest
from postgres_tools import run_psql

HEADER = "origin,destination,day,fare"
ROWS = ['Zürich,"Milano, Centrale",2024-03-01,1249.50', "Köln,Wien,2024-11-23,89.90"]
CSV_TEXT = "\n".join([HEADER, *ROWS]) + "\n"
TAB_TEXT = "Zürich\tMilano, Centrale\t2024-03-01\t1249.50\nKöln\tWien\t2024-11-23\t89.90\n"
EXPECTED_OUTPUT = TAB_TEXT.replace("\t", "|")


@pytest.fixture
def load_file(cluster, tmp_path):
    """A function that returns psql's result after loading and printing a file."""
    run_psql(
        cluster.uri,
        "--command=CREATE TABLE services (origin text, destination text, day date, fare numeric)",
    )

    def run_copy(content, options):
        path = tmp_path / "services"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        script = f"BEGIN;\n\\copy services FROM '{path}' {options}\nTABLE services;\n"
        command = ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", cluster.uri]
        return subprocess.run(command, input=script, capture_output=True, text=True)

    return run_copy


def test_equivalent_files_load_the_same_rows(load_file):
    for text, options in [(CSV_TEXT, "csv header"), (TAB_TEXT, "")]:
        for content in [
            text,
            text.rstrip("\n"),
            text.replace("\n", "\r"),
            "\N{ZERO WIDTH NO-BREAK SPACE}" + text.replace("\n", "\r\n"),
        ]:
            result = load_file(content, options)
            assert (result.stdout, result.stderr) == (EXPECTED_OUTPUT, ""), content


def test_rejection_names_the_line_and_the_cause(load_file):
    for content, options, line_number, expected_text in [
        (CSV_TEXT + "\n", "csv header", 4, "The line is blank."),
        (TAB_TEXT.replace("\t", ";"), "csv", 1, "specify DELIMITER ';'"),
        (TAB_TEXT, "csv", 1, r"specify DELIMITER E'\t'"),
        (CSV_TEXT, "", 1, "specify FORMAT csv and DELIMITER ','"),
        (CSV_TEXT.replace("\n", ",\n"), "csv header", 2, "delimiter at the end of the line"),
        (CSV_TEXT.replace("Wien,", ""), "csv header", 3, "The line has 3 fields, expected 4."),
        (CSV_TEXT, "csv", 1, "If this line is a header, specify HEADER."),
        ("Timetable\n" + CSV_TEXT, "csv header", 2, "Remove the lines above the header."),
        ("# Timetable\n# 2024\n" + CSV_TEXT, "csv header", 2, "a title or a comment, remove it."),
        (TAB_TEXT + "\t\t\t\n", "", 3, "The line has only empty fields."),
        (CSV_TEXT.replace("\n", "\r\n", 2), "csv header", 3, "ends with LF, but the first"),
        (CSV_TEXT.replace('",', ","), "csv header", 4, "The field starts in line 2."),
        (CSV_TEXT.encode("cp1252"), "csv header", 2, "Convert the input to UTF-8."),
        (CSV_TEXT.encode("utf-16"), "csv header", 1, "Convert the input to UTF-8."),
        (CSV_TEXT.replace("2024-11-23", "23.11.2024"), "csv header", 3, "DateStyle = 'ISO, DMY'"),
        ("fare,day,destination,origin\n1,2,3,4\n", "csv header", 2, 'header field 1 is "fare"'),
        (TAB_TEXT.replace("89.90", ""), "", 2, "specify NULL ''"),
        (TAB_TEXT.replace("89.90", '"89.90"'), "", 2, "If fields are quoted, specify FORMAT csv."),
    ]:
        result = load_file(content, options)
        assert result.returncode != 0, content
        assert expected_text in result.stderr
        assert f"COPY services, line {line_number}" in result.stderr


def test_suspicious_input_loads_as_in_postgres_with_one_warning(load_file):
    for content, extra_output, expected_text in [
        (CSV_TEXT + ",,,\n,,,\n", "|||\n|||\n", "line 4 has only empty fields"),
        (
            CSV_TEXT.replace("origin,destination", "Destination,Origin"),
            "",
            'header field 1 is "Destination", but it is loaded into column "origin"',
        ),
    ]:
        result = load_file(content, "csv header")
        assert result.stdout == EXPECTED_OUTPUT + extra_output
        assert result.stderr.count("WARNING") == 1
        assert expected_text in result.stderr

"""JSON, arrays, text search and patterns over support requests, with and without GIN indexes."""

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.parcels import make_skewed, make_uniform

COUNT = "SELECT count(*), max(id) FROM requests WHERE"
INDEXES = {
    "jsonb": "detail",
    "tsvector": "words",
    "array": "tags",
    "trigrams": "email gin_trgm_ops",
}
QUERIES = {
    "rare JSON value": f"""{COUNT} detail @> '{{"client": {{"number": 4242}}}}'""",
    "frequent JSON values": f"""{COUNT} detail @> '{{"channel": "c1", "is_open": true}}'""",
    "JSON field without an index": f"{COUNT} (detail -> 'client' ->> 'number')::int < 100",
    "JSON path": f"{COUNT} jsonb_path_exists(detail, '$.refunds[*] ? (@.amount > 95)')",
    "JSON elements": """SELECT refund ->> 'reason', sum((refund -> 'amount')::numeric)
        FROM requests, jsonb_array_elements(detail -> 'refunds') refund GROUP BY 1 ORDER BY 1""",
    "JSON keys": """SELECT key, count(*) FROM requests, jsonb_each(detail) GROUP BY 1 ORDER BY 1""",
    "JSON construction": """SELECT md5(jsonb_agg(jsonb_build_object('id', id, 'tags', tags,
        'detail', detail - 'refunds' || '{"version": 2}') ORDER BY id)::text) FROM requests
        WHERE id % 10 = 0""",
    "rare word": f"{COUNT} words @@ to_tsquery('english', 'word4000')",
    "frequent and rare word": f"{COUNT} words @@ to_tsquery('english', 'train & word4000')",
    "word prefix": f"{COUNT} words @@ to_tsquery('english', 'word12:*')",
    "phrase": f"{COUNT} words @@ phraseto_tsquery('english', 'word1 word2')",
    "ranked search": """SELECT id, ts_rank(words, query) FROM requests,
        websearch_to_tsquery('english', 'word2 or word3 -word1') query WHERE words @@ query
        ORDER BY 2 DESC, 1 LIMIT 10""",
    "latest with a frequent word": """SELECT id FROM requests
        WHERE words @@ to_tsquery('english', 'delayed') ORDER BY id DESC LIMIT 10""",
    "search without an index": f"""{COUNT} id % 10 = 0
        AND to_tsvector('english', body) @@ to_tsquery('english', 'word7')""",
    "array overlap": f"{COUNT} tags && '{{tag150,tag151}}'",
    "tag counts": """SELECT tag, count(*) FROM requests, unnest(tags) tag
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    "substring by trigrams": f"{COUNT} email LIKE '%beef%'",
    "similar strings": f"{COUNT} email % 'c4ca4238a0b923@host1.org'",
    "regular expression": f"{COUNT} body ~ 'word1[0-9]+ word2\\d '",
    "string functions": """SELECT upper(split_part(email, '@', 2)), sum(length(replace(body,
        'word', ''))) FROM requests GROUP BY 1 ORDER BY 1""",
    "pattern replacement": """SELECT max(regexp_replace(email, '^(..)[^@]*', '\\1***'))
        FROM requests""",
}


def load_documents(comparison: Comparison) -> None:
    words = " || ".join(f"' word' || {make_skewed(6007 + 977 * n, 5000)}" for n in range(12))
    comparison.load_data(
        "CREATE EXTENSION pg_trgm",
        """CREATE TABLE requests (id int PRIMARY KEY, email text, tags text[], detail jsonb,
            body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)""",
        f"""INSERT INTO requests SELECT n, left(md5(n::text), 16) || '@host' || n % 97 || '.org',
            ARRAY['tag' || {make_skewed(31, 200)}, 'tag' || {make_skewed(90001, 200)}],
            jsonb_build_object('channel', 'c' || n % 5, 'is_open', n % 3 = 0,
                'client', jsonb_build_object('number', {make_uniform(7001, 50_000)}, 'tier', n % 4),
                'refunds', jsonb_build_array(
                    jsonb_build_object('reason', 'r' || n % 7, 'amount', n % 100),
                    jsonb_build_object('reason', 'r' || n % 11, 'amount', n % 37 * 0.5))),
            'The trains were delayed again near' || {words}
            FROM generate_series(1::bigint, {comparison.scale_count(200_000)}) n""",
    )
    for name, key in INDEXES.items():
        statement = f"CREATE INDEX IF NOT EXISTS {name}_index ON requests USING gin ({key})"
        comparison.compare_write(f"CREATE INDEX on {name}", statement)
        comparison.load_data(statement)


def compare_documents(comparison: Comparison) -> None:
    load_documents(comparison)
    comparison.compare_queries(QUERIES)

"""Reports, one at a time, and the statements of object-relational mappers under load."""

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.parcels import PARCEL_COUNT, SENDER_COUNT, load_parcels

REPORTS = {
    "count": "SELECT count(*) FROM parcels",
    "few groups": """SELECT state, count(*), sum(postage * 1.07), avg(postage) FROM parcels
        GROUP BY 1 ORDER BY 1""",
    "groups of an indexed column": """SELECT sender_id, sum(postage) FROM parcels
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25""",
    "groups of days": """SELECT date_trunc('day', posted_at), count(*), max(postage) FROM parcels
        GROUP BY 1 ORDER BY 1""",
    "distinct counts": "SELECT state, count(DISTINCT sender_id) FROM parcels GROUP BY 1 ORDER BY 1",
    "star join": """SELECT zone, vehicle, count(*), sum(postage) FROM parcels
        JOIN tours t ON t.id = tour_id JOIN lanes l ON l.id = lane_id
        JOIN depots d ON d.id = source_id GROUP BY 1, 2 ORDER BY 1, 2""",
    "join of frequent values": """SELECT depot_id, sum(postage) FROM parcels
        JOIN senders s ON s.id = sender_id WHERE plan = 'private' AND state = 'delivered'
        GROUP BY 1 ORDER BY 1""",
    "join of one day": """SELECT plan, sum(postage) FROM parcels JOIN senders s ON s.id = sender_id
        WHERE posted_at >= '2031-01-02' AND posted_at < '2031-01-03' AND plan = 'private'
        GROUP BY 1""",
    "frequent value in one hour": """SELECT count(*), sum(postage) FROM parcels
        WHERE state = 'delivered'
        AND posted_at BETWEEN '2031-01-02 08:00' AND '2031-01-02 09:00'""",
    "rare value of the largest sender": """SELECT count(*), sum(postage) FROM parcels
        WHERE state = 'lost' AND sender_id = 1""",
    "latest of a frequent value": """SELECT id, postage FROM parcels WHERE state = 'delivered'
        ORDER BY posted_at DESC LIMIT 25""",
    "anti-join": """SELECT count(*) FROM senders s
        WHERE NOT EXISTS (SELECT FROM parcels WHERE sender_id = s.id AND state = 'returned')""",
    "rank in each group": """SELECT count(*), sum(postage) FROM (SELECT postage, row_number()
        OVER (PARTITION BY tour_id ORDER BY postage DESC, id) AS rank FROM parcels) ranked
        WHERE rank <= 2""",
    "latest of each group": """SELECT count(*), sum(postage) FROM (SELECT DISTINCT ON (sender_id)
        postage FROM parcels ORDER BY sender_id, posted_at DESC) latest""",
    "top by an index prefix": "SELECT id FROM parcels ORDER BY posted_at DESC, postage LIMIT 40",
    "top without an index": "SELECT id FROM parcels ORDER BY postage DESC, barcode LIMIT 40",
    "top of UNION ALL": """SELECT id FROM (SELECT id FROM parcels
        UNION ALL SELECT id * 3::bigint FROM depots) events ORDER BY id DESC LIMIT 10""",
    "median by a sort": """SELECT barcode FROM parcels ORDER BY barcode
        OFFSET (SELECT max(id) / 2 FROM parcels) LIMIT 1""",
    "substring search": "SELECT count(*) FROM parcels WHERE barcode ILIKE '%FACE%'",
    "JSON groups": """SELECT settings ->> 'channel', count(*) FROM senders
        WHERE settings @> '{"level": 2}' GROUP BY 1 ORDER BY 1""",
    "unused outer joins": """SELECT count(*) FROM parcels LEFT JOIN senders s ON s.id = sender_id
        LEFT JOIN tours t ON t.id = tour_id""",
    "CTE read twice": """WITH totals AS (SELECT tour_id, sum(postage) AS total FROM parcels
        GROUP BY 1) SELECT count(*) FROM totals WHERE total > (SELECT avg(total) FROM totals)""",
}

WIDE_JOIN = """SELECT * FROM parcels p JOIN senders s ON s.id = p.sender_id
    LEFT JOIN tours t ON t.id = p.tour_id LEFT JOIN lanes l ON l.id = t.lane_id
    LEFT JOIN depots source ON source.id = l.source_id
    LEFT JOIN depots target ON target.id = l.target_id
    LEFT JOIN depots home ON home.id = s.depot_id"""


def compare_reports(comparison: Comparison) -> None:
    load_parcels(comparison)
    comparison.compare_queries(REPORTS)


def compare_mapper_statements(comparison: Comparison) -> None:
    load_parcels(comparison)
    sender_count = comparison.scale_count(SENDER_COUNT)
    parcel_count = comparison.scale_count(PARCEL_COUNT)
    key_list = ", ".join(str(1 + index * 379 % sender_count) for index in range(499))
    compare_reads = comparison.compare_reads
    compare_reads("wide join by key", f"{WIDE_JOIN} WHERE p.id = :key", parcel_count)
    compare_reads(
        "wide join by key, unnamed", f"{WIDE_JOIN} WHERE p.id = :key", parcel_count, 16, "extended"
    )
    compare_reads(
        "wide join by key, distinct texts",
        f"SELECT 0 AS alias:key, {WIDE_JOIN.removeprefix('SELECT')} WHERE p.id = :key",
        min(20_000, parcel_count),
        distribution="random(1, {key_count})",
    )
    compare_reads(
        "wide join of one sender",
        f"{WIDE_JOIN} WHERE p.sender_id = :key ORDER BY p.id DESC LIMIT 25",
        sender_count,
    )
    compare_reads(
        "wide join, page of a frequent value",
        f"{WIDE_JOIN} WHERE state = 'delivered' ORDER BY posted_at DESC LIMIT 25 OFFSET :key",
        100,
    )
    compare_reads(
        "500 keys",
        f"SELECT * FROM senders WHERE id IN (:key, {key_list}) ORDER BY id",
        sender_count,
    )
    compare_reads(
        "nested JSON",
        f"""SELECT login, (SELECT jsonb_agg(to_jsonb(page) ORDER BY id) FROM
            (SELECT p.id, postage, vehicle FROM parcels p JOIN tours t ON t.id = tour_id
            WHERE sender_id = s.id ORDER BY p.id LIMIT 25) page)
            FROM senders s WHERE id = {sender_count // 20} + :key""",
        sender_count // 2,
    )
    compare_reads(
        "page of distinct parents",
        f"""SELECT DISTINCT s.id, login FROM senders s JOIN parcels ON sender_id = s.id
            WHERE s.id > {sender_count // 20} + :key AND postage > 80 ORDER BY s.id LIMIT 25""",
        sender_count // 2,
    )
    compare_reads(
        "page of parents with counts",
        f"""SELECT s.id, login, count(p.id) FROM senders s LEFT JOIN parcels p ON sender_id = s.id
            WHERE s.id > {sender_count // 20} + :key GROUP BY s.id ORDER BY s.id LIMIT 25""",
        sender_count // 2,
    )
    compare_reads(
        "1,000 rows", "SELECT * FROM parcels WHERE id >= :key ORDER BY id LIMIT 1000", parcel_count
    )
    for client_count in (1, 16, 128):
        query = "SELECT * FROM senders WHERE id = :key"
        compare_reads("one row", query, sender_count, client_count, "prepared")

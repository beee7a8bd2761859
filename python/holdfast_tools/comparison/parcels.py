"""A parcel service with skewed foreign keys. Both servers compute identical rows."""

from holdfast_tools.comparison.measurement import Comparison

SENDER_COUNT = 200_000
PARCEL_COUNT = 2_000_000
PARCEL_COLUMNS = """id bigint PRIMARY KEY, sender_id int NOT NULL, tour_id int NOT NULL,
    state text NOT NULL, postage numeric(9,2) NOT NULL, posted_at timestamptz NOT NULL,
    barcode text NOT NULL"""


def make_uniform(seed: int, value_count: int) -> str:
    """Return an expression of the bigint n with uniform values from 0 to `value_count` - 1."""
    return f"((n * {seed} % 999983 + 11) * (n % 7877 + 3) % 1000003 % {value_count})"


def make_skewed(seed: int, value_count: int) -> str:
    """Return an expression of n from 1 to `value_count`, whose lowest 1% have 32% of the rows."""
    fraction = f"{make_uniform(seed, 1_000_000)}::float8 / 1000000"
    return f"(1 + floor({value_count} * power({fraction}, 4))::int)"


def load_parcels(comparison: Comparison) -> None:
    sender_count = comparison.scale_count(SENDER_COUNT)
    comparison.load_data(
        "CREATE TABLE depots (id int PRIMARY KEY, city text NOT NULL, zone text NOT NULL)",
        "CREATE TABLE lanes (id int PRIMARY KEY, source_id int NOT NULL, target_id int NOT NULL)",
        "CREATE TABLE tours (id int PRIMARY KEY, lane_id int NOT NULL, vehicle text NOT NULL)",
        """CREATE TABLE senders (id int PRIMARY KEY, login text NOT NULL, plan text NOT NULL,
            depot_id int NOT NULL, settings jsonb NOT NULL)""",
        f"CREATE TABLE parcels ({PARCEL_COLUMNS})",
        """INSERT INTO depots SELECT n, 'City ' || n, 'Zone ' || n % 9
            FROM generate_series(1, 250) n""",
        """INSERT INTO lanes SELECT n, 1 + n % 250, 1 + n * 11 % 249
            FROM generate_series(1, 3000) n""",
        f"""INSERT INTO tours SELECT n, {make_skewed(6007, 3000)},
            CASE WHEN n % 40 = 0 THEN 'bicycle' ELSE 'van' END
            FROM generate_series(1::bigint, 25000) n""",
        f"""INSERT INTO senders SELECT n, 'sender' || n || '@example.com',
            CASE WHEN n % 800 = 0 THEN 'partner' WHEN n % 8 = 0 THEN 'business' ELSE 'private' END,
            {make_skewed(90001, 250)}, jsonb_build_object('level', n % 5, 'channel', 'c' || n % 6)
            FROM generate_series(1::bigint, {sender_count}) n""",
        f"""INSERT INTO parcels
            SELECT n, {make_skewed(7368787, sender_count)}, {make_skewed(2750159, 25000)},
            CASE WHEN n % 4000 = 0 THEN 'lost' WHEN n % 30 = 0 THEN 'returned' ELSE 'delivered' END,
            (300 + {make_uniform(350377, 15000)}) * 0.01,
            timestamptz '2031-01-01 00:00+00' + n * interval '12 seconds', md5(n::text)
            FROM generate_series(1::bigint, {comparison.scale_count(PARCEL_COUNT)}) n""",
        "CREATE UNIQUE INDEX ON senders (login)",
        "CREATE INDEX ON senders (plan)",
        "CREATE INDEX ON tours (lane_id)",
        *(
            f"CREATE INDEX ON parcels ({column})"
            for column in ("sender_id", "tour_id", "state", "posted_at")
        ),
    )

"""Generates a schema that combines many features, and statements and DDL that use it together.

No outcome depends on the order in which a plan visits rows, apart from which violation is reported.
"""

import random

from sql_oracle.comparison import Tolerance, read_outcome

TRAIN_COUNT = 6
SEAT_COUNT = 6
INSERT_TRAINS = f"INSERT INTO trains SELECT generate_series(1, {TRAIN_COUNT})"
ANY_VIOLATION = Tolerance(has_several_rows=True)
ACTIONS = ["CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"]

ROUTINES = """
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
    INSERT INTO events VALUES (concat_ws(' ', TG_NAME, TG_OP, TG_TABLE_NAME, pg_trigger_depth(),
                                         to_jsonb(OLD), to_jsonb(NEW)));
    RETURN NULL; END $$;
CREATE FUNCTION log_old_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO events SELECT concat_ws(' ', TG_NAME, current_user = 'clerk', to_jsonb(old_rows))
        FROM old_rows;
    RETURN NULL; END $$;
CREATE FUNCTION adjust_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.price > 80 THEN NEW.price := NEW.price / 3; END IF;
    RETURN NEW; END $$;
CREATE FUNCTION copy_seat(source_id int, target_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE seat seats%ROWTYPE;
BEGIN
    SELECT * INTO STRICT seat FROM ONLY seats WHERE id = source_id;
    seat.price := seat.price * 1.2345;
    INSERT INTO seats (id, train_id, class, price)
        VALUES (target_id, seat.train_id, seat.class, seat.price);
    RETURN seat.price;
EXCEPTION WHEN no_data_found OR too_many_rows OR unique_violation THEN RETURN SQLSTATE; END $$;
CREATE FUNCTION discount(train int) RETURNS bigint LANGUAGE sql AS $$
    WITH changed AS (UPDATE seats SET price = price * 0.9 WHERE train_id = train RETURNING id)
    SELECT count(*) FROM changed $$"""

TRIGGERS = [
    "TRIGGER adjusts BEFORE INSERT OR UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION adjust_price()",
    "TRIGGER logs_rows AFTER INSERT OR UPDATE OR DELETE ON seats"
    " FOR EACH ROW EXECUTE FUNCTION log_row()",
    "TRIGGER logs_prices AFTER UPDATE OF price ON seats"
    " FOR EACH ROW WHEN (OLD.id < 4) EXECUTE FUNCTION log_row()",
    "TRIGGER logs_statements AFTER UPDATE OR DELETE ON trains EXECUTE FUNCTION log_row()",
    "TRIGGER logs_deletions AFTER DELETE ON seats REFERENCING OLD TABLE old_rows"
    " EXECUTE FUNCTION log_old_rows()",
    "TRIGGER logs_updates AFTER UPDATE ON seats REFERENCING OLD TABLE old_rows"
    " EXECUTE FUNCTION log_old_rows()",
    "CONSTRAINT TRIGGER logs_at_commit AFTER INSERT OR UPDATE ON seats"
    " DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_row()",
]

STATE_QUERIES = [
    "SELECT tableoid::regclass::text, to_jsonb(trains) FROM trains",
    "SELECT tableoid::regclass::text, to_jsonb(seats) FROM seats",
    "DELETE FROM events RETURNING description",
]


class Generator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.layout = self.random.choice(["plain", "inherited", "by id", "by train"])
        self.key = "id, train_id" if self.layout == "by train" else "id"

    def list_schema_statements(self):
        choose = self.random.choice
        partition_key = {"by id": "id", "by train": "train_id"}.get(self.layout)
        partitioning = f"PARTITION BY RANGE ({partition_key})" if partition_key else ""
        yield "CREATE ROLE clerk"
        yield "CREATE DOMAIN fare AS numeric(6, 2) DEFAULT 10.5 CHECK (VALUE < 500)"
        yield "CREATE TYPE travel_class AS ENUM ('first', 'second')"
        yield "CREATE TABLE events (description text)"
        yield "CREATE TABLE trains (id int PRIMARY KEY, name text)"
        yield f"""CREATE TABLE seats (id int, note text, train_id int DEFAULT 1 REFERENCES trains
                ON DELETE {choose(ACTIONS)} ON UPDATE {choose(ACTIONS)}
                {choose(["", "DEFERRABLE INITIALLY DEFERRED"])},
            class travel_class, price fare, tax numeric GENERATED ALWAYS AS (price / 10) STORED,
            PRIMARY KEY ({self.key})) {partitioning}"""
        if partition_key:
            yield "CREATE TABLE low_seats PARTITION OF seats FOR VALUES FROM (0) TO (4)"
            yield "CREATE TABLE high_seats PARTITION OF seats DEFAULT"
        elif self.layout == "inherited":
            yield "CREATE TABLE low_seats (deck int DEFAULT 2) INHERITS (seats)"
            yield "INSERT INTO low_seats (id, train_id) VALUES (20, 1), (21, 2)"
        yield ROUTINES
        yield from (f"CREATE {trigger}" for trigger in TRIGGERS if self.random.random() < 0.5)
        yield """CREATE VIEW cheap_seats AS SELECT id, train_id, price FROM seats WHERE price < 60
                 WITH CHECK OPTION"""
        yield "GRANT ALL ON trains, seats, cheap_seats, events TO clerk"
        yield """CREATE POLICY open_trains ON seats
                 USING (train_id IN (SELECT id FROM trains WHERE id < 5))"""
        yield f"ALTER TABLE seats {choose(['ENABLE', 'DISABLE'])} ROW LEVEL SECURITY"
        yield INSERT_TRAINS

    def make_write(self):
        choose = self.random.choice
        seat, other_seat = self.random.sample(range(1, SEAT_COUNT + 1), 2)
        train, other_train = self.random.sample(range(1, TRAIN_COUNT + 1), 2)
        price = choose(["DEFAULT", "19.999", "45", "99.5", "700", "NULL"])
        row = f"({seat}, {train}, enum_last(NULL::travel_class), {price})"
        insertion = f"INSERT INTO seats (id, train_id, class, price) VALUES {row}"
        return choose(
            [
                f"{insertion} RETURNING price, tax",
                f"{insertion} ON CONFLICT DO NOTHING",
                f"{insertion} ON CONFLICT ({self.key}) DO UPDATE SET price = excluded.price + 1",
                f"INSERT INTO cheap_seats VALUES ({seat}, {train}, {price})",
                f"UPDATE seats SET price = {price} WHERE id <= {seat} RETURNING id, tax",
                f"UPDATE seats SET train_id = {train} WHERE id = {seat}",
                f"UPDATE seats SET id = {other_seat} WHERE id = {seat} AND train_id = {train}",
                f"UPDATE cheap_seats SET price = price * 2 WHERE train_id = {train}",
                f"DELETE FROM seats WHERE id = {seat} AND train_id > {train} RETURNING price",
                f"""MERGE INTO seats USING (VALUES ({seat}), ({other_seat})) source (id)
                    ON seats.id = source.id WHEN MATCHED AND price > 40 THEN DELETE
                    WHEN MATCHED THEN UPDATE SET price = price + 30
                    WHEN NOT MATCHED THEN INSERT (id, train_id) VALUES (source.id, {train})""",
                f"DELETE FROM trains WHERE id IN ({train}, {other_train}) AND id > 1",
                f"UPDATE trains SET id = {other_train} WHERE id = {train} AND id > 1",
                f"{INSERT_TRAINS} ON CONFLICT DO NOTHING",
                f"SELECT copy_seat({seat}, {other_seat})",
                f"SELECT discount({train})",
                "SELECT count(*) FROM trains LEFT JOIN seats ON seats.id = trains.id",
            ]
        )

    def make_ddl(self):
        choose = self.random.choice
        labels = self.random.sample(["second", "standard"], 2)
        return choose(
            [
                "ALTER TABLE seats DROP COLUMN note",
                f"ALTER TABLE seats ADD COLUMN note {choose(['text', 'fare', 'int DEFAULT 3'])}",
                "ALTER TABLE seats ALTER note TYPE text USING id",
                f"ALTER TABLE trains ALTER name TYPE {choose(['text', 'varchar(9)'])} USING id",
                f"CREATE INDEX seats_index ON seats ({choose(['price', 'class', '(id + 1)'])})",
                "DROP INDEX seats_index",
                "REINDEX TABLE trains",
                "ALTER TABLE seats ADD CONSTRAINT is_cheap CHECK (price < 95)",
                "ALTER TABLE seats DROP CONSTRAINT is_cheap",
                f"ALTER TABLE seats ALTER price SET DEFAULT {choose(['7.777', '90'])}",
                f"ALTER DOMAIN fare SET DEFAULT {choose(['1.005', '85'])}",
                f"ALTER TYPE travel_class RENAME VALUE '{labels[0]}' TO '{labels[1]}'",
                f"ALTER TABLE seats {choose(['ENABLE', 'DISABLE'])} ROW LEVEL SECURITY",
                f"CREATE {choose(TRIGGERS)}",
                f"DROP TRIGGER {choose(TRIGGERS).removeprefix('CONSTRAINT ').split()[1]} ON seats",
            ]
        )

    def make_request(self):
        """Return one transaction."""
        write, other_write, ddl = self.make_write(), self.make_write(), self.make_ddl()
        in_routine = "DO $body$ BEGIN EXECUTE $text${}$text$; END $body$"
        return self.random.choice(
            [
                *[write] * 6,
                *[f"SET LOCAL ROLE clerk; {write}"] * 3,
                f"{write}; {other_write}",
                f"{in_routine.format(write)}; {other_write}",
                f"{in_routine.format(ddl)}; {write}",
                ddl,
            ]
        )


def compare_unless_refused(servers, request):
    """Run `request` on both servers, unless Holdfast lacks one of its features."""
    outcome = read_outcome(servers.holdfast, servers.holdfast.exec_(request.encode()))
    if outcome.sqlstate == "0A000":
        servers.counts["refused"] += 1
        return

    def get_outcome(connection):
        if connection is servers.holdfast:
            return outcome
        return read_outcome(connection, connection.exec_(request.encode()))

    servers.compare_outcomes(request, get_outcome, ANY_VIOLATION)


def run_combined_script(servers, other_servers, seed, request_count):
    """Return the requests up to the first difference. `other_servers` runs some of the DDL."""
    generator = Generator(seed)
    requests = list(generator.list_schema_statements())
    for request in requests:
        assert not servers.compare_statement(request).sqlstate, request
    for _ in range(request_count):
        if servers.differences or other_servers.differences:
            break
        is_concurrent = generator.random.random() < 0.08
        requests.append(generator.make_ddl() if is_concurrent else generator.make_request())
        compare_unless_refused(other_servers if is_concurrent else servers, requests[-1])
        for query in STATE_QUERIES:
            servers.compare_statement(query)
    return requests

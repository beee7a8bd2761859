"""Workloads whose writes run in triggers, in routines and in statements of thousands of rows."""

import psycopg

from invariant_checker.row_workloads import MODES
from invariant_checker.serial_replay import SerialReplay
from invariant_checker.workload import SNAPSHOT_LEVELS, Rows, Session, Workload

WALLET_COUNT = 3000


class Ledger(Workload):
    """The triggers of an acknowledged transfer have run once, and those of any other never.

    A row trigger records each change. A statement trigger numbers the transfers through one row,
    and announces each, so a listener must receive 1, 2, 3 and so on.
    """

    schema = f"""
        CREATE TABLE wallets (id int PRIMARY KEY, amount bigint, transfer int, change_count int);
        CREATE INDEX ON wallets (transfer);
        INSERT INTO wallets SELECT generate_series(0, {WALLET_COUNT - 1}), 0, 0, 0;
        CREATE TABLE postings (transfer int, wallet int, amount bigint,
            PRIMARY KEY (wallet, transfer));
        CREATE TABLE transfer_counter AS SELECT 0 AS number;

        CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
            NEW.change_count := OLD.change_count + 1;
            RETURN NEW;
        END $$;
        CREATE FUNCTION record_posting() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO postings VALUES (NEW.transfer, NEW.id, NEW.amount - OLD.amount);
            RETURN NULL;
        END $$;
        CREATE FUNCTION announce_transfer() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE
            next_number int;
        BEGIN
            UPDATE transfer_counter SET number = number + 1 RETURNING number INTO next_number;
            PERFORM pg_notify('transfers', concat_ws(' ', next_number, min(transfer), count(*)))
                FROM changed_wallets;
            RETURN NULL;
        END $$;
        CREATE TRIGGER count_change BEFORE UPDATE ON wallets
            FOR EACH ROW EXECUTE FUNCTION count_change();
        CREATE TRIGGER record_posting AFTER UPDATE ON wallets
            FOR EACH ROW EXECUTE FUNCTION record_posting();
        CREATE TRIGGER announce_transfer AFTER UPDATE ON wallets
            REFERENCING NEW TABLE AS changed_wallets EXECUTE FUNCTION announce_transfer();

        CREATE FUNCTION transfer_twice(transfer_id int, first_id int, last_id int) RETURNS void
        LANGUAGE plpgsql AS $$
        BEGIN
            FOR divisor IN 0..1 LOOP
                BEGIN
                    UPDATE wallets SET amount = amount + mod(id, 2) * 2 - 1, transfer = transfer_id
                        WHERE id BETWEEN first_id AND last_id;
                    PERFORM 1 / divisor;
                EXCEPTION WHEN division_by_zero THEN
                END;
            END LOOP;
        END $$"""
    session_count = 5
    transfers = (
        "UPDATE wallets SET amount = amount + mod(id, 2) * 2 - 1, transfer = %s"
        " WHERE id BETWEEN %s AND %s",
        # An exception handler undoes the first of its two attempts.
        "SELECT transfer_twice(%s, %s, %s)",
    )
    mismatch_query = """
        SELECT id FROM wallets, LATERAL (
            SELECT coalesce(sum(amount), 0), count(*) FROM postings WHERE wallet = id) totals
        WHERE id BETWEEN %s AND %s AND (amount, change_count) <> (coalesce, count)"""

    def __init__(self) -> None:
        super().__init__()
        self.acknowledged_transfers: Rows = []
        self.announced_transfers: Rows = []

    def record_notification(self, notification: psycopg.Notify) -> None:
        number, transfer, row_count = map(int, notification.payload.split())
        self.announced_transfers.append((transfer, row_count))
        self.check_equal("number of a notification", number, len(self.announced_transfers))

    async def prepare_observer(self, session: Session) -> None:
        session.connection.add_notify_handler(self.record_notification)
        await session.run_sql("LISTEN transfers")

    async def run_transaction(self, session: Session) -> None:
        row_count = session.random.choices((2, 40, 1000), (40, 10, 1))[0]
        first_id = session.random.randrange(WALLET_COUNT - row_count)
        id_range = (first_id, first_id + row_count - 1)
        if session.random.random() < 0.3:
            async with session.run_block(session.random.choice((None, *SNAPSHOT_LEVELS))):
                mismatches = await session.run_sql(self.mismatch_query, *id_range)
            self.check_equal("wallets that differ from their postings", mismatches, [])
            return
        transfer = next(self.unique_ids)
        async with session.run_block(session.random.choice(MODES)):
            await session.run_sql(session.random.choice(self.transfers), transfer, *id_range)
        self.acknowledged_transfers.append((transfer, row_count))

    async def check_final_state(self, session: Session) -> None:
        mismatches = await session.run_sql(self.mismatch_query, 0, WALLET_COUNT)
        self.check_equal("wallets that differ from their postings", mismatches, [])
        # The reply to the listener's own transfer follows every earlier notification.
        await session.run_sql(self.transfers[0], 0, 0, 1)
        await session.run_sql("SELECT 1")
        expected = [*self.acknowledged_transfers, (0, 2)]
        self.check_same_rows("notifications", self.announced_transfers, expected)
        postings = await session.run_sql("SELECT transfer, count(*) FROM postings GROUP BY 1")
        self.check_same_rows("postings", postings, expected)


class TriggerReplay(SerialReplay):
    """Triggers, cascades, a view and functions do most of the reads and writes."""

    schema = """
        CREATE TABLE coaches (id int PRIMARY KEY, weight int CHECK (weight < 100));
        CREATE TABLE parcels (id int PRIMARY KEY, weight int, neighbor_count int,
            coach int REFERENCES coaches ON DELETE CASCADE);
        CREATE INDEX ON parcels (coach);
        CREATE TABLE removals (parcel int PRIMARY KEY, removal_count int);
        CREATE VIEW heavy_parcels AS SELECT * FROM parcels WHERE weight > 10;

        CREATE FUNCTION count_parcels(coach_id int) RETURNS int STABLE LANGUAGE plpgsql AS $$
        BEGIN
            RETURN (SELECT count(*) FROM parcels WHERE coach = coach_id);
        END $$;
        CREATE FUNCTION count_neighbors() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
            NEW.neighbor_count := count_parcels(NEW.coach + 1);
            RETURN NEW;
        END $$;
        CREATE FUNCTION update_weight() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
            UPDATE coaches SET weight = weight - OLD.weight WHERE id = OLD.coach;
            UPDATE coaches SET weight = weight + NEW.weight WHERE id = NEW.coach;
            RETURN NULL;
        END $$;
        CREATE FUNCTION record_removals() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO removals SELECT id, 1 FROM removed_parcels
                ON CONFLICT (parcel) DO UPDATE SET removal_count = removals.removal_count + 1;
            RETURN NULL;
        END $$;
        CREATE TRIGGER count_neighbors BEFORE INSERT ON parcels
            FOR EACH ROW EXECUTE FUNCTION count_neighbors();
        CREATE TRIGGER update_weight AFTER INSERT OR UPDATE OR DELETE ON parcels
            FOR EACH ROW EXECUTE FUNCTION update_weight();
        CREATE TRIGGER record_removals AFTER DELETE ON parcels
            REFERENCING OLD TABLE AS removed_parcels EXECUTE FUNCTION record_removals();

        CREATE FUNCTION load_parcel(parcel_id int, parcel_weight int, first_coach int) RETURNS int
        LANGUAGE plpgsql AS $$
        BEGIN
            FOR coach_id IN first_coach..first_coach + 2 LOOP
                BEGIN
                    INSERT INTO parcels VALUES (parcel_id, parcel_weight, NULL, coach_id);
                    RETURN coach_id;
                EXCEPTION WHEN check_violation OR foreign_key_violation THEN
                END;
            END LOOP;
            RETURN NULL;
        END $$"""
    tables = ("coaches", "parcels", "removals")
    max_parameter = 40
    statements = (
        "SELECT * FROM coaches WHERE id = %s",
        "SELECT * FROM removals WHERE parcel = %s",
        "SELECT id, count_parcels(id) FROM coaches WHERE id IN (%s, %s)",
        "SELECT load_parcel(%s, %s, %s)",
        "INSERT INTO coaches VALUES (%s, 0), (%s, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO parcels VALUES (%s, %s, NULL, %s) RETURNING *",
        "INSERT INTO parcels VALUES (%s, %s, NULL, %s)"
        " ON CONFLICT (id) DO UPDATE SET neighbor_count = excluded.neighbor_count RETURNING *",
        "UPDATE parcels SET coach = %s WHERE coach = %s RETURNING *",
        "UPDATE heavy_parcels SET weight = %s WHERE id = %s RETURNING *",
        "DELETE FROM heavy_parcels WHERE coach = %s RETURNING *",
        "DELETE FROM coaches WHERE id = %s RETURNING *",
        "MERGE INTO heavy_parcels USING (SELECT id FROM coaches WHERE id IN (%s, %s)) source"
        " ON heavy_parcels.id = source.id WHEN MATCHED THEN DELETE"
        " WHEN NOT MATCHED THEN INSERT VALUES (source.id, %s, NULL, source.id)",
    )

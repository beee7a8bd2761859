"""Runs the statements of one seed in each protocol."""

from contextlib import contextmanager
from random import Random

from .comparison import ANY_ORDER, DEFAULT_SETTINGS, EXACT_ORDER, bind_portal, read_outcome
from .expressions import Column
from .statements import StatementGenerator
from .templates import SCALAR_TEMPLATES
from .values import draw_literals, get_domain_type, get_type_oid, insert_literals, insert_parameters

TABLE_NAMES = ["t0", "t1", "t2"]
ISOLATION_LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
CHANGED_SETTINGS = ["TimeZone = 'America/New_York'", "TimeZone = 'UTC'", "DateStyle = 'ISO, DMY'"]
COLUMN_QUERY = """
    SELECT attname, replace(typname, '_int4', 'int4[]'), EXISTS (
        SELECT FROM pg_index WHERE indrelid = attrelid AND indisunique
        AND pg_get_indexdef(indexrelid) ~ ('\\m' || attname || '\\M'))
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = '{}'::regclass AND attnum > 0 ORDER BY attnum"""


class Scenario:
    def __init__(self, servers, seed):
        self.servers = servers
        self.random = Random(seed)
        self.generator = StatementGenerator(self.random)
        self.ddl_statements = []

    def encode_parameter(self, domain, value, is_binary):
        if value is None or not is_binary:
            return None if value is None else value.encode()
        type_oids = [get_type_oid(get_domain_type(domain))]
        result = self.servers.postgres.exec_params(
            b"SELECT $1", [value.encode()], type_oids, [0], 1
        )
        return result.get_value(0, 0)

    def run_prepared(self, shape, executions, tolerance):
        text = insert_parameters(shape)
        is_binary = self.generator.draw_flag(0.5)
        type_oids = [
            get_type_oid(get_domain_type(domain)) if is_typed or is_binary else 0
            for domain, _, is_typed in executions[0].values()
        ]
        outcome = self.servers.compare_request(
            text, lambda connection: connection.prepare(b"", text.encode(), type_oids)
        )
        for literals in [] if outcome.sqlstate else executions:
            values = [self.encode_parameter(*item[:2], is_binary) for item in literals.values()]
            formats = [int(is_binary)] * len(values)

            def execute_statement(connection):
                # Encoding the parameters has replaced PostgreSQL's unnamed statement.
                if connection is self.servers.postgres and is_binary:
                    result = connection.exec_params(text.encode(), values, type_oids, formats, 1)
                else:
                    result = connection.exec_prepared(b"", values, formats, int(is_binary))
                return read_outcome(connection, result)

            description = f"{insert_literals(shape, literals)} -- parameters, {is_binary=}"
            outcome = self.servers.compare_outcomes(description, execute_statement, tolerance)
            if outcome.sqlstate and outcome.transaction_status:
                return

    def run_shape(self, shape, tolerance, has_edge_values=False):
        """Execute `shape` with several sets of literals, which share a cached plan."""
        executions = [draw_literals(self.random, shape, has_edge_values) for _ in range(3)]
        if self.generator.draw_flag(0.4):
            self.run_prepared(shape, executions, tolerance)
            return
        for literals in executions:
            self.servers.compare_statement(insert_literals(shape, literals), tolerance)

    def run_cursor(self, is_in_transaction):
        shape, tolerance = self.generator.make_statement_query()
        text = self.generator.fix_literals(shape)
        if is_in_transaction and self.generator.draw_flag(0.5):
            outcome = self.servers.compare_outcomes(
                f"Bind {text}", lambda connection: bind_portal(connection, text)
            )
        else:
            hold = "" if is_in_transaction else "WITH HOLD "
            text = f"DECLARE c NO SCROLL CURSOR {hold}FOR {text}"
            outcome = self.servers.compare_statement(text)
        if outcome.sqlstate:
            return
        self.run_shape(*self.generator.make_write())
        self.servers.compare_cursor(text, self.random.choice([1, 3, 50]), tolerance)
        self.servers.compare_statement("CLOSE c")

    def run_paused_steps(self, step_count):
        """Pause any plan after each row. A locking or volatile output makes it pausable."""
        self.create_tables()
        compare = self.servers.compare_statement
        for _ in range(step_count):
            shape, tolerance = self.generator.make_statement_query()
            text = self.generator.fix_literals(shape)
            output = self.random.choice(["(SELECT 1 FROM t0 LIMIT 1 FOR SHARE)", "random() < 2"])
            text = f"SELECT *, {output} FROM ({text}) paused"
            compare(f"BEGIN ISOLATION LEVEL {self.random.choice(ISOLATION_LEVELS)}")
            if not compare(f"DECLARE c NO SCROLL CURSOR FOR {text}").sqlstate:
                self.servers.compare_cursor(text, self.random.choice([1, 1, 3]), tolerance)
            compare("ROLLBACK")

    def run_ddl(self, statement):
        if not self.servers.compare_statement(statement).sqlstate:
            self.ddl_statements.append(statement)

    @contextmanager
    def change_settings(self):
        self.servers.compare_statement(f"SET {self.random.choice(CHANGED_SETTINGS)}")
        yield
        self.servers.compare_statement(DEFAULT_SETTINGS)

    def run_view(self):
        shape = self.generator.make_query(self.generator.draw_types(), [], 1)
        text = f"CREATE VIEW v AS {self.generator.fix_literals(shape)}"
        if self.servers.compare_statement(text).sqlstate:
            return
        with self.change_settings():
            self.servers.compare_statement(f"SELECT * FROM v -- {text}")
        self.servers.compare_statement("DROP VIEW v")

    def run_named_statement(self):
        """Execute a prepared statement before and after DDL or a change of settings."""
        shape, tolerance = self.generator.make_statement_query()
        if self.generator.draw_flag(0.4):
            shape, tolerance = f"SELECT * FROM {self.random.choice(TABLE_NAMES)}", ANY_ORDER
        text = self.generator.fix_literals(shape)
        name = b"p%d" % next(self.generator.identifiers)
        compare = self.servers.compare_request
        if compare(text, lambda connection: connection.prepare(name, text.encode())).sqlstate:
            return

        def execute_statement():
            compare(
                f"{text} -- prepared",
                lambda connection: connection.exec_prepared(name, []),
                tolerance,
            )

        if self.generator.draw_flag(0.5):
            execute_statement()
        if self.generator.draw_flag(0.3):
            with self.change_settings():
                execute_statement()
        else:
            self.run_schema_change()
            execute_statement()

    def run_schema_change(self):
        # PostgreSQL refuses DDL on a table with deferred checks, which Holdfast does not.
        if not self.servers.compare_statement("SET CONSTRAINTS ALL IMMEDIATE").sqlstate:
            self.run_ddl(self.generator.make_ddl())

    def run_step(self, is_in_transaction):
        choice = self.random.random()
        if choice < 0.45:
            self.run_shape(*self.generator.make_statement_query())
        elif choice < 0.5:
            self.run_view()
        elif choice < 0.55:
            self.run_named_statement()
        elif choice < 0.65:
            self.run_cursor(is_in_transaction)
        elif choice < 0.95:
            self.run_shape(*self.generator.make_write())
        else:
            self.run_schema_change()

    def run_transaction(self):
        compare = self.servers.compare_statement
        compare(f"BEGIN ISOLATION LEVEL {self.random.choice(ISOLATION_LEVELS)}")
        compare("SAVEPOINT s")
        for _ in range(self.random.randint(1, 8)):
            self.run_step(is_in_transaction=True)
            command = self.random.choice(
                ["SAVEPOINT s"] * 4
                + ["RELEASE s; SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL DEFERRED"]
                + ["SET CONSTRAINTS ALL IMMEDIATE"]
            )
            if compare(command).sqlstate:
                compare("ROLLBACK TO s")
            if self.servers.differences:
                break
            self.load_schema()
        compare(self.random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))

    def load_schema(self, table_names=TABLE_NAMES):
        self.generator.tables = {
            table_name: [
                Column(name.decode(), type_name.decode(), is_unique_key == b"t")
                for name, type_name, is_unique_key in self.servers.query_postgres(
                    COLUMN_QUERY.format(table_name)
                )
            ]
            for table_name in table_names
        }

    def create_tables(self):
        self.servers.compare_statement(f"DROP TABLE IF EXISTS {', '.join(TABLE_NAMES)} CASCADE")
        for index, name in enumerate(TABLE_NAMES):
            parent_name = self.random.choice(TABLE_NAMES[: index + 1])
            self.run_ddl(self.generator.make_create_table(name, parent_name))
        self.load_schema()
        for _ in range(self.random.randint(0, 10)):
            self.run_ddl(self.generator.make_create_index())
        for name, columns in self.generator.tables.items():
            for _ in range(15):
                self.run_shape(self.generator.make_insert(name, columns, 1), ANY_ORDER)

    def run_table_steps(self, step_count):
        """Stop at the first difference, after which the databases may differ."""
        self.create_tables()
        for _ in range(step_count):
            self.load_schema()
            if self.generator.draw_flag(0.15):
                self.run_transaction()
            else:
                self.run_step(is_in_transaction=False)
            if self.servers.differences:
                return
        for name, options in zip(
            TABLE_NAMES, ["FORMAT text", "FORMAT csv, HEADER", "FORMAT binary"]
        ):
            self.servers.compare_statement(f"CREATE TABLE copied AS SELECT * FROM {name}")
            self.servers.compare_copy(f"SELECT * FROM {name} ORDER BY id", "copied", options)
            self.servers.compare_statement("SELECT * FROM copied")
            self.servers.compare_statement("DROP TABLE copied")

    def run_scalar_steps(self, step_count, templates=SCALAR_TEMPLATES):
        for _ in range(step_count):
            shape = self.generator.make_scalar_query(templates)
            self.run_shape(shape, EXACT_ORDER, has_edge_values=True)

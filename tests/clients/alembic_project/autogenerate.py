"""Migrates with Alembic on SQLAlchemy 2, and prints the reflected schema.

See test_migration_tools.py.
"""

import sys
from decimal import Decimal
from pathlib import Path

import sqlalchemy as sa
from alembic import command
from alembic.autogenerate import compare_metadata, produce_migrations
from alembic.config import Config
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy.dialects.postgresql import JSONB

metadata = sa.MetaData()
customers = sa.Table(
    "customers",
    metadata,
    sa.Column("customer_id", sa.Integer, primary_key=True),
    sa.Column("email", sa.String(250), nullable=False, unique=True, comment="For tickets"),
    sa.Column("preferences", JSONB, nullable=False, server_default="{}"),
    sa.Column("name", sa.Text, server_default="unknown"),
    sa.Index("lowercase_names", sa.func.lower(sa.column("name"))),
)
orders = sa.Table(
    "orders",
    metadata,
    sa.Column("order_id", sa.BigInteger, sa.Identity(), primary_key=True),
    sa.Column("customer_id", sa.ForeignKey("customers.customer_id"), nullable=False, index=True),
    sa.Column("total", sa.Numeric(10, 2), nullable=False),
    sa.Column("created_at", sa.DateTime(timezone=True), server_default=sa.func.now()),
)
bookings = sa.Table(
    "bookings",
    metadata,
    sa.Column("order_id", sa.ForeignKey("orders.order_id", ondelete="CASCADE"), primary_key=True),
    sa.Column("number", sa.Integer, sa.Identity(always=True, start=5), primary_key=True),
    sa.Column("reference", sa.Uuid, server_default=sa.func.gen_random_uuid()),
    sa.Column("seat", sa.SmallInteger, server_default="1"),
    sa.Column("next_seat", sa.Integer, sa.Computed("seat + 1", persisted=True)),
    sa.Column("is_paid", sa.Boolean, server_default=sa.false()),
    sa.Column("code", sa.String(8, collation="C")),
    sa.Column("tags", sa.ARRAY(sa.Text)),
    sa.Column("duration", sa.Interval),
    sa.Column("state", sa.Enum("held", "sold", name="booking_state"), server_default="held"),
    sa.UniqueConstraint("reference", "seat", name="distinct_seats"),
    sa.CheckConstraint("seat < 100", name="seat_range"),
    sa.Index(
        "paid_seats",
        sa.column("seat").desc(),
        unique=True,
        postgresql_where="seat > 0",
        postgresql_include=["code"],
    ),
    comment="One seat each",
)


def apply_operation(operations, operation):
    if hasattr(operation, "ops"):
        for child in operation.ops:
            apply_operation(operations, child)
    else:
        operations.invoke(operation)


def print_schema(inspector):
    for name in sorted(inspector.get_table_names()):
        print(name, inspector.get_table_comment(name), inspector.get_pk_constraint(name))
        print(*inspector.get_columns(name), *inspector.get_indexes(name), sep="\n")
        print(*inspector.get_foreign_keys(name), *inspector.get_unique_constraints(name), sep="\n")
    print(inspector.get_check_constraints("bookings"), inspector.get_enums())
    print(sorted(inspector.get_sequence_names()), inspector.get_schema_names())


def run_migrations(engine):
    config = Config(attributes={"engine": engine})
    config.set_main_option("script_location", str(Path(__file__).parent))
    command.upgrade(config, "create_tables")
    with engine.begin() as connection:
        connection.execute(sa.text("INSERT INTO clients (address, age) VALUES ('ada@test', 36)"))
        connection.execute(sa.text("INSERT INTO orders (customer_id, total) VALUES (1, 1250)"))
    command.upgrade(config, "head")

    with engine.begin() as connection:
        context = MigrationContext.configure(connection, opts={"compare_server_default": True})
        apply_operation(Operations(context), produce_migrations(context, metadata).upgrade_ops)
        query = sa.select(customers.c.email, orders.c.total).join_from(customers, orders)
        assert connection.execute(query).all() == [("ada@test", Decimal("12.50"))]
        differences = compare_metadata(context, metadata)
        assert differences == [], differences
    print_schema(sa.inspect(engine))

    bookings.drop(engine)
    command.downgrade(config, "base")
    assert sa.inspect(engine).get_table_names() == ["alembic_version"]


run_migrations(sa.create_engine(sa.make_url(sys.argv[1]).set(drivername="postgresql+psycopg2")))

"""SQLAlchemy's Core and ORM on psycopg2, and Alembic."""

from datetime import datetime, timezone
from decimal import Decimal
from pathlib import Path

import pytest
import sqlalchemy as sa
from alembic import command as alembic_command
from alembic.autogenerate import compare_metadata
from alembic.config import Config
from alembic.migration import MigrationContext
from driver_samples import SAMPLE_ROWS
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

Base = orm.declarative_base()


class Customer(Base):
    __tablename__ = "customers"
    customer_id = sa.Column(sa.Integer, primary_key=True)
    email = sa.Column(sa.String(200), nullable=False, unique=True)
    preferences = sa.Column(postgresql.JSONB, nullable=False, server_default="{}")
    orders = orm.relationship("Order", back_populates="customer", cascade="all, delete-orphan")


class Order(Base):
    __tablename__ = "orders"
    __table_args__ = (sa.CheckConstraint("total >= 0", name="orders_total_check"),)
    order_id = sa.Column(sa.BigInteger, sa.Identity(), primary_key=True)
    customer_id = sa.Column(sa.ForeignKey(Customer.customer_id), nullable=False, index=True)
    total = sa.Column(sa.Numeric(10, 2), nullable=False)
    created_at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())
    customer = orm.relationship(Customer, back_populates="orders")


@pytest.fixture
def engine(uri):
    engine = sa.create_engine(uri, future=True)
    yield engine
    engine.dispose()


@pytest.fixture
def session(engine):
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session:
        for email, totals in {"ada@test": [10, 25], "grace@test": [5], "edsger@test": []}.items():
            orders = [Order(total=total) for total in totals]
            session.add(Customer(email=email, orders=orders, preferences={"legs": len(totals)}))
        session.commit()
        yield session
    Base.metadata.drop_all(engine)


def reflect_table(engine, name):
    return sa.Table(name, sa.MetaData(), autoload_with=engine)


def test_values_round_trip_through_a_reflected_table(booking_uri, engine):
    samples = reflect_table(engine, "samples")
    samples.c.uuid_value.type.as_uuid = True
    with engine.begin() as connection:
        rows = [dict(zip(samples.c.keys(), row)) for row in SAMPLE_ROWS]
        connection.execute(samples.insert(), rows)
        assert connection.execute(samples.select().order_by("int4_value")).all() == SAMPLE_ROWS


def test_core_statements(booking_uri, engine):
    seats, bookings = reflect_table(engine, "seats"), reflect_table(engine, "bookings")
    with engine.begin() as connection:
        result = connection.execute(bookings.insert().values(seat=7))
        assert result.inserted_primary_key == (1,)
        insert = postgresql.insert(seats).values([(7, "Ada"), (101, "Grace")])
        upsert = insert.on_conflict_do_update(
            constraint="seats_pkey", set_={"passenger": insert.excluded.passenger}
        )
        assert connection.execute(upsert).rowcount == 2
        update = bookings.update().where(bookings.c.seat == seats.c.seat)
        update = update.values(note=seats.c.passenger).returning(bookings.c.note)
        assert connection.scalar(update) == "Ada"

        numbers = sa.select(sa.literal(1).label("number")).cte(recursive=True)
        numbers = numbers.union_all(sa.select(numbers.c.number + 1).where(numbers.c.number < 8))
        free_seats = sa.except_(sa.select(numbers), sa.select(bookings.c.seat)).subquery()
        assert connection.scalar(sa.select(sa.func.sum(free_seats.c.number))) == 29
        assert connection.scalars(seats.select().where(seats.c.seat.in_([]))).all() == []

    with engine.connect().execution_options(
        isolation_level="REPEATABLE READ", postgresql_readonly=True
    ) as connection:
        assert connection.get_isolation_level() == "REPEATABLE READ"
        with pytest.raises(sa.exc.InternalError, match="read-only"):
            connection.execute(seats.delete())


@pytest.mark.parametrize(
    "loader", [orm.lazyload, orm.joinedload, orm.selectinload, orm.subqueryload]
)
def test_orm_loads_relationships(session, loader):
    query = session.query(Customer).options(loader(Customer.orders)).order_by(Customer.email)
    totals = [sorted(order.total for order in customer.orders) for customer in query.limit(2)]
    assert totals == [[10, 25], []]


def test_orm_queries_and_unit_of_work(session):
    total = sa.func.coalesce(sa.func.sum(Order.total), 0).label("total")
    query = session.query(Customer, total).outerjoin(Order).group_by(Customer.customer_id)
    rows = query.order_by(total.desc()).all()
    assert [(customer.email[0], total) for customer, total in rows] == [
        ("a", 35),
        ("g", 5),
        ("e", 0),
    ]
    customers = session.query(Customer)
    assert customers.filter(Customer.orders.any(Order.total > 6)).count() == 1
    assert session.query(customers.filter(Customer.email.ilike("ADA%")).exists()).scalar()
    assert customers.filter(Customer.preferences["legs"].as_integer() == 0).count() == 1
    assert customers.filter(Customer.preferences.contains({"legs": 1})).count() == 1

    ada = customers.filter_by(email="ada@test").with_for_update(nowait=True, of=Customer).one()
    assert ada.orders[0].created_at > datetime(2024, 1, 1, tzinfo=timezone.utc)
    with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
        ada.orders.append(Order(total=-1))
    session.delete(ada)
    session.query(Order).update({Order.total: Order.total * Decimal("1.1")}, "fetch")
    session.commit()
    assert session.query(Order.total).all() == [(Decimal("5.50"),)]


def test_alembic_upgrades_to_the_models_and_downgrades(engine):
    config = Config(attributes={"engine": engine})
    config.set_main_option("script_location", str(Path(__file__).with_name("alembic_project")))
    alembic_command.upgrade(config, "create_tables")
    with engine.begin() as connection:
        connection.execute(sa.text("INSERT INTO clients (address, age) VALUES ('ada@test', 36)"))
        connection.execute(sa.text("INSERT INTO orders (customer_id, total) VALUES (1, 1250)"))

    alembic_command.upgrade(config, "head")
    with orm.Session(engine) as session:
        order = session.query(Order).one()
        assert (order.customer.email, order.total) == ("ada@test", Decimal("12.50"))
        options = {"compare_type": True, "compare_server_default": True}
        context = MigrationContext.configure(session.connection(), opts=options)
        assert compare_metadata(context, Base.metadata) == []

    alembic_command.downgrade(config, "base")
    assert sa.inspect(engine).get_table_names() == ["alembic_version"]


def test_transaction_survives_takeover(engine, takeover):
    class Seat(orm.declarative_base()):
        __table__ = reflect_table(engine, "seats")

    with orm.Session(engine) as session, session.begin():
        first_seat = session.get(Seat, 1, with_for_update=True)
        session.get(Seat, 2).passenger = "Ada"
        rows = iter(session.query(Seat.seat).order_by(Seat.seat).yield_per(10))
        first_row = next(rows)
        takeover.kill_primary()
        assert [first_row, *rows] == [(seat,) for seat in range(1, 101)]
        assert session.query(Seat.seat).filter_by(passenger="Ada").scalar() == 2
        first_seat.passenger = "Grace"
    takeover.check_commit()

"""Usage: scenarios.py FUNCTION. Django is configured once per process, so each has its own."""

import io
import sys
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from tempfile import NamedTemporaryFile

import django
import pytest

django.setup()

from booking.models import Amenity, Booking, Seat, Service  # noqa: E402
from django.contrib.auth import authenticate  # noqa: E402
from django.contrib.auth.models import Group, Permission, User  # noqa: E402
from django.contrib.postgres.aggregates import ArrayAgg, StringAgg  # noqa: E402
from django.contrib.sessions.backends.db import SessionStore  # noqa: E402
from django.core.management import call_command  # noqa: E402
from django.db import IntegrityError, connection, models, transaction  # noqa: E402
from django.db.models import F, Q, functions  # noqa: E402

DEPARTURE = datetime(2030, 6, 30, 22, 30, tzinfo=timezone.utc)  # July 1 in Berlin.


def run_command(*arguments, **options):
    output = io.StringIO()
    call_command(*arguments, stdout=output, **options)
    return output.getvalue()


def list_values(queryset, field):
    return list(queryset.values_list(field, flat=True))


def create_bookings():
    run_command("migrate")
    ada, grace, _ = [User.objects.create(username=name) for name in ["ada", "grace", "edsger"]]
    night, day = Service.objects.bulk_create(
        [
            Service(code="NJ_40%", departs_at=DEPARTURE, duration=timedelta(hours=11)),
            Service(code="IC 7", departs_at=DEPARTURE - timedelta(hours=12)),
        ]
    )
    night.amenities.set([Amenity.objects.create(name=name) for name in ["beds", "wifi"]])
    Booking.objects.bulk_create(
        [
            Booking(customer=ada, service=night, seat=1, fare=80, details={"meal": "vegan"}),
            Booking(customer=ada, service=day, seat=2, fare="19.90", details={"bags": [1, 2]}),
            Booking(customer=grace, service=night, seat=3, fare=60),
        ]
    )
    return ada, night


def test_migrations_keep_rows_and_can_be_reversed():
    run_command("migrate", "auth")
    run_command("migrate", "booking", "0001")
    customer = User.objects.create(username="ada")
    with connection.cursor() as cursor:
        cursor.execute("INSERT INTO booking_train (number, platform) VALUES (7, '1a')")
        cursor.execute(
            "INSERT INTO booking_booking (customer_id, train_id, seat, fare)"
            " VALUES (%s, 1, 5, 9.9)",
            [customer.pk],
        )
    run_command("migrate")
    row = Booking.objects.values_list("service__code", "service__departs_at__year", "fare")
    assert row.get() == ("7", 2030, Decimal("9.90"))
    assert Service.objects.create(code="8", departs_at=DEPARTURE).pk > 1
    run_command("makemigrations", "--check", "--dry-run")
    assert "class BookingBooking(" in run_command("inspectdb", "booking_booking")
    run_command("flush", interactive=False)
    run_command("migrate", "booking", "0001")
    for application in ["sessions", "contenttypes"]:
        run_command("migrate", application, "zero")
    assert connection.introspection.table_names() == ["django_migrations"]


def test_authentication_sessions_and_fixtures():
    ada, _ = create_bookings()
    ada.set_password("secret")
    ada.save()
    group = Group.objects.create(name="agents")
    group.permissions.add(Permission.objects.get(codename="add_booking"))
    group.user_set.add(ada)
    assert authenticate(username="ada", password="secret").has_perm("booking.add_booking")
    session = SessionStore()
    session["seat"] = 7
    session.save()
    assert SessionStore(session.session_key)["seat"] == 7

    models_to_dump = ["auth.user", "auth.group", "booking"]
    with NamedTemporaryFile(suffix=".json") as file:
        run_command("dumpdata", *models_to_dump, exclude=["booking.seat"], output=file.name)
        run_command("flush", interactive=False)
        assert "Installed 11 object(s)" in run_command("loaddata", file.name)
    assert User.objects.create(username="barbara").pk == 4


def test_lookups():
    ada, night = create_bookings()
    for condition, expected_seats in [
        (Q(service__code__istartswith="nj_"), [1, 3]),
        (Q(service__code__contains="%"), [1, 3]),
        (Q(service__code__iexact="ic 7"), [2]),
        (Q(service__code__iregex=r"^ic \d$"), [2]),
        (Q(service__code__endswith=F("customer__username")), []),
        (Q(service__departs_at__date=date(2030, 7, 1)), [1, 3]),
        (Q(service__departs_at__month=6, service__departs_at__week_day=1), [2]),
        (Q(service__departs_at__time__lt="01:00"), [1, 3]),
        (Q(service__departs_at__lt=F("service__departs_at") + F("service__duration")), [1, 3]),
        (Q(service__amenities="wifi"), [1, 3]),
        (~Q(service__amenities="wifi"), [2]),
        (Q(service__in=Service.objects.filter(duration__isnull=True)), [2]),
        (Q(fare__range=(19, 60)) & ~Q(customer=ada), [3]),
        (Q(details__meal="vegan") | Q(details__bags__1__gt=1), [1, 2]),
        (Q(details__has_any_keys=["meal"], details__meal__icontains="VEG"), [1]),
        (Q(details__contains={"bags": [2]}), [2]),
        (Q(reference=Booking.objects.get(seat=3).reference), [3]),
    ]:
        seats = list_values(Booking.objects.filter(condition).order_by("seat"), "seat")
        assert seats == expected_seats, condition
    services = Service.objects.prefetch_related("amenities").order_by("departs_at")
    assert [len(service.amenities.all()) for service in services] == [0, 2]
    assert [day.day for day in services.datetimes("departs_at", "day")] == [30, 1]
    assert Booking.objects.order_by("?").exists()


def test_aggregates_and_expressions():
    create_bookings()
    users = User.objects.order_by("username")
    bookings = Booking.objects.order_by("seat")
    own_bookings = Booking.objects.filter(customer=models.OuterRef("pk")).order_by("-fare")
    for queryset, expression, expected_values in [
        (users, models.Count("booking", filter=Q(booking__fare__gt=50)), [1, 0, 1]),
        (users, functions.Coalesce(models.Sum("booking__seat"), 0), [3, 0, 3]),
        (users, models.Exists(own_bookings), [True, False, True]),
        (users, models.Subquery(own_bookings.values("fare")[:1]), [80, None, 60]),
        (users, ArrayAgg("booking__seat", ordering="-booking__seat"), [[2, 1], [None], [3]]),
        (users, StringAgg("username", ",", distinct=True), ["ada", "edsger", "grace"]),
        (users, functions.Concat(functions.Left("username", 1), "last_name"), ["a", "e", "g"]),
        (bookings, models.Window(functions.Rank(), order_by=F("fare").desc()), [1, 3, 2]),
        (bookings, models.Case(models.When(fare__gt=70, then=1), default=0), [1, 0, 0]),
        (bookings, functions.Cast("fare", models.IntegerField()), [80, 20, 60]),
        (bookings, functions.Greatest("seat", 2), [2, 2, 3]),
    ]:
        values = list_values(queryset.annotate(value=expression), "value")
        assert values == expected_values, expression
    frequent_users = users.annotate(count=models.Count("booking")).filter(count__gt=1)
    assert [user.username for user in frequent_users] == ["ada"]
    assert frequent_users.aggregate(models.Avg("count")) == {"count__avg": 2}
    highest_fares = Booking.objects.order_by("service", "-fare").distinct("service")
    assert list_values(highest_fares, "seat") == [1, 2]
    assert bookings.filter(seat=1).union(bookings.filter(seat__lt=3)).count() == 2


def test_writes_and_constraints():
    ada, night = create_bookings()
    with transaction.atomic():
        bookings = Booking.objects.select_related("service", "customer").filter(service=night)
        bookings = list(bookings.select_for_update(of=["self", "service"], nowait=True))
        for booking in bookings:
            booking.fare += booking.seat
        Booking.objects.bulk_update(bookings, ["fare"])
        for fields in [{"seat": 1, "fare": 1}, {"seat": 9, "fare": -1}]:
            with pytest.raises(IntegrityError), transaction.atomic():
                Booking.objects.create(customer=ada, service=night, **fields)
        assert Booking.objects.select_for_update(skip_locked=True, no_key=True).first().seat == 1
    assert Booking.objects.filter(customer__username="ada").update(fare=F("fare") * 2) == 2
    assert list_values(Booking.objects.order_by("seat"), "fare") == [162, Decimal("39.80"), 63]

    # Foreign keys are checked at the commit.
    with transaction.atomic():
        Booking.objects.create(customer=ada, service_id=50, seat=1, fare=1)
        Service.objects.create(pk=50, code="RE 1", departs_at=DEPARTURE)
    with pytest.raises(IntegrityError), transaction.atomic():
        Booking.objects.create(customer=ada, service_id=51, seat=1, fare=1)

    _, is_created = Service.objects.update_or_create(code="RE 1", defaults={"duration": None})
    assert not is_created
    Amenity.objects.bulk_create([Amenity("wifi"), Amenity("bar")], ignore_conflicts=True)
    assert list_values(Amenity.objects.order_by("name"), "name") == ["bar", "beds", "wifi"]
    # Outside a transaction, iterator() declares a cursor WITH HOLD.
    for booking in Booking.objects.filter(customer=ada).iterator(chunk_size=1):
        booking.delete()
    User.objects.get(username="grace").delete()
    assert Booking.objects.count() == 0


def run_takeover_transaction():
    held_seats = Seat.objects.order_by("seat").iterator(chunk_size=10)
    next(held_seats)
    with transaction.atomic():
        first_seat = Seat.objects.select_for_update().get(seat=1)
        Seat.objects.filter(seat=2).update(passenger="Ada")
        seats = Seat.objects.order_by("seat").iterator(chunk_size=10)
        next(seats)
        input("ready\n")
        for iterator in [held_seats, seats]:
            assert [seat.seat for seat in iterator] == list(range(2, 101))
        assert Seat.objects.get(passenger="Ada").seat == 2
        first_seat.passenger = "Grace"
        first_seat.save()


if __name__ == "__main__":
    globals()[sys.argv[1]]()

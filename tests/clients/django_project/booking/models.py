import uuid

from django.conf import settings
from django.db import models


class Amenity(models.Model):
    name = models.SlugField(primary_key=True)


class Service(models.Model):
    code = models.CharField(max_length=20, unique=True)
    departs_at = models.DateTimeField(db_index=True)
    duration = models.DurationField(null=True)
    amenities = models.ManyToManyField(Amenity)


class Booking(models.Model):
    customer = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE)
    service = models.ForeignKey(Service, models.PROTECT)
    reference = models.UUIDField(default=uuid.uuid4)
    seat = models.PositiveSmallIntegerField()
    fare = models.DecimalField(max_digits=8, decimal_places=2)
    is_cancelled = models.BooleanField(default=False)
    details = models.JSONField(default=dict)

    class Meta:
        constraints = [
            models.UniqueConstraint(
                fields=["service", "seat"],
                condition=models.Q(is_cancelled=False),
                name="booking_one_per_seat",
            ),
            models.CheckConstraint(check=models.Q(fare__gte=0), name="booking_fare_check"),
        ]
        indexes = [models.Index(fields=["customer", "-fare"], name="booking_customer_fare")]


class Seat(models.Model):
    """A table of tests/clients/schema.sql."""

    seat = models.IntegerField(primary_key=True)
    passenger = models.CharField(max_length=40, null=True)

    class Meta:
        managed = False
        db_table = "seats"

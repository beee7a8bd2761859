import uuid
from datetime import datetime, timezone

from django.db import migrations, models


def make_id_field():
    return models.BigAutoField(auto_created=True, primary_key=True, verbose_name="ID")


class Migration(migrations.Migration):
    dependencies = [("booking", "0001_initial")]
    operations = [
        migrations.RenameModel("Train", "Service"),
        migrations.RenameField("Service", "number", "code"),
        migrations.AlterField("Service", "id", make_id_field()),
        migrations.AlterField("Service", "code", models.CharField(max_length=20, unique=True)),
        migrations.AlterField(
            "Service",
            "departs_at",
            models.DateTimeField(db_index=True, default=datetime(2030, 1, 1, tzinfo=timezone.utc)),
            preserve_default=False,
        ),
        migrations.AlterField("Service", "platform", models.CharField(max_length=3, null=True)),
        migrations.RemoveField("Service", "platform"),
        migrations.AddField("Service", "duration", models.DurationField(null=True)),
        migrations.CreateModel("Amenity", [("name", models.SlugField(primary_key=True))]),
        migrations.AddField("Service", "amenities", models.ManyToManyField("booking.Amenity")),
        migrations.RenameField("Booking", "train", "service"),
        migrations.AlterUniqueTogether("Booking", set()),
        migrations.AlterField("Booking", "id", make_id_field()),
        migrations.AlterField("Booking", "seat", models.PositiveSmallIntegerField()),
        migrations.AlterField(
            "Booking", "fare", models.DecimalField(max_digits=8, decimal_places=2)
        ),
        migrations.AddField("Booking", "reference", models.UUIDField(default=uuid.uuid4)),
        migrations.AddField("Booking", "is_cancelled", models.BooleanField(default=False)),
        migrations.AddField("Booking", "details", models.JSONField(default=dict)),
        migrations.AddConstraint(
            "Booking",
            models.UniqueConstraint(
                fields=["service", "seat"],
                condition=models.Q(is_cancelled=False),
                name="booking_one_per_seat",
            ),
        ),
        migrations.AddConstraint(
            "Booking",
            models.CheckConstraint(check=models.Q(fare__gte=0), name="booking_fare_check"),
        ),
        migrations.AddIndex(
            "Booking", models.Index(fields=["customer", "-fare"], name="booking_customer_fare")
        ),
    ]

from django.conf import settings
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [migrations.swappable_dependency(settings.AUTH_USER_MODEL)]
    operations = [
        migrations.CreateModel(
            "Train",
            [
                ("id", models.AutoField(primary_key=True)),
                ("number", models.IntegerField()),
                ("departs_at", models.DateTimeField(null=True)),
                ("platform", models.CharField(max_length=3, db_index=True)),
            ],
        ),
        migrations.CreateModel(
            "Booking",
            [
                ("id", models.AutoField(primary_key=True)),
                ("customer", models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE)),
                ("train", models.ForeignKey("booking.Train", models.PROTECT)),
                ("seat", models.IntegerField()),
                ("fare", models.FloatField()),
            ],
            options={"unique_together": {("train", "seat")}},
        ),
        migrations.CreateModel(
            "Seat",
            [
                ("seat", models.IntegerField(primary_key=True)),
                ("passenger", models.CharField(max_length=40, null=True)),
            ],
            options={"managed": False, "db_table": "seats"},
        ),
    ]

import os
from urllib.parse import urlsplit

uri = urlsplit(os.environ["DATABASE_URL"])
DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": uri.path.lstrip("/"),
        "USER": uri.username,
        "PASSWORD": uri.password,
        "HOST": uri.hostname,
        "PORT": uri.port,
    }
}
INSTALLED_APPS = [
    "django.contrib.auth",
    "django.contrib.contenttypes",
    "django.contrib.sessions",
    "booking",
]
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
SECRET_KEY = "test"
TIME_ZONE = "Europe/Berlin"
USE_TZ = True

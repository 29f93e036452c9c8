"""Settings for Django's own tests, with its stock PostgreSQL backend."""

import os
from urllib.parse import urlsplit


def database(variable):
    url = urlsplit(os.environ[variable])
    return {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": url.path[1:],
        "USER": url.username,
        "PASSWORD": url.password,
        "HOST": url.hostname,
        "PORT": url.port,
        "TEST": {"NAME": url.path[1:]},
    }


DATABASES = {"default": database("DEFAULT_URL"), "other": database("OTHER_URL")}
TEST_RUNNER = "django_runner.Runner"

# As in the settings that come with the tests.
SECRET_KEY = "only for tests"
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
USE_TZ = False

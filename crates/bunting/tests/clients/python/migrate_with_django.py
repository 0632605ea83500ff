"""Migrates `shop` on the server in DATABASE_URL to the migration that the argument names."""

import sys

import dj_database_url
import django
from django.conf import settings
from django.core.management import call_command

if __name__ == "__main__":
    settings.configure(
        DATABASES={"default": dj_database_url.config()},
        INSTALLED_APPS=["django.contrib.postgres", "shop"],
    )
    django.setup()
    call_command("migrate", "shop", sys.argv[1])

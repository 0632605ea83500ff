"""Runs Django's own migrations and those of `shop` against the server in DATABASE_URL."""

import dj_database_url
import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection

CONTRIB_APPS = ["contenttypes", "auth", "sessions", "postgres"]


def list_product_columns():
    with connection.cursor() as cursor:
        columns = connection.introspection.get_table_description(cursor, "shop_product")
    return [column.name for column in columns]


def main():
    settings.configure(
        DATABASES={"default": dj_database_url.config()},
        INSTALLED_APPS=[f"django.contrib.{name}" for name in CONTRIB_APPS] + ["shop"],
    )
    django.setup()
    call_command("migrate")
    assert list_product_columns() == ["id", "name", "attributes", "slug"]
    call_command("migrate", "shop", "0001")
    assert list_product_columns() == ["id", "name", "attributes"]
    call_command("migrate")
    # Django's test runner creates, migrates and drops a database of its own in this way.
    database_name = connection.settings_dict["NAME"]
    connection.creation.create_test_db(serialize=False)
    assert "slug" in list_product_columns()
    connection.creation.destroy_test_db(database_name)


if __name__ == "__main__":
    main()

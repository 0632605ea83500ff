from django.contrib.postgres.indexes import GinIndex
from django.contrib.postgres.operations import AddIndexConcurrently
from django.db import migrations, models
from django.db.models.functions import Lower


def fill_slugs(apps, _schema_editor):
    apps.get_model("shop", "Product").objects.update(slug=Lower("name"))


class Migration(migrations.Migration):
    atomic = False
    dependencies = (("shop", "0001_create_products"),)
    operations = (
        migrations.AddField("Product", "slug", models.TextField(default="")),
        migrations.RunPython(fill_slugs, migrations.RunPython.noop),
        AddIndexConcurrently(
            "Product", GinIndex(fields=["slug"], name="slug_trigrams", opclasses=["gin_trgm_ops"])
        ),
    )

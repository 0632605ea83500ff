from django.contrib.postgres.fields import HStoreField
from django.contrib.postgres.operations import HStoreExtension, TrigramExtension
from django.db import migrations, models


def insert_products(apps, _schema_editor):
    product = apps.get_model("shop", "Product")
    product.objects.bulk_create(product(name=f"Item{index}") for index in range(100))


class Migration(migrations.Migration):
    operations = (
        HStoreExtension(),
        TrigramExtension(),
        migrations.CreateModel(
            "Product",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("name", models.CharField(max_length=50, unique=True)),
                ("attributes", HStoreField(null=True)),
            ],
        ),
        migrations.RunPython(insert_products),
    )

"""Creates the table `items`."""

from alembic import op
from sqlalchemy import Column, Integer

revision = "create_items"
down_revision = None


def upgrade():
    op.create_table("items", Column("id", Integer, primary_key=True))


def downgrade():
    op.drop_table("items")

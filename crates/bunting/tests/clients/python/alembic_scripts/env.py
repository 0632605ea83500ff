"""Connects with the application's own `options`, which must not replace the route."""

from alembic import context
from sqlalchemy import create_engine, text

engine = create_engine(
    context.config.get_main_option("sqlalchemy.url"),
    connect_args={"options": "-c lock_timeout=7s"},
)
with engine.begin() as connection:
    assert connection.scalar(text("SHOW lock_timeout")) == "7s"
    context.configure(connection=connection)
    context.run_migrations()

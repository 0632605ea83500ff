"""Runs an Alembic migration and SQLAlchemy's asyncpg dialect against the server in DATABASE_URL."""

import asyncio
import os
from pathlib import Path

from alembic import command
from alembic.config import Config
from sqlalchemy import column, func, select, table, text
from sqlalchemy.ext.asyncio import create_async_engine


def get_url(driver):
    return os.environ["DATABASE_URL"].replace("postgresql:", f"postgresql+{driver}:")


def build_config():
    config = Config()
    config.set_main_option("script_location", str(Path(__file__).parent / "alembic_scripts"))
    # This refuses a URL with a percent sign.
    config.set_main_option("sqlalchemy.url", get_url("psycopg"))
    return config


def run_migrations():
    config = build_config()
    command.upgrade(config, "head")
    command.downgrade(config, "base")
    command.upgrade(config, "head")


async def check_asyncpg():
    settings = {"timezone": "Asia/Tokyo"}
    engine = create_async_engine(get_url("asyncpg"), connect_args={"server_settings": settings})
    items = table("items", column("id"))
    async with engine.begin() as connection:
        await connection.execute(items.insert(), [{"id": index} for index in range(100)])
        assert await connection.scalar(select(func.sum(items.c.id))) == sum(range(100))
        assert await connection.scalar(text("SHOW timezone")) == "Asia/Tokyo"
    await engine.dispose()


if __name__ == "__main__":
    run_migrations()
    asyncio.run(check_asyncpg())

"""Runs an Alembic command, such as `upgrade head`, against the server in DATABASE_URL."""

import sys

from alembic import command

from check_sqlalchemy import build_config

if __name__ == "__main__":
    getattr(command, sys.argv[1])(build_config(), sys.argv[2])

"""Two clients of a pool with one backend use the unnamed statement across transactions, as Go's
lib/pq does.
"""

import os

import psycopg
from psycopg.pq import DiagnosticField


def execute_unnamed(client, *parameters):
    """Returns the first value, or the SQLSTATE."""
    result = client.pgconn.exec_prepared(b"", parameters)
    return result.error_field(DiagnosticField.SQLSTATE) or result.get_value(0, 0)


first, second = (psycopg.connect(os.environ["DATABASE_URL"], autocommit=True) for _ in range(2))
first.execute("CREATE TABLE items AS SELECT 1 AS id")
first.pgconn.prepare(b"", b"SELECT id + $1 FROM items")
assert execute_unnamed(second, b"1") == b"26000"
second.pgconn.prepare(b"", b"SELECT $1 || '" + b"x" * 20_000 + b"'")
for _ in range(2):
    assert execute_unnamed(first, b"1") == b"2"
    assert execute_unnamed(second, b"1") == b"1" + b"x" * 20_000

second.pgconn.exec_(b"ALTER TABLE items ALTER id TYPE float8")
assert execute_unnamed(first, b"1") == b"0A000"
assert execute_unnamed(second, b"1") == b"26000"

"""A client reads a cursor WITH HOLD across transactions, as Django's `iterator` does."""

import os

import psycopg

client, notices = psycopg.connect(os.environ["DATABASE_URL"], autocommit=True), []
client.add_notice_handler(lambda notice: notices.append(notice.message_primary))
client.execute("DECLARE numbers CURSOR WITH HOLD FOR SELECT generate_series(1, 2)")
assert client.execute("FETCH numbers").fetchone() == (1,)
assert notices == [], notices

# No transaction ends between these requests. PostgreSQL allows 100 open scans of hash tables.
with client.pipeline() as pipeline:
    for _ in range(110):
        pipeline.sync()
assert client.execute("FETCH numbers").fetchone() == (2,)
assert notices == [], notices

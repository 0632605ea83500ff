"""A consumer reconnects, and at once confirms a position that it has stored but not confirmed."""

import os
import struct

import psycopg

url = os.environ["DATABASE_URL"]
with psycopg.connect(url, autocommit=True) as connection:
    connection.execute("GRANT pg_checkpoint TO owner; CREATE TABLE items (id int)")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    connection.execute("INSERT INTO items SELECT generate_series(1, 100000)")
    # The read proposes the checkpoint's RUNNING_XACTS record as the slot's next restart position.
    connection.execute("CHECKPOINT")
    connection.execute("INSERT INTO items VALUES (-1)")
    query = "SELECT max(lsn) FROM pg_logical_slot_peek_changes('feed', NULL, NULL)"
    (position,) = connection.execute(query).fetchone()
    connection.execute("INSERT INTO items VALUES (-2)")

high, low = (int(part, 16) for part in position.split("/"))
lsn = high << 32 | low
with psycopg.connect(url, autocommit=True, replication="database") as consumer:
    stream = consumer.pgconn
    stream.nonblocking = 0
    stream.exec_(f"START_REPLICATION SLOT feed LOGICAL {position}".encode())
    stream.put_copy_data(struct.pack("!cQQQQ?", b"r", lsn, lsn, lsn, 0, False))
    stream.flush()
    while True:
        byte_count, message = stream.get_copy_data(0)
        assert byte_count > 0, stream.get_result().error_message
        if b"INSERT" in bytes(message):
            assert bytes(message).endswith(b":-2"), bytes(message)
            break
    consumer.close()

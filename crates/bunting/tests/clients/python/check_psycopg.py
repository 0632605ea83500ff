"""Exercises psycopg against the server in DATABASE_URL."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

URL = os.environ["DATABASE_URL"]
TIMEOUT_SECONDS = 60
COPIED_ROW_COUNT = 10_000


def check_copy(connection):
    rows = [(index, f"name\t{index} é") for index in range(COPIED_ROW_COUNT)]
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, name text)")
    with connection.cursor().copy("COPY items FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    with connection.cursor().copy("COPY (TABLE items ORDER BY id) TO STDOUT BINARY") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == rows


def check_pipeline_and_rollback(connection):
    with connection.pipeline():
        for index in range(1, 101):
            connection.execute("INSERT INTO items VALUES (%s, %s)", (-index, "a"), prepare=True)
    with connection.transaction(force_rollback=True):
        connection.execute("DELETE FROM items")
    with connection.transaction(), connection.cursor(name="server_side") as cursor:
        assert len(list(cursor.execute("TABLE items"))) == COPIED_ROW_COUNT + 100


def check_notification(listener, sender):
    listener.execute("LISTEN events")
    sender.execute("NOTIFY events, 'loaded'")
    notifications = listener.notifies(timeout=TIMEOUT_SECONDS, stop_after=1)
    assert [notification.payload for notification in notifications] == ["loaded"]


def check_cancel(connection, observer):
    query = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    with ThreadPoolExecutor() as executor:
        future = executor.submit(connection.execute, "SELECT pg_sleep(%s)", [TIMEOUT_SECONDS])
        while not future.done() and observer.execute(query).rowcount == 0:
            time.sleep(0.01)
        connection.cancel_safe()
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
    assert connection.execute("SELECT 1").fetchone() == (1,)


def main():
    with (
        psycopg.connect(URL, autocommit=True) as connection,
        psycopg.connect(URL, autocommit=True) as other_connection,
    ):
        check_copy(connection)
        check_pipeline_and_rollback(connection)
        check_notification(connection, other_connection)
        check_cancel(connection, other_connection)


if __name__ == "__main__":
    main()

"""Inserts generated rows, as an application does that knows only the schema before a migration."""

import itertools
import threading
import uuid

import psycopg
from psycopg import sql

LIST_COLUMNS = """
SELECT attnum, attname, typname, typcategory, attnotnull AND NOT atthasdef AND attidentity = '',
    attgenerated <> '', confrelid, confkey[array_position(conkey, attnum)]
FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN LATERAL (
    SELECT * FROM pg_constraint
    WHERE contype = 'f' AND conrelid = attrelid AND attnum = ANY (conkey) LIMIT 1) k ON true
WHERE attrelid = %s AND attnum > 0 AND NOT attisdropped ORDER BY attnum"""
CONSTANTS = {"B": "true", "D": "2020-01-01 01:00", "T": "1 day", "A": "{}", "I": "127.0.0.1"}
numbers = itertools.count(1000)


def generate_value(type_name: str, category: str) -> str:
    if type_name == "uuid":
        return str(uuid.uuid4())
    if type_name in ("json", "jsonb"):
        return "{}"
    return CONSTANTS.get(category) or str(next(numbers) % 9000)


def get_table_name(connection, oid: int) -> sql.SQL:
    return sql.SQL(connection.execute("SELECT %s::oid::regclass::text", [oid]).fetchone()[0])


def insert_row(connection, oid: int, values: dict[int, str]) -> dict[int, str]:
    """`values` and the result are texts by column number."""
    table = get_table_name(connection, oid)
    names = {row[0]: row[1] for row in connection.execute(LIST_COLUMNS, [oid]) if not row[5]}
    numbers = [number for number in values if number in names]
    statement = sql.SQL("INSERT INTO {} {} RETURNING {}").format(
        table,
        sql.SQL("({}) OVERRIDING SYSTEM VALUE VALUES ({})" if numbers else "DEFAULT VALUES").format(
            sql.SQL(", ").join(sql.Identifier(names[number]) for number in numbers),
            sql.SQL(", ").join(sql.Literal(values[number]) for number in numbers),
        ),
        sql.SQL(", ").join(sql.SQL("{}::text").format(sql.Identifier(it)) for it in names.values()),
    )
    return dict(zip(names, connection.execute(statement).fetchone()))


class Traffic:
    def __init__(self, url: str):
        self.connection = psycopg.connect(url, autocommit=True, application_name="shop")
        query = "SELECT oid FROM pg_class WHERE relkind = 'r' AND relnamespace = 2200"
        oids = [oid for (oid,) in self.connection.execute(query)]
        self.columns = {oid: self.connection.execute(LIST_COLUMNS, [oid]).fetchall() for oid in oids}
        # Table OIDs and values, in the order of their commits.
        self.rows = []

    def add_row(self, oid: int, rows: list, depth: int = 0) -> dict[int, str]:
        values, parents = {}, {}
        for number, _, name, category, is_required, _, parent, key in self.columns[oid]:
            if is_required and parent:
                if depth == 5:
                    raise psycopg.DataError("the foreign keys form a cycle")
                if parent not in parents:
                    parents[parent] = self.add_row(parent, rows, depth + 1)
                values[number] = parents[parent].get(key)
            elif is_required:
                values[number] = generate_value(name, category)
        values = insert_row(self.connection, oid, values)
        known = {column[0] for column in self.columns[oid]}
        rows.append((oid, {number: text for number, text in values.items() if number in known}))
        return values

    def insert_rows(self, oids: list[int]):
        """An insert that the current schema rejects is omitted."""
        for oid in oids:
            rows = []
            try:
                with self.connection.transaction():
                    self.add_row(oid, rows)
            except (psycopg.Error, TypeError):
                continue
            self.rows += rows

    def run_during(self, oids: list[int], operation):
        is_done = threading.Event()

        def insert_until_done():
            while not is_done.wait(0.01):
                self.insert_rows(oids)

        thread = threading.Thread(target=insert_until_done)
        thread.start()
        try:
            operation()
        finally:
            is_done.set()
            thread.join()
        self.insert_rows(oids)

#!/usr/bin/env python3
"""Undoes each migration of a real application under live inserts, and compares with a twin.

Usage: check.py wagtail|oscar|mlflow [FIRST_INDEX]. It needs a running cluster, and `bunting` and
`pg_dump` on the PATH. The inserts go to the tables that the migration changes. The twin gets only
those inserts. The exit code is 1 if an applied undo differs from its twin.
"""

import collections
import json
import re
import subprocess
import sys
import uuid

import psycopg
from applications import APPLICATION_NAME, load_application
from traffic import Traffic, generate_value, insert_row

LIST_DEFINITIONS = """
SELECT c.oid, c.xmin::text || ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid)::text
    || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid ORDER BY 1)::text
    || ARRAY(SELECT oid FROM pg_constraint WHERE conrelid = c.oid ORDER BY 1)::text
FROM pg_class c WHERE relkind = 'r' AND relnamespace = 2200
    AND relname NOT IN ('django_migrations', 'alembic_version')"""
LIST_ROWS = """
SELECT relname, query_to_xml(format('SELECT to_jsonb(t)::text FROM %s t ORDER BY 1', oid::regclass),
    false, false, '')::text FROM pg_class WHERE relkind = 'r' AND relnamespace = 2200"""
FIND_COLUMN = """
SELECT attrelid, attnum, typname, typcategory FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
WHERE attname = %s AND attrelid = %s::regclass"""
TABLE_COUNT_MAX = 4


def run_command(*arguments: str, check: bool = True) -> dict:
    result = subprocess.run(["bunting", "--json", *arguments], capture_output=True, text=True)
    assert result.returncode == 0 or not check, result.stdout
    return json.loads(result.stdout)


def query_rows(url: str, query: str, parameters=None) -> list:
    with psycopg.connect(url) as connection:
        return connection.execute(query, parameters).fetchall()


def read_state(url: str) -> collections.Counter:
    """The order of columns does not count, because a recreated one is its table's last."""
    dump = subprocess.check_output(["pg_dump", "--schema-only", url], text=True)
    lines = [it.rstrip(",") for it in dump.splitlines() if not re.match(r"--|\\|.*pg_attver", it)]
    rows = [f"{name} {it}" for name, xml in query_rows(url, LIST_ROWS) for it in xml.splitlines()]
    return collections.Counter(filter(None, lines + rows))


def check_migration(application, tenant: str, main_url: str, name: str) -> tuple[str, str]:
    twin_url, url = (run_command("branch", "create", tenant, it)["url"] for it in ("twin", "test"))
    definitions = set(query_rows(main_url, LIST_DEFINITIONS))
    application.run_migration(main_url, name)
    changed = definitions - set(query_rows(main_url, LIST_DEFINITIONS))
    oids = sorted(oid for oid, _ in changed or definitions)[-TABLE_COUNT_MAX:]
    traffic = Traffic(url)
    traffic.insert_rows(oids * 3)
    [(since,)] = query_rows(url, "SELECT now()::text")
    try:
        traffic.run_during(oids, lambda: application.run_migration(url, name))
    except Exception as error:
        return "migration failed", repr(error)
    finally:
        traffic.connection.close()
    [(until,)] = query_rows(url, "SELECT now()::text")
    period = ["--since", since, "--until", until, "--application", APPLICATION_NAME]
    undo, assignments = ["undo", tenant, "--branch", "test", *period, "--apply"], {}
    while error := run_command(*undo, check=False).get("error"):
        # The rows that were inserted without a dropped NOT NULL column need a value.
        match = re.search(r'column "(\w+)" of relation "(\w+)" contains null', error["message"])
        if not match or (match[2], match[1]) in assignments:
            return "refused", error["message"].split("\n")[0]
        oid, number, type_name, category = query_rows(twin_url, FIND_COLUMN, match.groups())[0]
        value = generate_value(type_name, category)
        assignments[match[2], match[1]] = (oid, number, value)
        undo.append(f"--set={match[2]}.{match[1]}='{value}'")
    with psycopg.connect(twin_url) as connection:
        connection.execute("SET session_replication_role = replica")
        for oid, values in traffic.rows:
            stated = {number: text for table, number, text in assignments.values() if table == oid}
            insert_row(connection, oid, stated | values)
    actual, expected = read_state(url), read_state(twin_url)
    if actual != expected:
        return "DIFFERENT", f"added {list(actual - expected)}, missing {list(expected - actual)}"
    return "exact after --set" if assignments else "exact", f"{len(traffic.rows)} rows inserted"


def main():
    application, tenant = load_application(sys.argv[1]), f"{sys.argv[1]}-{uuid.uuid4().hex[:8]}"
    first_index = int(sys.argv[2]) if len(sys.argv) > 2 else 0
    url, counts = run_command("tenant", "create", tenant)["url"], collections.Counter()
    for index, name in enumerate(application.list_migrations(url)):
        if index < first_index:
            application.run_migration(url, name)
        else:
            outcome, detail = check_migration(application, tenant, url, name)
            counts[outcome] += 1
            print(f"{index} {name}: {outcome}: {detail[:600]}", flush=True)
            for branch in ("twin", "test"):
                run_command("branch", "delete", tenant, branch)
        application.finish_migration()
    print(dict(counts))
    run_command("tenant", "delete", tenant)
    sys.exit(counts["DIFFERENT"] > 0)


main()

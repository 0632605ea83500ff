# Undoing the migrations of real applications

**Question.** The scenario tests contain the DDL that their authors thought of. Which share of a real application's migrations does an undo reverse exactly,
while the application inserts rows?

**Method.** `scripts/real-migrations/check.py` runs each migration on a branch while another session inserts generated rows into up to four of the tables
that it changes. It undoes the migration by `--application`, and compares `pg_dump --schema-only` and all rows with a twin that got only the inserts.
The comparison ignores the order of columns and the values of sequences. Each application ran once, with a debug build and PostgreSQL 18.

| Application | Migrations | Exact | Refused | Different | The migration itself failed |
|---|---|---|---|---|---|
| Wagtail 8.1.1 (Django) | 190 | 179 | 2 | 0 | 9 |
| Oscar 4.2.1 (Django) | 155 | 148 | 4 | 0 | 3 |
| MLflow 3.19.0 (Alembic) | 72 | 70 | 0 | 0 | 2 |

Wagtail and Oscar both include the migrations of Django's own applications. In 8 of the exact cases, no generated row could be inserted.

- Five refusals, of four distinct migrations, are a dropped `NOT NULL` column with later inserts. The message names `--set`. The driver now repeats the undo with
  that flag, and all four were exact in a second run.
- Oscar's `voucher.0002` changes a `date` to a `timestamptz`. A later row has a time of day, which `date` cannot represent, so the refusal is correct.
- The 14 migrations that failed did so on a generated row, or in a deadlock with the inserts. They say nothing about the undo.

**Not covered.** The traffic has no updates or deletes, and the tables have few rows.

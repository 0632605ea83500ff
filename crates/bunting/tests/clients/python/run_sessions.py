"""Usage: run_sessions.py psycopg|asyncpg STEPS_FILE

Runs the steps that pooled_sessions.rs generates, and prints one result for each.
"""

import asyncio
import itertools
import json
import re
import sys

import asyncpg
import psycopg

STATEMENT_NUMBERS = itertools.count()


class Psycopg:
    async def connect(self, url):
        self.connection = psycopg.connect(url, autocommit=True, prepare_threshold=0)
        # A small cache closes statements.
        self.connection.prepared_max = 5

    async def close(self):
        self.connection.close()

    def read_result(self, cursor):
        rows = cursor.fetchall() if cursor.description else cursor.statusmessage
        return rows, self.connection.info.parameter_status("TimeZone")

    async def run_simple(self, sql):
        return self.read_result(self.connection.execute(sql, prepare=False))

    async def run_prepared(self, sql, parameters):
        return self.read_result(self.connection.execute(re.sub(r"\$\d", "%s", sql), parameters))

    async def run_pipeline(self, sql, parameter_lists):
        """Sends what psycopg's own pipeline does, whose order depends on when the replies arrive."""
        connection, results = self.connection.pgconn, []
        connection.enter_pipeline_mode()
        for parameters in parameter_lists:
            name = b"pipelined_%d" % next(STATEMENT_NUMBERS)
            connection.send_prepare(name, sql.encode())
            connection.send_query_prepared(name, [b"%d" % value for value in parameters])
            connection.send_query_params(b"DEALLOCATE " + name, None)
            connection.pipeline_sync()
        while len(results) < 4 * len(parameter_lists):
            if result := connection.get_result():
                cells = itertools.product(range(result.ntuples), range(result.nfields))
                sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
                results.append((result.status, sqlstate, [result.get_value(*it) for it in cells]))
        connection.exit_pipeline_mode()
        return results

    async def copy_rows(self, lines):
        with self.connection.cursor().copy("COPY items FROM STDIN") as copy:
            for line in lines:
                copy.write(line)


class Asyncpg:
    async def connect(self, url):
        self.connection = await asyncpg.connect(url, statement_cache_size=5)

    async def close(self):
        await self.connection.close()

    async def run_simple(self, sql):
        return await self.connection.execute(sql), self.connection.get_settings().TimeZone

    async def run_prepared(self, sql, parameters):
        return await self.connection.fetch(sql, *parameters)

    async def run_pipeline(self, sql, parameter_lists):
        return await self.connection.fetchmany(sql, parameter_lists)

    async def copy_rows(self, lines):
        async def generate_chunks():
            for line in lines:
                yield line.encode()

        return await self.connection.copy_to_table("items", source=generate_chunks())


async def run_step(sessions, create_session, step):
    session = sessions.get(step["session"])
    match step["action"]:
        case "connect":
            if session:
                await session.close()
            sessions[step["session"]] = session = create_session()
            return await session.connect(step["url"])
        case "simple":
            return await session.run_simple(step["sql"])
        case "prepared":
            return await session.run_prepared(step["sql"], step["parameters"])
        case "pipeline":
            return await session.run_pipeline(step["sql"], step["parameters"])
        case "copy":
            return await session.copy_rows(f"{key}\t{'x' * 1000}\n" for key in step["keys"])


async def run_steps(create_session, steps):
    sessions = {}
    for step in steps:
        try:
            print(repr(await run_step(sessions, create_session, step)))
        except (psycopg.Error, asyncpg.PostgresError) as error:
            print("error", error.sqlstate)
    for session in sessions.values():
        await session.close()


with open(sys.argv[2]) as steps_file:
    driver = {"psycopg": Psycopg, "asyncpg": Asyncpg}[sys.argv[1]]
    asyncio.run(run_steps(driver, json.load(steps_file)))

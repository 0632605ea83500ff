# Long TLS records hung asynchronous clients of libpq

An independent model found this while it measured a pooled export beside another tenant. It needs no fault.

## How it showed

A query with a result of some tens of kilobytes never returned, if the session used TLS and a proxy relayed it: on the pooled URL, or
through a proxy on another machine than the compute. `pgbench` hung, and so did psycopg 3 with libpq 15.18, at its 19th query of 5 to 300
rows. Both did on PostgreSQL 15 and 18. Passed sessions finished, and so did psycopg 3 with its own libpq 18.7.
No socket had unread bytes, and the backends were idle.

## Cause

The relay reads up to 64 KiB, which rustls wrote as records of 16 KiB. libpq calls `SSL_read` with as little as 8 KiB of space. The rest of a
longer record stays in OpenSSL's buffer, and a client of the asynchronous API then polls the empty socket. PostgreSQL's send buffer has
8 KiB, so its records fit. libpq's synchronous functions check `SSL_pending`, which is why `psql` was not affected.

## Fix

The proxy's TLS configuration limits a record to 8 KiB of data. A passed session needs no change: it writes one record for each write
of PostgreSQL, as OpenSSL does.

## Cost

22 more bytes for each 16 KiB of a large result, with TLS 1.3. An independent model relayed a `COPY` of 1.025 GB ten times with each build,
alternately (test profile, a loaded machine). The proxy took 1.37 to 2.04 s of CPU time before, median 1.68, and 1.49 to 2.04 s after, median 1.66.
The median of `psql` rose from 0.82 to 0.89 s.

A passed session of PostgreSQL 18 still has records of 16 KiB inside a long message, which that version writes without its buffer.
`pgbench` finished 4,000 queries with rows of up to 70 kB on that path.

## Test

`tls_record_to_a_client_fits_one_read_of_libpq` in `proxy`.

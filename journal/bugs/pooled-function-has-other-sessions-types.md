# Pooled clients ran functions with another client's variable types

**Symptom.** Found by an independent model. A PL/pgSQL function declared `amount payments.amount%TYPE`. After the column went from
`numeric(10, 0)` to `numeric(10, 2)`, new pooled connections still stored 1 for 1.2345. A client with another `search_path` got the first
client's types as well.

**Cause.** PL/pgSQL resolves types when it compiles a function, once for each backend. A change of session reset only the plans.

**Fix.** The shim registers as PL/pgSQL's plugin, records each function that runs, and clears its copy of the `pg_proc` row's `xmin` at a
change of session. The next call then compiles, as after `CREATE OR REPLACE`. `CREATE FUNCTION` compiles without the plugin, so it retires
the backend. Rejected: retiring backends after DDL, which misses `search_path`; and compiling only when settings or catalogs differ, which
needs a list of everything that the compiler reads.

**Cost.** One compilation for each function that a session calls after a move, and a new backend after a transaction with `CREATE FUNCTION`.
Neither was measured.

**Test.** `pooled_url::function_has_the_variable_types_of_the_current_session`.

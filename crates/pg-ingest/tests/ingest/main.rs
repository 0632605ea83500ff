//! Ingest into real layers, checked against stock PostgreSQL and against synthetic logs.

mod changes;
mod cuts;
mod database_copy;
mod deferred_effects;
mod filtering;
mod harness;
mod history;
mod invalid_records;
mod linear_cost;
mod many_relations;
mod oracle;
mod randomized_cuts;
mod rebuilds;
mod running_state;
mod standby;
mod stock_recovery;
mod wraparound;

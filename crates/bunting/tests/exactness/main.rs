//! A branch at any position of the log is what stock PostgreSQL recovers from that log.

mod cut_selection;
mod cuts;
mod invalid_records;
mod provenance;
mod psql;
mod stock_log;

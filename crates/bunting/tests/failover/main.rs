//! The service continues with no operator while nodes die, pause, lose disks and are drained.

mod computes;
mod control;
mod fences;
mod log_repair;
mod lost_log;
mod maintenance;
mod partial_failures;
mod workload;

//! The service continues with no operator while nodes die, pause, lose disks and are drained.

mod branch_names;
mod clean_stops;
#[cfg(target_arch = "x86_64")]
mod client_clocks;
mod computes;
mod control;
mod discovery;
mod drains;
mod earlier_release;
mod fences;
#[cfg(target_arch = "x86_64")]
mod frozen_host;
mod host_clock;
mod internal_api;
mod late_commits;
mod late_failovers;
mod late_moves;
mod late_writes;
mod log_disks;
mod log_rate;
mod log_repair;
mod lost_disks;
mod lost_log;
mod maintenance;
mod moving_sessions;
mod outage_routes;
#[cfg(target_arch = "x86_64")]
mod packet_relay;
mod parking;
mod partial_failures;
mod partitioned_controllers;
mod paused_nodes;
mod provenance;
mod repair_order;
mod secret_rotation;
mod self_checks;
mod sessions;
mod shard_returns;
mod slow_links;
mod stalled_reads;
mod stalled_sessions;
mod standbys;
mod successors;
mod upgrade;
mod workload;
mod zones;

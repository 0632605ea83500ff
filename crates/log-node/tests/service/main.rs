//! Log services in this process, with real sockets, disks, writers and readers.

mod archive;
mod backup_hold;
mod erasure;
mod full_device;
mod harness;
mod identity;
mod reclaim;
mod removal;
mod workload;

//! Counts the bytes that a node sends to others, by purpose and by whether they leave its zone.
//! The counts include message framing, and exclude TLS and TCP.

use metrics::Counter;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficKind {
    Replication,
    Ingest,
    Archive,
    PageReads,
    Clients,
    Control,
}

/// Indexed by `TrafficKind`.
const KIND_LABELS: [&str; 6] = [
    "replication",
    "ingest",
    "archive",
    "page_reads",
    "clients",
    "control",
];

impl TrafficKind {
    /// Applies to the request and to its response.
    pub(crate) fn from_method(method: &str) -> Self {
        match method {
            "CallAcceptor" | "ReadStoredFrames" => Self::Replication,
            "ReadCommitted" | "WaitForCommit" | "ReadArchivedRecords" => Self::Ingest,
            "ArchiveLog" | "ExchangeArchived" => Self::Archive,
            "GetPages" | "FindUnchangedPages" | "GetBootState" => Self::PageReads,
            _ => Self::Control,
        }
    }
}

/// The zone of a connection's other end, relative to this node's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerZone {
    Same,
    Other,
}

/// The counters of one connection.
#[derive(Clone)]
pub struct TrafficCounters([Counter; KIND_LABELS.len()]);

impl TrafficCounters {
    pub fn new(zone: PeerZone) -> Self {
        let zone = match zone {
            PeerZone::Same => "same",
            PeerZone::Other => "other",
        };
        Self(KIND_LABELS.map(
            |kind| metrics::counter!("bunting_sent_bytes_total", "kind" => kind, "zone" => zone),
        ))
    }

    pub fn record_bytes(&self, kind: TrafficKind, byte_count: usize) {
        self.0[kind as usize].increment(byte_count as u64);
    }
}

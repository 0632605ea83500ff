//! The body of a journal's state entry: `StoredState` in postcard, and then the credentials version if
//! the configuration has one.

use log_protocol::{AcceptorState, LogPosition, TermMap};
use serde::{Deserialize, Serialize};
use types::{Lsn, PositionalLogSpec, Term};

#[derive(Serialize, Deserialize)]
struct StoredState {
    spec: PositionalLogSpec,
    term: Term,
    term_map: TermMap,
    first_lsn: Lsn,
    commit: LogPosition,
    end: LogPosition,
    is_deleted: bool,
}

pub fn encode_state(state: &AcceptorState) -> Box<[u8]> {
    let AcceptorState {
        spec,
        term,
        term_map,
        first_lsn,
        commit,
        end,
        is_deleted,
    } = state.clone();
    let (spec, credentials_version) = PositionalLogSpec::split_spec(spec);
    let stored = StoredState {
        spec,
        term,
        term_map,
        first_lsn,
        commit,
        end,
        is_deleted,
    };
    let encoded = match credentials_version {
        Some(version) => postcard::to_stdvec(&(stored, version)),
        None => postcard::to_stdvec(&stored),
    };
    // Copying leaves no oversized allocation behind.
    encoded.expect("a state must serialize")[..].into()
}

pub fn decode_state(bytes: &[u8]) -> postcard::Result<AcceptorState> {
    let (stored, rest): (StoredState, _) = postcard::take_from_bytes(bytes)?;
    let credentials_version = (!rest.is_empty()).then(|| postcard::from_bytes(rest));
    Ok(AcceptorState {
        spec: stored.spec.into_spec(credentials_version.transpose()?),
        term: stored.term,
        term_map: stored.term_map,
        first_lsn: stored.first_lsn,
        commit: stored.commit,
        end: stored.end,
        is_deleted: stored.is_deleted,
    })
}

//! The body of a journal's state entry: `StoredState` in postcard, then the credentials version if the
//! configuration has one, and then `is_sealed` and `base` if either is set.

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
    let parking = (spec.configuration.is_sealed, spec.configuration.base);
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
        Some(version) if parking != (false, None) => {
            postcard::to_stdvec(&(stored, version, parking))
        }
        Some(version) => postcard::to_stdvec(&(stored, version)),
        None => postcard::to_stdvec(&stored),
    };
    // Copying leaves no oversized allocation behind.
    encoded.expect("a state must serialize")[..].into()
}

pub fn decode_state(bytes: &[u8]) -> postcard::Result<AcceptorState> {
    let (stored, rest): (StoredState, _) = postcard::take_from_bytes(bytes)?;
    let (credentials_version, rest) = match rest {
        [] => (None, rest),
        _ => postcard::take_from_bytes(rest).map(|(version, rest)| (Some(version), rest))?,
    };
    let mut spec = stored.spec.into_spec(credentials_version);
    if !rest.is_empty() {
        (spec.configuration.is_sealed, spec.configuration.base) = postcard::from_bytes(rest)?;
    }
    Ok(AcceptorState {
        spec,
        term: stored.term,
        term_map: stored.term_map,
        first_lsn: stored.first_lsn,
        commit: stored.commit,
        end: stored.end,
        is_deleted: stored.is_deleted,
    })
}

//! The state that ingest stores with each append. No I/O.

use crate::history::{OpenTransactions, PackedState, RecorderState};
use types::envelope::{EnvelopeError, Format};
use types::{FormatVersion, LogPoint};

/// The version is that of the key space.
const CHECKPOINT_FORMAT: Format = get_format(3);

const fn get_format(version: u16) -> Format {
    Format {
        name: "ingest checkpoint",
        magic: *b"BING",
        version,
    }
}

#[derive(serde::Deserialize)]
pub(crate) struct Checkpoint(pub LogPoint, pub RecorderState);

impl Checkpoint {
    pub fn decode(bytes: &[u8]) -> Result<Self, EnvelopeError> {
        let (point, state): (_, PackedState) = match CHECKPOINT_FORMAT.decode(bytes) {
            Err(EnvelopeError::UnsupportedVersion { version: 1, .. }) => {
                let (point, open): (_, OpenTransactions) = get_format(1).decode(bytes)?;
                (point, open.into())
            }
            Err(EnvelopeError::UnsupportedVersion { version: 2, .. }) => {
                get_format(2).decode(bytes)?
            }
            result => return result,
        };
        Ok(Self(point, state.into()))
    }
}

pub(crate) fn encode_checkpoint(
    format: FormatVersion,
    point: LogPoint,
    state: &RecorderState,
) -> Vec<u8> {
    if format < FormatVersion::V3 {
        return get_format(2).encode(&(point, PackedState::from(state)));
    }
    CHECKPOINT_FORMAT.encode(&(point, state))
}

/// Returns the checkpoint from which ingest resumes at any commit of a branch. As at a branch point,
/// the history's counts then lack what open transactions did before `point`.
pub fn build_restart_checkpoint(format: FormatVersion, point: LogPoint) -> layers::Checkpoint {
    let state = encode_checkpoint(format, point, &RecorderState::default());
    layers::Checkpoint {
        lsn: point.lsn,
        state: Some(state.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_checkpoint(stored: &[u8], format: FormatVersion) -> Vec<u8> {
        let Checkpoint(point, state) = Checkpoint::decode(stored).unwrap();
        encode_checkpoint(format, point, &state)
    }

    #[test]
    fn keeps_the_open_transactions_of_a_version_1_checkpoint() {
        // Transaction 9 has deleted 12 rows of file 100.
        let fields: [u8; 13] = [64, 32, 10, 1, 9, 1, 5, 100, 0, 0, 0, 12, 0];
        let tracker_count = 0u8;
        assert_eq!(
            convert_checkpoint(&get_format(1).encode(&fields), FormatVersion::V2),
            get_format(2).encode(&(fields, tracker_count))
        );
    }

    #[test]
    fn moves_the_flags_of_a_version_2_checkpoint_to_their_field_and_back() {
        // Transaction 9 has rewritten table 99, and its merged subtransactions may be rolled back.
        let version_2 =
            get_format(2).encode(&[64u8, 32, 10, 1, 9, 0, 1, 0, 0, 3, 99, 2, 5, 0, 0, 0]);
        let version_3 =
            get_format(3).encode(&[64u8, 32, 10, 1, 9, 0, 1, 0, 0, 1, 99, 0, 0, 0, 1, 9, 1]);
        assert_eq!(convert_checkpoint(&version_2, FormatVersion::V3), version_3);
        assert_eq!(convert_checkpoint(&version_3, FormatVersion::V2), version_2);
    }
}

//! What a log node's journal holds for one log, after replaying its records.

use log_protocol::{AcceptorState, Record};
use types::{Frame, Lsn};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub state: Option<AcceptorState>,
    /// Trimmed as early as the protocol allows.
    pub frames: Vec<Frame>,
}

impl Replica {
    pub fn apply_record(&mut self, record: &Record) {
        match record {
            Record::State(state) => {
                let retained = state.get_required_lsns();
                self.frames
                    .retain(|frame| retained.contains(&frame.start_lsn));
                let previous = self.state.get_or_insert_with(|| (**state).clone());
                previous.apply_record(record);
            }
            Record::Frames(_) | Record::Commit(_) => {
                let state = self.state.as_mut().expect("a state record must come first");
                state.apply_record(record);
            }
        }
        if let Record::Frames(frames) = record {
            self.frames.extend_from_slice(frames);
        }
    }

    /// Returns up to `frame_count` frames, or none if no stored frame starts at `start_lsn`.
    pub fn read_frames(&self, start_lsn: Lsn, frame_count: usize) -> Vec<Frame> {
        let frames = self.frames.iter();
        let frames = frames.skip_while(|frame| frame.start_lsn != start_lsn);
        frames.take(frame_count).cloned().collect()
    }
}

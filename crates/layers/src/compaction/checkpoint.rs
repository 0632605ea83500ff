//! The manifest's record of unfinished jobs. No I/O.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::Lsn;

use super::plan::Job;
use crate::manifest::Manifest;
use crate::run::{Run, RunId};

/// Identifies a job across restarts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JobKey {
    Merge(Vec<RunId>),
    Summary {
        inputs: Vec<RunId>,
        epoch_start_lsn: Lsn,
        floor: Lsn,
        lsn: Lsn,
    },
    Thinning {
        epoch_start_lsn: Lsn,
    },
    Inheritance,
}

/// Invariant: the manifest write that publishes `output` also removes its checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JobCheckpoint {
    pub key: JobKey,
    pub output: RunId,
    /// Names the object that holds the job's progress.
    pub progress: RunId,
}

impl Job {
    pub fn build_key(&self) -> JobKey {
        let inputs = self.get_inputs().iter().map(|run| run.id).collect();
        match *self {
            Self::Merge(_) => JobKey::Merge(inputs),
            Self::Summarize {
                epoch_start_lsn,
                floor,
                lsn,
                ..
            } => JobKey::Summary {
                inputs,
                epoch_start_lsn,
                floor,
                lsn,
            },
        }
    }
}

impl Manifest {
    /// Returns the merge or summary that `key` identifies, if the current epoch still has its inputs.
    pub fn find_job(&self, key: &JobKey) -> Option<Job> {
        let find_runs = |ids: &[RunId]| -> Option<Vec<Arc<Run>>> {
            let find_run = |id: &RunId| self.current.iter_runs().find(|run| run.id == *id).cloned();
            ids.iter().map(find_run).collect()
        };
        match *key {
            JobKey::Merge(ref inputs) => find_runs(inputs).map(Job::Merge),
            JobKey::Summary {
                ref inputs,
                epoch_start_lsn,
                floor,
                lsn,
            } if epoch_start_lsn == self.current.start_lsn => {
                let inputs = find_runs(inputs)?;
                Some(Job::Summarize {
                    inputs,
                    epoch_start_lsn,
                    floor,
                    lsn,
                })
            }
            _ => None,
        }
    }

    /// Removes the checkpoints of jobs that are finished or have lost an input. Cleanup removes
    /// those of thinning, because their epochs may be in segments.
    pub fn remove_obsolete_checkpoints(&mut self) {
        let mut checkpoints = std::mem::take(&mut self.job_checkpoints);
        checkpoints.retain(|checkpoint| match &checkpoint.key {
            JobKey::Thinning { .. } => true,
            JobKey::Inheritance => self.inherited.is_none(),
            key => self.find_job(key).is_some(),
        });
        self.job_checkpoints = checkpoints;
    }

    pub fn has_checkpoint(&self, output: RunId) -> bool {
        self.job_checkpoints.iter().any(|it| it.output == output)
    }
}

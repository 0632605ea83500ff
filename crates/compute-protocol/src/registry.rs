//! The computes of one host's process: which may start, and which a request stops.
//!
//! Specs and requests can arrive late, so each is compared with the highest writer generation that
//! this process has seen. The log quorum keeps commits safe without that. It keeps an outdated
//! request from interrupting a branch's clients.

use crate::holds::{Assignment, Holds};
use rpc::{
    ErrorKind,
    compute::{HandOverCompute, ReleaseCompute, RevokeCompute, StopCompute, StopMode},
};
use std::{collections::BTreeMap, ops::Deref, time::Duration};
use types::{BranchKey, ComputeSpec, Term};

/// One run of PostgreSQL.
pub trait Run {
    fn get_writer_generation(&self) -> u32;
    /// Returns `None` unless the run accepts clients.
    fn get_term(&self) -> Option<Term>;
    /// Applies [`crate::run::compare_specs`].
    fn offer_spec(&self, spec: &ComputeSpec);
}

pub enum StopDecision<R> {
    /// The compute has started since the request was sent.
    Ignore,
    /// The host also gives up its designation as the branch's successor.
    Stop(Option<R>),
}

/// `R` is a shared pointer to a [`Run`].
pub struct Registry<R> {
    host_name: String,
    /// A run leaves this map once it has released the log, so at most one writes per branch.
    runs: BTreeMap<BranchKey, R>,
    highest_generations: BTreeMap<BranchKey, u32>,
    holds: Holds,
}

impl<R: Clone + Deref<Target: Run>> Registry<R> {
    pub fn new(host_name: String) -> Self {
        Self {
            host_name,
            runs: BTreeMap::new(),
            highest_generations: BTreeMap::new(),
            holds: Holds::default(),
        }
    }

    pub fn get_run(&self, key: BranchKey) -> Option<R> {
        self.runs.get(&key).cloned()
    }

    pub fn iter_runs(&self) -> impl ExactSizeIterator<Item = &R> {
        self.runs.values()
    }

    pub fn remove_run(&mut self, key: BranchKey) {
        self.runs.remove(&key);
    }

    /// Passes `spec` to the branch's run, and returns that run.
    pub fn record_spec(&mut self, spec: &ComputeSpec) -> Option<R> {
        self.record_generation((spec.branch.log.key, spec.writer_generation));
        let run = self.get_run(spec.branch.log.key)?;
        run.offer_spec(spec);
        Some(run)
    }

    /// Like [`Self::record_spec`], but fails unless `spec` is this host's current assignment.
    pub fn accept_spec(&mut self, spec: &ComputeSpec) -> rpc::Result<Option<R>> {
        let (key, generation) = (spec.branch.log.key, spec.writer_generation);
        let run = self.record_spec(spec);
        self.check_assignment((key, generation))?;
        if spec.host.name != self.host_name {
            return Err(ErrorKind::Superseded.with_message(format!(
                "writer generation {generation} of branch {key} is not assigned to {}",
                self.host_name
            )));
        }
        Ok(run)
    }

    /// Returns the branch's run, after calling `start_run` if it has none.
    pub fn get_or_start_run(
        &mut self,
        spec: &ComputeSpec,
        now: Duration,
        start_run: impl FnOnce() -> rpc::Result<R>,
    ) -> rpc::Result<R> {
        let key = spec.branch.log.key;
        if let Some(run) = self.accept_spec(spec)? {
            return Ok(run);
        }
        if self.holds.is_held((key, spec.writer_generation), now) {
            let message = "the compute is moving to another host";
            return Err(ErrorKind::Unavailable.with_message(message));
        }
        let run = start_run()?;
        self.runs.insert(key, run.clone());
        Ok(run)
    }

    pub fn plan_stop(&self, request: &StopCompute) -> rpc::Result<StopDecision<R>> {
        self.check_assignment((request.key, request.writer_generation.unwrap_or(u32::MAX)))?;
        let run = self.get_run(request.key);
        let terms = run
            .as_ref()
            .and_then(|run| run.get_term())
            .zip(request.term_max);
        if terms.is_some_and(|(term, term_max)| term > term_max) {
            return Ok(StopDecision::Ignore);
        }
        Ok(StopDecision::Stop(run))
    }

    /// Refuses later starts below the request's generation, and returns the run that must stop.
    pub fn revoke_generations(&mut self, request: &RevokeCompute) -> Option<(R, StopMode)> {
        self.record_generation((request.key, request.writer_generation));
        let run = self.get_run(request.key)?;
        let mode = if request.is_for_other_host {
            StopMode::Kill
        } else {
            StopMode::Suspend
        };
        (run.get_writer_generation() < request.writer_generation).then_some((run, mode))
    }

    /// Returns whether the branch has no run, and gets none for some seconds. Unless it holds starts
    /// already, the host agrees only if it `should_shed` load.
    pub fn release_branch(
        &mut self,
        request: &ReleaseCompute,
        should_shed: bool,
        now: Duration,
    ) -> bool {
        let assignment = (request.key, request.writer_generation);
        !self.runs.contains_key(&request.key)
            && (should_shed || self.holds.is_held(assignment, now))
            && self.holds.hold_starts(assignment, now)
    }

    /// Returns whether the host agrees. It then refuses starts until [`Self::end_handover`].
    pub fn begin_handover(&mut self, request: &HandOverCompute) -> bool {
        let assignment = (request.key, request.writer_generation);
        let is_accepted = self.check_assignment(assignment).is_ok()
            && (request.may_end_sessions || !self.runs.contains_key(&request.key));
        if is_accepted {
            self.holds.begin_handover(assignment);
        }
        is_accepted
    }

    /// Returns the run that a handover stops. One of a later generation may have started meanwhile.
    pub fn get_assigned_run(&self, (key, generation): Assignment) -> Option<R> {
        self.get_run(key)
            .filter(|run| run.get_writer_generation() <= generation)
    }

    /// If the run `is_suspended`, keeps refusing starts while the controller publishes the move.
    pub fn end_handover(&mut self, assignment: Assignment, is_suspended: bool, now: Duration) {
        if is_suspended {
            self.holds.hold_for_handover(assignment, now);
        }
        self.holds.end_handover(assignment);
    }

    fn record_generation(&mut self, (key, generation): Assignment) {
        let highest = self.highest_generations.entry(key).or_default();
        *highest = generation.max(*highest);
    }

    fn check_assignment(&self, (key, generation): Assignment) -> rpc::Result<()> {
        match self.highest_generations.get(&key) {
            Some(highest) if *highest > generation => Err(ErrorKind::Superseded.with_message(
                format!("branch {key} has left writer generation {generation} for {highest}"),
            )),
            _ => Ok(()),
        }
    }
}

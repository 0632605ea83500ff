//! Exhaustive checks of small configurations, with `stateright`.

pub mod backup;
pub mod backup_time;
pub mod horizon;
pub mod log;
mod log_state;
pub mod read;
pub mod retention;
mod succession;

use stateright::{Checker, Model};
use std::{fmt::Debug, hash::Hash};

const THREAD_COUNT: usize = 4;

/// Visits every reachable state and returns their number.
///
/// # Panics
/// With the path to a state that breaks an invariant, or if an expected event never occurs.
pub fn check_model<M>(model: M) -> usize
where
    M: Model + Send + Sync + 'static,
    M::State: Debug + Hash + PartialEq + Clone + Send + Sync,
    M::Action: Debug + Clone + PartialEq,
{
    let checker = model
        .checker()
        .threads(THREAD_COUNT)
        .finish_when(stateright::HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    checker.assert_no_discovery("safety");
    checker.assert_properties();
    checker.unique_state_count()
}

//! Exhaustive model checks and a seeded simulation, both of the production code.

pub mod fixture;
pub mod model;
pub mod oracle;
pub mod replica;
pub mod seeded;

/// A broken invariant.
pub type Violation = String;

/// Returns a [`Violation`] from the enclosing function unless the condition holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($message)+));
        }
    };
}

//! Decides whether a read replica may use a round with its log's members, or must ask a controller first.
//!
//! A branch loses its name only after a fence in a higher writer generation, and its password only after a
//! configuration with a higher credentials version. Every quorum shows both.

use types::{ComputeSpec, LogConfiguration, LogSpec, Lsn, Term};

#[derive(Debug, Default)]
pub struct ReplicaAuthority {
    /// A record that was read after this term was seen still had the branch under its name. So the term is
    /// a successor's, and any later fence exceeds it.
    confirmed_term: Term,
    /// The latest that a round has used.
    configuration: Option<LogConfiguration>,
}

impl ReplicaAuthority {
    /// Whether every writer has started after the commits up to `lsn`, which are then in the log's origin.
    pub fn precedes_all_writers(log: &LogSpec, lsn: Lsn) -> bool {
        let base_lsn = log.configuration.base.as_ref().map(|base| base.lsn);
        lsn <= base_lsn.unwrap_or(log.start.lsn)
    }

    pub fn get_configuration(&self) -> Option<&LogConfiguration> {
        self.configuration.as_ref()
    }

    pub fn confirm_term(&mut self, term: Term) {
        self.confirmed_term = self.confirmed_term.max(term);
    }

    /// `spec` is that of the replica's grant, and `term` the highest in a quorum of `configuration`.
    pub fn check_round(
        &mut self,
        spec: &ComputeSpec,
        term: Term,
        configuration: &LogConfiguration,
    ) -> bool {
        let is_granted = configuration.generation <= spec.branch.log.configuration.generation;
        // A fence can reuse the generation that a successor has reserved, so only the record's own counts.
        let is_covered = !configuration.is_sealed
            && (term.get_writer_generation() <= spec.writer_generation
                || term <= self.confirmed_term)
            && (is_granted
                || configuration.get_credentials_version() <= spec.branch.catalog_version);
        let known_generation = self.configuration.as_ref().map(|it| it.generation);
        if is_covered && known_generation < Some(configuration.generation) {
            self.configuration = Some(configuration.clone());
        }
        is_covered
    }
}

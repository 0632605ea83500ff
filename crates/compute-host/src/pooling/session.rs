//! What the host keeps of a client's session between its backends. No I/O.

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use pool_protocol::{Report, SessionState, put_message};
use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    sync::Arc,
};

/// For all pooled sessions of a branch.
const STORED_BYTES_MAX: usize = 256 << 20;
/// A session's memory for each stored value, with the name of a statement.
const REFERENCE_BYTES: usize = 128;
/// Each change of backend sends all names.
const STATEMENT_COUNT_MAX: usize = 10_000;
/// A backend requests the definitions that do not fit.
const SENT_DEFINITION_BYTES_MAX: usize = 8 << 10;

/// The name and the value of each `ParameterStatus`.
pub type Parameters = Arc<BTreeMap<Bytes, Bytes>>;

/// Keeps one copy of each value, because an application's clients all prepare the same statements.
#[derive(Default)]
pub struct ValueStore(Mutex<StoreState>);

#[derive(Default)]
struct StoreState {
    reference_counts: HashMap<Bytes, usize>,
    byte_count: usize,
}

struct StoredValue(Bytes, Arc<ValueStore>);

impl ValueStore {
    /// Returns `None` at the limit.
    fn store_value(self: &Arc<Self>, value: Bytes) -> Option<StoredValue> {
        let state = &mut *self.0.lock();
        if state.byte_count >= STORED_BYTES_MAX {
            return None;
        }
        let entry = state.reference_counts.entry(value);
        let value = entry.key().clone();
        let count = entry.or_default();
        state.byte_count += REFERENCE_BYTES + if *count == 0 { value.len() } else { 0 };
        *count += 1;
        Some(StoredValue(value, self.clone()))
    }
}

impl Drop for StoredValue {
    fn drop(&mut self) {
        let state = &mut *self.1.0.lock();
        state.byte_count -= REFERENCE_BYTES;
        if let Entry::Occupied(mut entry) = state.reference_counts.entry(self.0.clone()) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                state.byte_count -= entry.remove_entry().0.len();
            }
        }
    }
}

pub struct Session {
    store: Arc<ValueStore>,
    startup_parameters: Vec<(Bytes, Bytes)>,
    /// `None` until the first backend has applied the startup parameters.
    settings: Option<StoredValue>,
    statements: BTreeMap<Bytes, StoredValue>,
    /// As the client knows them.
    parameters: Parameters,
    /// False once a report did not fit. The session then keeps its backend.
    pub is_complete: bool,
}

impl Session {
    pub fn new(store: Arc<ValueStore>, startup_parameters: Vec<(Bytes, Bytes)>) -> Self {
        Self {
            store,
            startup_parameters,
            settings: None,
            statements: BTreeMap::new(),
            parameters: Parameters::default(),
            is_complete: true,
        }
    }

    pub fn has_started(&self) -> bool {
        self.settings.is_some()
    }

    pub fn build_state(&mut self) -> SessionState {
        let Some(StoredValue(settings, _)) = &self.settings else {
            let parameters = std::mem::take(&mut self.startup_parameters);
            return SessionState::Start { parameters };
        };
        let mut byte_count = 0;
        let statements = self
            .statements
            .iter()
            .map(|(name, StoredValue(definition, _))| {
                byte_count += definition.len();
                (
                    name.clone(),
                    (byte_count <= SENT_DEFINITION_BYTES_MAX).then(|| definition.clone()),
                )
            });
        SessionState::Resume {
            settings: settings.clone(),
            statements: statements.collect(),
        }
    }

    pub fn find_definition(&self, name: &[u8]) -> Option<&Bytes> {
        self.statements.get(name).map(|value| &value.0)
    }

    pub fn apply_report(&mut self, report: Report) {
        match report {
            _ if !self.is_complete => {}
            Report::Settings(settings) => {
                self.settings = self.store.store_value(settings);
                self.is_complete = self.settings.is_some();
            }
            Report::Statement {
                name,
                definition: None,
            } => drop(self.statements.remove(&name)),
            Report::Statement {
                name,
                definition: Some(definition),
            } => match self.store.store_value(definition) {
                Some(value) if self.statements.len() < STATEMENT_COUNT_MAX => {
                    self.statements.insert(name, value);
                }
                _ => self.is_complete = false,
            },
            Report::NamedStatementsDropped => self.statements.retain(|name, _| name.is_empty()),
            Report::Idle { .. } => {}
        }
    }

    /// A backend reports only what differs from its own last report, which may have been for another session.
    pub fn put_changed_parameters(&mut self, current: &Parameters, output: &mut BytesMut) {
        if !Arc::ptr_eq(&self.parameters, current) {
            for (name, value) in current.iter() {
                if self.parameters.get(name) != Some(value) {
                    put_message(output, b'S', &[name, value]);
                }
            }
            self.parameters = current.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_share_values_and_become_incomplete_at_the_limit() {
        let store = Arc::<ValueStore>::default();
        let create_session = |definition: Bytes| {
            let (mut session, name) = (Session::new(store.clone(), Vec::new()), "s1".into());
            let definition = Some(definition);
            session.apply_report(Report::Statement { name, definition });
            session
        };
        let sessions = [(); 2].map(|()| create_session("SELECT 1".into()));
        assert_eq!(store.0.lock().byte_count, 8 + 2 * REFERENCE_BYTES);
        store.0.lock().byte_count += STORED_BYTES_MAX;
        assert!(sessions[1].is_complete && !create_session("SELECT 2".into()).is_complete);
        drop(sessions);
        assert_eq!(store.0.lock().byte_count, STORED_BYTES_MAX);
        assert!(store.0.lock().reference_counts.is_empty());
    }
}

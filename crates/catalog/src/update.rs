//! Group commit of changes to one tenant's record: the changes that arrive during one
//! compare-and-swap share the next.

use crate::{
    Catalog, Error, Refusal, TenantRecord,
    store::{STORE_TIMEOUT, Snapshot, refuse_unknown_tenant},
    stored::Entry,
    write_pauses::WriteSeries,
};
use boot_clock::BootInstant;
use object_client::CasOutcome;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, hash_map},
    sync::Arc,
    time::Duration,
};
use tokio::{sync::oneshot, time::Instant};
use types::TenantId;

const READ_BACK_INTERVAL: Duration = Duration::from_millis(1500);
const QUEUED_UPDATES_MAX: usize = 10_000;

/// A tenant has an entry exactly while a task writes its updates.
pub(crate) type UpdateQueues = Mutex<HashMap<String, Vec<Update>>>;
type Change = Box<dyn Fn(&mut TenantRecord) -> Result<(), Refusal> + Send + Sync>;
/// A change that precedes the tenant's deletion in one write gets the record from before that deletion. The
/// deletion's fence would not stop a compute that its caller starts from the written record.
type ChangeResult = Result<Option<Arc<TenantRecord>>, Refusal>;

pub(crate) struct Update {
    tenant: TenantId,
    accepts_deleted: bool,
    change: Change,
    reply: oneshot::Sender<Result<Arc<TenantRecord>, Error>>,
}

impl Catalog {
    /// Applies `change` to the current record of `tenant`, and returns a published record that
    /// includes it. `change` must be idempotent, and must not modify the record if it refuses.
    /// A refusal, too, rests on a record that was current during the call. `change` runs again
    /// before each repeated attempt to write, so that it can withdraw an outdated decision.
    /// The result is a deleted record only if `change` itself deletes the tenant.
    pub async fn update_tenant(
        self: &Arc<Self>,
        tenant: &TenantRecord,
        change: impl Fn(&mut TenantRecord) -> Result<(), Refusal> + Send + Sync + 'static,
    ) -> Result<Arc<TenantRecord>, Error> {
        self.queue_update(tenant, false, Box::new(change)).await
    }

    /// Like `update_tenant`, but also while the tenant's deletion is unfinished, because its fences
    /// need working logs. `change` may only affect log configurations, writer generations and shard owners.
    pub async fn update_logs(
        self: &Arc<Self>,
        tenant: &TenantRecord,
        change: impl Fn(&mut TenantRecord) -> Result<(), Refusal> + Send + Sync + 'static,
    ) -> Result<Arc<TenantRecord>, Error> {
        self.queue_update(tenant, true, Box::new(change)).await
    }

    /// Rewrites the record, so that no earlier write whose outcome is unknown can still take effect.
    /// Is refused only once the tenant's deletion is final.
    pub async fn wait_for_writes(
        self: &Arc<Self>,
        tenant: &TenantRecord,
    ) -> Result<Arc<TenantRecord>, Error> {
        self.update_logs(tenant, |record| {
            record.version += 1;
            Ok(())
        })
        .await
    }

    async fn queue_update(
        self: &Arc<Self>,
        tenant: &TenantRecord,
        accepts_deleted: bool,
        change: Change,
    ) -> Result<Arc<TenantRecord>, Error> {
        let (reply, receiver) = oneshot::channel();
        let update = Update {
            tenant: tenant.id,
            accepts_deleted,
            change,
            reply,
        };
        match self.update_queues.lock().entry(tenant.name.clone()) {
            hash_map::Entry::Occupied(queue) if queue.get().len() >= QUEUED_UPDATES_MAX => {
                let reason = format!("{QUEUED_UPDATES_MAX} changes of this tenant are queued");
                return Err(Error::Unavailable(reason));
            }
            hash_map::Entry::Occupied(queue) => queue.into_mut().push(update),
            hash_map::Entry::Vacant(queue) => {
                queue.insert(vec![update]);
                tasks::spawn_critical_task(
                    "the catalog update queue",
                    self.clone().write_queued_updates(tenant.name.clone()),
                );
            }
        }
        receiver
            .await
            .unwrap_or_else(|_| Err(Error::unconfirmed_write()))
    }

    async fn write_queued_updates(self: Arc<Self>, name: String) {
        loop {
            if let Some(start) = (self.write_series.get(&name)).and_then(|it| it.find_next_start())
            {
                tokio::time::sleep_until(start).await;
            }
            let Some(updates) = self.take_queued_updates(&name) else {
                return;
            };
            // A panic must not end this task, because no other would take over the queue.
            let outcomes = tasks::catch_panic("an update", self.write_updates(&name, &updates))
                .await
                .unwrap_or_else(|panic| Err(Error::Unavailable(panic.to_string())));
            for (index, update) in updates.into_iter().enumerate() {
                let outcome = match &outcomes {
                    Ok((record, results)) => match &results[index] {
                        Ok(live_record) => Ok(live_record.as_ref().unwrap_or(record).clone()),
                        Err(refusal) => Err(refusal.clone().into()),
                    },
                    Err(error) => Err(error.clone()),
                };
                // The caller may have gone away.
                let _ = update.reply.send(outcome);
            }
        }
    }

    fn take_queued_updates(&self, name: &str) -> Option<Vec<Update>> {
        let mut queues = self.update_queues.lock();
        let updates = std::mem::take(queues.get_mut(name)?);
        if updates.is_empty() {
            queues.remove(name);
            return None;
        }
        Some(updates)
    }

    /// Confirms a write whose responses are all lost.
    async fn wait_until_stored(&self, record: &TenantRecord) {
        loop {
            tokio::time::sleep(READ_BACK_INTERVAL).await;
            if self
                .read_stored_tenant(&record.name)
                .await
                .is_ok_and(|stored| *stored == *record)
            {
                return;
            }
        }
    }

    async fn write_updates(
        &self,
        name: &str,
        updates: &[Update],
    ) -> Result<(Arc<TenantRecord>, Vec<ChangeResult>), Error> {
        let started_at = BootInstant::now();
        let cached = self.get_cached_snapshot(name);
        let mut snapshot = match cached.filter(|snapshot| snapshot.get_tenant(name).is_ok()) {
            Some(snapshot) => snapshot,
            None => self.read_snapshot(name).await?,
        };
        let mut deletion_refusal = refuse_unknown_tenant(name);
        // An attempt whose outcome is unknown can still take effect while the record has this version.
        let mut unsettled_version = None;
        loop {
            let attempt_start = Instant::now();
            let apply = || apply_updates(name, &snapshot, updates, &deletion_refusal);
            let (mut record, results) = apply()?;
            let current = snapshot.get_stored_tenant(name)?;
            if record != **current || unsettled_version == Some(current.version) {
                record.version += 1;
                let record = Arc::new(record);
                let entry = Entry::Tenant(record.clone());
                let is_current = || {
                    apply().is_ok_and(|(_, latest)| {
                        let accepted = results.iter().map(Result::is_ok);
                        accepted.eq(latest.iter().map(Result::is_ok))
                    })
                };
                let outcome = tokio::select! {
                    biased;
                    outcome = self.swap_entry(name, &snapshot, entry, &is_current) => outcome?,
                    () = self.wait_until_stored(&record) => return Ok((record.clone(), results)),
                };
                match outcome {
                    CasOutcome::Written(_) => {
                        let previous = self.write_series.get(name);
                        let series =
                            WriteSeries::add_write(previous, attempt_start, Instant::now());
                        self.write_series.insert(name.to_owned(), series);
                        return Ok((record, results));
                    }
                    CasOutcome::Indeterminate => {
                        deletion_refusal = Refusal::DeletedDuringWrite;
                        unsettled_version = Some(current.version);
                    }
                    CasOutcome::Conflict => {}
                }
            } else if snapshot.observed_at >= started_at {
                return Ok((current.clone(), results));
            }
            if started_at.elapsed() > STORE_TIMEOUT {
                return Err(Error::unconfirmed_write());
            }
            snapshot = self.read_snapshot(name).await?;
        }
    }
}

fn apply_updates(
    name: &str,
    snapshot: &Snapshot,
    updates: &[Update],
    deletion_refusal: &Refusal,
) -> Result<(TenantRecord, Vec<ChangeResult>), Refusal> {
    let stored = snapshot.get_stored_tenant(name)?;
    let apply_all = |keeps_live_record: bool| {
        let (mut record, mut results) = (TenantRecord::clone(stored), Vec::<ChangeResult>::new());
        for update in updates {
            let live_record = (keeps_live_record && !record.is_deleted).then(|| record.clone());
            let result =
                if update.tenant == record.id && (update.accepts_deleted || !record.is_deleted) {
                    (update.change)(&mut record)
                } else {
                    Err(deletion_refusal.clone())
                };
            if let Some(mut live_record) = live_record.filter(|_| record.is_deleted) {
                // It gets a version of its own, as if the deletion were a later write.
                live_record.version += 1;
                record.version += 1;
                let live_record = Arc::new(live_record);
                for (earlier_update, earlier_result) in updates.iter().zip(&mut results) {
                    if !earlier_update.accepts_deleted && earlier_result.is_ok() {
                        *earlier_result = Ok(Some(live_record.clone()));
                    }
                }
            }
            results.push(result.map(|()| None));
        }
        (record, results)
    };
    // Only a shared write with a deletion pays for a copy of the record before each change.
    let (record, results) = apply_all(false);
    if record.is_deleted && !stored.is_deleted && updates.len() > 1 {
        return Ok(apply_all(true));
    }
    Ok((record, results))
}

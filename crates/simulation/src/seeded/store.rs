//! Runs production code that uses the object store, with faults and interleavings.
//!
//! Each client has a Tokio runtime of its own, which runs only inside [`StoreClient::run_operation`], so a
//! client stands still while the rest of the simulation goes on. Every write waits at a gate until
//! the runtime is idle, and is then given an outcome.

use super::world::World;
use futures::{StreamExt, stream::BoxStream};
use object_client::ObjectClient;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use std::{cell::Cell, fmt, pin::pin, rc::Rc, sync::Arc, time::Duration};
use tokio::{runtime::Runtime, sync::oneshot};

/// Paused Tokio time advances only when the runtime is idle. This exceeds the first retry delay.
const ROUND_DURATION: Duration = Duration::from_millis(20);
const ROUND_COUNT_MAX: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WriteOutcome {
    Success,
    Error,
    LostResponse,
}

#[derive(Clone, Debug)]
struct GatedStore {
    store: Arc<InMemory>,
    waiters: Arc<Mutex<Vec<oneshot::Sender<WriteOutcome>>>>,
}

pub struct StoreClient {
    world: Rc<World>,
    runtime: Runtime,
    gate: GatedStore,
    /// An operation that stands at the gate must not see another one advance the runtime's time.
    operation_lock: futures::lock::Mutex<()>,
    pub objects: ObjectClient,
    pub has_written: Cell<bool>,
}

impl StoreClient {
    pub fn new(world: &Rc<World>) -> Self {
        let gate = GatedStore {
            store: world.object_store.clone(),
            waiters: Arc::default(),
        };
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .max_blocking_threads(1)
            .build();
        Self {
            world: world.clone(),
            runtime: runtime.expect("a runtime without I/O must start"),
            objects: ObjectClient::from_store(Arc::new(gate.clone())),
            gate,
            has_written: Cell::default(),
            operation_lock: Default::default(),
        }
    }

    /// Runs `operation`, which stops for a random time before one of its rounds of writes. Another
    /// round may fail. The simulated duration does not depend on what the operation does.
    pub async fn run_operation<T>(&self, operation: impl Future<Output = T>) -> T {
        let _guard = self.operation_lock.lock().await;
        let world = &self.world;
        let mut delay = Some(world.draw_store_latency());
        let stop_round = world.draw_choice(&[0, 0, 0, 1, 2, 3, 5]);
        let fault_round = world.draw_choice(&[0, 0, 1, 2, 4]);
        let fault = if world.draw_fault(world.profile.store_error_rate) {
            world.draw_choice(&[WriteOutcome::Error, WriteOutcome::LostResponse])
        } else {
            WriteOutcome::Success
        };
        let mut operation = pin!(operation);
        let mut write_round = 0;
        for _ in 0..ROUND_COUNT_MAX {
            let round = async { tokio::time::timeout(ROUND_DURATION, &mut operation).await };
            if let Ok(value) = self.runtime.block_on(round) {
                self.wait_for_store(delay).await;
                return value;
            }
            let waiters = std::mem::take(&mut *self.gate.waiters.lock());
            if waiters.is_empty() {
                continue;
            }
            self.has_written.set(true);
            if write_round == stop_round {
                self.wait_for_store(delay.take()).await;
            }
            let outcome = if write_round == fault_round {
                fault
            } else {
                WriteOutcome::Success
            };
            world.record_event("store writes", (waiters.len(), outcome));
            self.enter_runtime(|| {
                waiters
                    .into_iter()
                    .for_each(|waiter| _ = waiter.send(outcome))
            });
            write_round += 1;
        }
        panic!("an operation on the object store did not end");
    }

    async fn wait_for_store(&self, delay: Option<Duration>) {
        if let Some(delay) = delay {
            let outage = self
                .world
                .outage_end
                .get()
                .saturating_sub(self.world.get_time());
            self.world.scheduler.sleep(outage + delay).await;
        }
    }

    /// Runs `action`, which spawns or wakes tasks. From outside the runtime those would enter its
    /// global queue, whose turn depends on how often it has waited for a blocking thread.
    pub fn enter_runtime<T>(&self, action: impl FnOnce() -> T) -> T {
        self.runtime.block_on(async { action() })
    }
}

impl GatedStore {
    async fn pass_gate<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push(sender);
        match receiver.await {
            Ok(WriteOutcome::Success) => return write.await,
            Ok(WriteOutcome::LostResponse) => drop(write.await),
            Ok(WriteOutcome::Error) | Err(_) => {}
        }
        Err(Error::Generic {
            store: "simulated",
            source: "injected fault".into(),
        })
    }
}

impl fmt::Display for GatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("simulated store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for GatedStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.pass_gate(self.store.put_opts(path, payload, options))
            .await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.pass_gate(self.store.put_multipart_opts(path, options))
            .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.store.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let gate = self.clone();
        let deletions = paths.map(move |path| {
            let gate = gate.clone();
            async move {
                let path = path?;
                gate.pass_gate(gate.store.delete(&path)).await?;
                Ok(path)
            }
        });
        deletions.buffered(1000).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.pass_gate(self.store.copy_opts(from, to, options))
            .await
    }
}

//! Simulated time, and a single-threaded executor that runs on it.

use futures::{
    FutureExt,
    channel::oneshot,
    executor::{LocalPool, LocalSpawner},
    future::RemoteHandle,
    task::LocalSpawnExt,
};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    panic::AssertUnwindSafe,
    rc::Rc,
    time::Duration,
};

type Event = Box<dyn FnOnce()>;

/// Dropping it cancels the task, which is how a process crashes.
pub type Task = RemoteHandle<()>;

pub struct Scheduler {
    time: Cell<Duration>,
    /// Events at one instant run in the order in which they were scheduled.
    events: RefCell<BTreeMap<(Duration, u64), Event>>,
    event_count: Cell<u64>,
    spawner: LocalSpawner,
    /// A `Task` that nobody awaits would hide its panic.
    has_panicked: Rc<Cell<bool>>,
}

impl Scheduler {
    pub fn new(pool: &LocalPool) -> Self {
        Self {
            time: Cell::default(),
            events: RefCell::default(),
            event_count: Cell::default(),
            spawner: pool.spawner(),
            has_panicked: Rc::default(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.time.get()
    }

    pub fn schedule_event(&self, time: Duration, event: impl FnOnce() + 'static) {
        let sequence = self.event_count.replace(self.event_count.get() + 1);
        let key = (time.max(self.get_time()), sequence);
        self.events.borrow_mut().insert(key, Box::new(event));
    }

    pub async fn sleep(&self, duration: Duration) {
        let (sender, receiver) = oneshot::channel();
        self.schedule_event(self.get_time() + duration, move || _ = sender.send(()));
        let _ = receiver.await;
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) -> Task {
        let has_panicked = self.has_panicked.clone();
        let record_panic =
            move |result: Result<(), _>| has_panicked.update(|it| it || result.is_err());
        let task = AssertUnwindSafe(task).catch_unwind().map(record_panic);
        let (remote, handle) = task.remote_handle();
        self.spawner
            .spawn_local(remote)
            .expect("the pool must exist");
        handle
    }

    /// Runs the next event and the tasks that it wakes. Returns false if there is none.
    pub fn run_next_event(&self, pool: &mut LocalPool) -> bool {
        pool.run_until_stalled();
        assert!(!self.has_panicked.get(), "a task has panicked");
        let Some(((time, _), event)) = self.events.borrow_mut().pop_first() else {
            return false;
        };
        self.time.set(time);
        event();
        true
    }

    /// Events hold references to the world that owns this scheduler.
    pub fn clear_events(&self) {
        drop(self.events.take());
    }
}

//! Bounds the memory of large responses, from their construction until the socket has taken them.

use crate::{client::CONNECTIONS_PER_ADDRESS, wire::OutgoingMessage};
use std::{borrow::Borrow, cell::Cell, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// All connections of one client that reads slowly hold at most half of the limit.
const CONNECTION_SHARE_DIVISOR: u32 = 2 * CONNECTIONS_PER_ADDRESS as u32;

tokio::task_local! {
    static CALL: (ResponseMemory, Cell<Reservation>);
}

/// The limits that apply to a connection, narrowest first, each with its size in bytes.
#[derive(Clone, Default)]
pub(crate) struct ResponseMemory(Arc<[(Arc<Semaphore>, u32)]>);

#[derive(Default)]
struct Reservation(Vec<OwnedSemaphorePermit>);

/// An encoded response, which releases its memory when it is dropped.
pub(crate) struct Response {
    message: OutgoingMessage,
    _reservation: Reservation,
}

impl Borrow<OutgoingMessage> for Response {
    fn borrow(&self) -> &OutgoingMessage {
        &self.message
    }
}

fn create_limit(byte_count: u32) -> (Arc<Semaphore>, u32) {
    (Arc::new(Semaphore::new(byte_count as usize)), byte_count)
}

impl ResponseMemory {
    pub fn new(byte_count: u32) -> Self {
        Self([create_limit(byte_count)].into())
    }

    pub fn add_connection(&self) -> Self {
        let shares = self
            .0
            .iter()
            .map(|(_, total)| create_limit(total / CONNECTION_SHARE_DIVISOR));
        Self(shares.chain(self.0.iter().cloned()).collect())
    }

    /// Runs `call`, and keeps as much of its reservation as its message occupies.
    pub async fn run_call(
        self,
        call: impl Future<Output = Option<OutgoingMessage>>,
    ) -> Option<Response> {
        let call = async { Some((call.await?, CALL.with(|(_, reserved)| reserved.take()))) };
        let (message, mut reservation) = CALL.scope((self, Cell::default()), call).await?;
        for permit in &mut reservation.0 {
            drop(permit.split(permit.num_permits().saturating_sub(message.body.len())));
        }
        Some(Response {
            message,
            _reservation: reservation,
        })
    }
}

/// Waits until the current call may use `byte_count` bytes of `Router::limit_response_memory`. A
/// larger reservation than the connection's share takes that whole share. Panics outside a handler.
pub async fn reserve_response_memory(byte_count: u64) {
    let memory = CALL.with(|(memory, reserved)| {
        reserved.take();
        memory.clone()
    });
    let mut reservation = Reservation::default();
    for (semaphore, _) in memory.0.iter() {
        let permit_count = byte_count.min(u64::from(memory.0[0].1)) as u32;
        reservation
            .0
            .extend(semaphore.clone().acquire_many_owned(permit_count).await);
    }
    CALL.with(|(_, reserved)| reserved.set(reservation));
}

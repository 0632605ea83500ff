//! Serves the streams that carry the lease renewals for which a client waits. They have their own
//! thread, so that such a renewal waits neither for a journal write nor behind frames.

use crate::{append_loop::Task, shared::Shared};
use boot_clock::BootInstant;
use bytes::BytesMut;
use futures::future::try_join_all;
use log_protocol::{Reply, Request};
use rpc::{
    IncomingStream,
    log_stream::{StreamDecoder, StreamEncoder},
};
use std::sync::Arc;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};

const INPUT_BUFFER_BYTES: usize = 16 << 10;
const ACCEPT_QUEUE_LENGTH: usize = 1024;

/// The thread ends with the last sender.
pub fn spawn_lease_thread(shared: Arc<Shared>) -> std::io::Result<mpsc::Sender<IncomingStream>> {
    let (sender, mut streams) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let accept_streams = async move {
        while let Some(incoming) = streams.recv().await {
            let shared = shared.clone();
            tasks::spawn_critical_task("a lease stream", async move {
                if let Err(error) = serve_stream(&shared, incoming).await {
                    tracing::debug!(%error, "lease stream failed");
                }
            });
        }
    };
    let thread = std::thread::Builder::new().name("log-lease".into());
    thread.spawn(move || runtime.block_on(accept_streams))?;
    Ok(sender)
}

async fn serve_stream(shared: &Shared, incoming: IncomingStream) -> anyhow::Result<()> {
    let (mut stream, zone) = incoming.complete_handshake().await?;
    let (mut encoder, mut decoder) = (StreamEncoder::new(zone), StreamDecoder::default());
    let (mut input, mut output) = (BytesMut::new(), BytesMut::new());
    let early_counter = metrics::counter!("bunting_log_node_early_grants_total");
    let mut other_requests = Vec::new();
    loop {
        if other_requests.is_empty() {
            input.reserve(INPUT_BUFFER_BYTES);
            if stream.read_buf(&mut input).await? == 0 {
                return Ok(());
            }
            while let Some((session_id, request)) = decoder.decode_request(&mut input)? {
                if let Some(reply) = grant_early(shared, &request) {
                    encoder.encode_reply(session_id, &reply, &mut output);
                    early_counter.increment(1);
                } else {
                    other_requests.push((session_id, request));
                }
            }
        } else {
            let calls = other_requests
                .drain(..)
                .map(|(session_id, request)| async move {
                    rpc::Result::Ok((session_id, call_append_loop(shared, request).await?))
                });
            for (session_id, reply) in try_join_all(calls).await? {
                encoder.encode_reply(session_id, &reply, &mut output);
            }
        }
        stream.write_all_buf(&mut output).await?;
        stream.flush().await?;
    }
}

/// Returns `None` unless the append thread would answer any request now.
fn grant_early(shared: &Shared, request: &Request) -> Option<Reply> {
    let mut store = shared.store.lock();
    let is_serving = BootInstant::now() < *shared.serving_deadline.borrow()
        && shared.removal_check.lock().may_serve_all_logs()
        && shared.failure.borrow().is_none()
        && !shared.tasks.is_closed();
    is_serving.then(|| store.grant_lease_early(request, shared.get_now()))?
}

async fn call_append_loop(shared: &Shared, request: Request) -> rpc::Result<Reply> {
    let key = request.key;
    let reply = shared
        .run_task(|sender| Task::Call(Box::new(request), sender))
        .await?;
    if let Some(log) = shared.store.lock().active.get_mut(&key) {
        log.early_grants.record_durable_reply(&reply);
    }
    Ok(reply)
}

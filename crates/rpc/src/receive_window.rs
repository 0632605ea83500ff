//! Sizes a TCP receive window so that the link is full and the queue before it is short.
//!
//! The window is what the link holds, which is the received rate times the lowest round-trip time,
//! plus `QUEUE_BYTES`. It thus grows until those bytes wait in a queue (journal/tenant-isolation.md).

use crate::tcp_options;
use socket2::{SockRef, Socket};
use std::{
    io,
    time::{Duration, Instant},
};
use tokio::net::TcpStream;

const QUEUE_BYTES: usize = 96 << 10;
/// Two segments of the largest size. With less, each would wait for a delayed acknowledgement.
const WINDOW_BYTES_MIN: usize = 128 << 10;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct ReceiveWindow {
    socket: Socket,
    adjusted_at: Instant,
    received_bytes: usize,
}

impl ReceiveWindow {
    pub fn new(stream: &TcpStream, window_bytes_max: usize) -> io::Result<Self> {
        let socket = SockRef::from(stream).try_clone()?;
        // The kernel doubles the value.
        socket.set_recv_buffer_size(window_bytes_max / 2)?;
        tcp_options::clamp_receive_window(&socket, WINDOW_BYTES_MIN)?;
        Ok(Self {
            socket,
            adjusted_at: Instant::now(),
            received_bytes: 0,
        })
    }

    pub fn record_bytes(&mut self, byte_count: usize) -> io::Result<()> {
        self.received_bytes += byte_count;
        let duration = self.adjusted_at.elapsed();
        if duration < ADJUSTMENT_INTERVAL {
            return Ok(());
        }
        self.adjusted_at += duration;
        let rate = std::mem::take(&mut self.received_bytes) as f64 / duration.as_secs_f64();
        let round_trip = tcp_options::read_lowest_round_trip(&self.socket)?;
        tcp_options::clamp_receive_window(&self.socket, compute_window(rate, round_trip))
    }
}

fn compute_window(bytes_per_second: f64, round_trip: Duration) -> usize {
    let link_bytes = (bytes_per_second * round_trip.as_secs_f64()) as usize;
    (link_bytes + QUEUE_BYTES).max(WINDOW_BYTES_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_converges_to_the_link_and_a_short_queue_from_either_side() {
        let round_trip = Duration::from_millis(4);
        for (link_rate, link_bytes) in [(10e6, 40_000), (100e6, 400_000)] {
            for initial_bytes in [WINDOW_BYTES_MIN, 32 << 20] {
                let window_bytes = (0..5).fold(initial_bytes, |window_bytes, _| {
                    let rate = window_bytes as f64 / round_trip.as_secs_f64();
                    compute_window(rate.min(link_rate), round_trip)
                });
                assert_eq!(window_bytes, link_bytes + QUEUE_BYTES);
            }
        }
    }
}

//! Free ports for clusters that run side by side.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::Context;

/// Below Linux's ephemeral range, from which outgoing connections take their ports.
const PORT_RANGE: std::ops::Range<u16> = 20_000..32_700;
const BLOCK_SIZE: u16 = 100;

/// 99 consecutive free ports. Holding the block's 100th port keeps other processes that call
/// [`PortBlock::reserve`] out of it, also while a node is down.
#[derive(Debug)]
pub struct PortBlock {
    pub base_port: u16,
    _reservation: TcpListener,
}

impl PortBlock {
    pub fn reserve() -> anyhow::Result<Self> {
        let mut base_ports: Vec<u16> = PORT_RANGE.step_by(BLOCK_SIZE.into()).collect();
        rand::seq::SliceRandom::shuffle(&mut base_ports[..], &mut rand::rng());
        let block = base_ports.into_iter().find_map(|base_port| {
            let last_port = base_port + BLOCK_SIZE - 1;
            let _reservation = bind_port(last_port).ok()?;
            let is_free = (base_port..last_port).all(|port| check_port(port).is_ok());
            is_free.then_some(Self {
                base_port,
                _reservation,
            })
        });
        block.with_context(|| format!("no block of {BLOCK_SIZE} free ports in {PORT_RANGE:?}"))
    }
}

fn bind_port(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

/// Checks that a server could listen on `port`. The probe does not listen itself, so a copy of it
/// in a child that another thread is spawning cannot block that server.
pub(crate) fn check_port(port: u16) -> std::io::Result<()> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}

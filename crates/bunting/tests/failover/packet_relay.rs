//! A network between a test's clients and its own cluster, which can change each TCP segment.
//!
//! In the test's private network namespace, a connection to `SERVER_ADDRESS` leaves through a TUN
//! device, and returns through its receive queue as one from that address to loopback.

#![allow(unsafe_code)]

use std::{
    collections::HashMap,
    fs::File,
    io::{Read, Write},
    net::Ipv4Addr,
    os::fd::AsRawFd,
    process::Command,
    sync::{Arc, Mutex},
};

pub const SERVER_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const DEVICE_NAME: &str = "relay0";
/// Offsets in a packet whose IP header has no options.
const TCP_OFFSET: usize = 20;
const SEQUENCE_OFFSET: usize = TCP_OFFSET + 4;
const OPTIONS_OFFSET: usize = TCP_OFFSET + 20;
const TIMESTAMP_OPTION: [u8; 2] = [8, 10];

/// What happens to the timestamps that a client sends.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Timestamps {
    #[default]
    Unchanged,
    Removed,
    /// The client's tick has this many milliseconds.
    Slowed(u32),
}

#[derive(Default)]
struct Flow {
    timestamps: Timestamps,
    /// The first timestamp, and the latest one, for the server's echo.
    first_ticks: u32,
    last_ticks: u32,
    /// The latest packet with a payload, as the server received it.
    last_request: Vec<u8>,
}

pub struct PacketRelay {
    device: File,
    /// By the client's port.
    flows: Mutex<HashMap<u16, Flow>>,
}

impl PacketRelay {
    pub fn start() -> Arc<Self> {
        let mut options = File::options();
        let device = options.read(true).write(true).open("/dev/net/tun").unwrap();
        // `struct ifreq`
        let mut request = [0; 40];
        request[..DEVICE_NAME.len()].copy_from_slice(DEVICE_NAME.as_bytes());
        let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_NAPI) as u16;
        request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
        // SAFETY: `request` has the size of the structure, and outlives the call.
        let result = unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) };
        assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
        let script = format!(
            "ip link set lo up && ip address add {CLIENT_ADDRESS}/24 dev {DEVICE_NAME} \
             && ip link set {DEVICE_NAME} up \
             && echo 1 > /proc/sys/net/ipv4/conf/{DEVICE_NAME}/route_localnet"
        );
        let status = Command::new("sh").args(["-c", &script]).status();
        assert!(status.unwrap().success());
        let flows = Mutex::default();
        let relay = Arc::new(Self { device, flows });
        let forwarder = relay.clone();
        std::thread::spawn(move || forwarder.forward_packets());
        relay
    }

    /// Must precede the connection from `port`.
    pub fn set_timestamps(&self, port: u16, timestamps: Timestamps) {
        let flow = Flow {
            timestamps,
            ..Flow::default()
        };
        self.flows.lock().unwrap().insert(port, flow);
    }

    pub fn get_last_request(&self, port: u16) -> Vec<u8> {
        self.flows.lock().unwrap()[&port].last_request.clone()
    }

    /// Sends a copy of the last request that TCP rejects, with a timestamp `lead_ticks` ahead.
    pub fn send_rejected_segment(&self, port: u16, lead_ticks: u32) {
        let mut packet = self.get_last_request(port);
        let index = find_timestamp(&packet).unwrap();
        update_word(&mut packet, index, |ticks| ticks.wrapping_add(lead_ticks));
        update_word(&mut packet, SEQUENCE_OFFSET, |number| number ^ 1 << 30);
        self.send_packet(&mut packet);
    }

    pub fn send_packet(&self, packet: &mut [u8]) {
        set_checksum(&mut packet[..TCP_OFFSET], 10, &[]);
        let length = (packet.len() - TCP_OFFSET) as u16;
        let pseudo_header = [&packet[12..20], &[0, 6], &length.to_be_bytes()].concat();
        set_checksum(&mut packet[TCP_OFFSET..], 16, &pseudo_header);
        (&self.device).write_all(packet).unwrap();
    }

    fn forward_packets(&self) {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length) = (&self.device).read(&mut buffer) {
            let packet = &mut buffer[..length];
            if packet[0] != 0x45 || packet[9] != libc::IPPROTO_TCP as u8 {
                continue;
            }
            let is_from_client = packet[12..16] == CLIENT_ADDRESS.octets();
            let destination = [CLIENT_ADDRESS, Ipv4Addr::LOCALHOST][usize::from(is_from_client)];
            packet[12..16].copy_from_slice(&SERVER_ADDRESS.octets());
            packet[16..20].copy_from_slice(&destination.octets());
            let port_index = TCP_OFFSET + if is_from_client { 0 } else { 2 };
            let port = u16::from_be_bytes([packet[port_index], packet[port_index + 1]]);
            if let Some(flow) = self.flows.lock().unwrap().get_mut(&port) {
                flow.change_packet(packet, is_from_client);
            }
            self.send_packet(packet);
        }
    }
}

impl Flow {
    fn change_packet(&mut self, packet: &mut [u8], is_from_client: bool) {
        match (find_timestamp(packet), self.timestamps, is_from_client) {
            (Some(index), Timestamps::Removed, true) => packet[index - 2..index + 8].fill(1),
            (Some(index), Timestamps::Slowed(divisor), true) => {
                update_word(packet, index, |ticks| {
                    if self.last_ticks == 0 {
                        self.first_ticks = ticks;
                    }
                    self.last_ticks = ticks;
                    1 + ticks.wrapping_sub(self.first_ticks) / divisor
                })
            }
            (Some(index), Timestamps::Slowed(_), false) => {
                update_word(packet, index + 4, |_| self.last_ticks);
            }
            _ => {}
        }
        if is_from_client && packet.len() > get_payload_offset(packet) {
            self.last_request = packet.to_vec();
        }
    }
}

fn get_payload_offset(packet: &[u8]) -> usize {
    TCP_OFFSET + 4 * usize::from(packet[TCP_OFFSET + 12] >> 4)
}

/// Returns the offset of the sender's timestamp, which its echo of the peer's follows.
fn find_timestamp(packet: &[u8]) -> Option<usize> {
    let mut options = packet[OPTIONS_OFFSET..get_payload_offset(packet)].windows(2);
    Some(OPTIONS_OFFSET + options.position(|bytes| bytes == TIMESTAMP_OPTION)? + 2)
}

fn update_word(packet: &mut [u8], index: usize, update: impl FnOnce(u32) -> u32) {
    let bytes = packet[index..].first_chunk_mut().unwrap();
    *bytes = update(u32::from_be_bytes(*bytes)).to_be_bytes();
}

fn set_checksum(bytes: &mut [u8], index: usize, pseudo_header: &[u8]) {
    bytes[index..index + 2].fill(0);
    let pairs = pseudo_header.chunks(2).chain(bytes.chunks(2));
    let words = pairs.map(|pair| u32::from(pair[0]) << 8 | u32::from(*pair.get(1).unwrap_or(&0)));
    let sum = (words.sum::<u32>() - 1) % 0xffff + 1;
    bytes[index..index + 2].copy_from_slice(&(!sum as u16).to_be_bytes());
}

//! A network between a test's clients and its own cluster, which can change each TCP segment.
//!
//! In the test's private network namespace, a connection to `SERVER_ADDRESS` leaves through a TUN
//! device, and returns as one from that address to loopback. It returns through a veth with GRO, which
//! has a receive queue as a network adapter does.

#![allow(unsafe_code)]

use std::{
    collections::HashMap,
    fs::File,
    io::{Read, Write},
    net::Ipv4Addr,
    os::fd::{AsRawFd, FromRawFd},
    process::Command,
    sync::{Arc, Mutex},
};

pub const SERVER_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const DEVICE_NAME: &str = "relay";
/// The receiver's address, the sender's, and the type of IPv4.
const ETHERNET_HEADER: [u8; 14] = [2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 8, 0];
const ETHTOOL_STSO: u32 = 0x1f;
const ETHTOOL_SGRO: u32 = 0x2c;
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
    /// They advance by at most 100 ms between two segments, as if the client were frozen in each pause.
    StoppedInPauses,
}

#[derive(Default)]
struct Flow {
    timestamps: Timestamps,
    /// Whether its packets return through the TUN device, which has no receive queue, like the link of a container.
    is_local: bool,
    /// The first timestamp, and the latest one, for the server's echo.
    first_ticks: u32,
    last_ticks: u32,
    lost_ticks: u32,
    /// The latest packet with a payload, as the server received it.
    last_request: Vec<u8>,
}

pub struct PacketRelay {
    device: File,
    /// A packet socket on the sending side of the veth.
    link: File,
    /// By the client's port.
    flows: Mutex<HashMap<u16, Flow>>,
}

impl PacketRelay {
    pub fn start() -> Arc<Self> {
        let mut options = File::options();
        let device = options.read(true).write(true).open("/dev/net/tun").unwrap();
        let flags = (libc::IFF_TUN | libc::IFF_NO_PI) as u64;
        configure_device(&device, libc::TUNSETIFF, DEVICE_NAME, flags);
        let script = format!(
            "ip link add name sender index 100 type veth peer name receiver address 02:00:00:00:00:01
             ip address add {CLIENT_ADDRESS}/24 dev {DEVICE_NAME}
             for name in lo sender receiver {DEVICE_NAME}; do ip link set $name up; done
             cd /proc/sys/net/ipv4/conf
             for name in all receiver; do echo 1 > $name/route_localnet; echo 0 > $name/rp_filter; done"
        );
        let status = Command::new("sh").args(["-ec", &script]).status();
        assert!(status.unwrap().success());
        // SAFETY: the descriptor is new, and the pointer and the length describe `address`.
        let link = unsafe {
            let kind = libc::SOCK_RAW | libc::SOCK_CLOEXEC;
            let link = File::from_raw_fd(libc::socket(libc::AF_PACKET, kind, 0));
            let mut address: libc::sockaddr_ll = std::mem::zeroed();
            (address.sll_family, address.sll_ifindex) = (libc::AF_PACKET as u16, 100);
            let length = size_of_val(&address) as libc::socklen_t;
            assert_eq!(
                libc::bind(link.as_raw_fd(), (&raw const address).cast(), length),
                0
            );
            link
        };
        for (name, mut setting) in [
            ("sender", [ETHTOOL_STSO, 0]),
            ("receiver", [ETHTOOL_SGRO, 1]),
        ] {
            configure_device(&link, libc::SIOCETHTOOL, name, setting.as_mut_ptr() as u64);
        }
        let flows = Mutex::default();
        let relay = Arc::new(Self {
            device,
            link,
            flows,
        });
        let forwarder = relay.clone();
        std::thread::spawn(move || forwarder.forward_packets());
        relay
    }

    /// Must precede the connection from `port`.
    pub fn add_flow(&self, port: u16, timestamps: Timestamps, is_local: bool) {
        let flow = Flow {
            timestamps,
            is_local,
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
        set_checksums(packet);
        (&self.link)
            .write_all(&[&ETHERNET_HEADER[..], packet].concat())
            .unwrap();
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
                if flow.is_local {
                    set_checksums(packet);
                    (&self.device).write_all(packet).unwrap();
                    continue;
                }
            }
            self.send_packet(packet);
        }
    }
}

fn configure_device(file: &File, command: libc::Ioctl, name: &str, argument: u64) {
    // `struct ifreq`
    let mut request = [0; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[libc::IFNAMSIZ..][..8].copy_from_slice(&argument.to_ne_bytes());
    // SAFETY: `request` has the size of the structure, and the caller's `argument` suits `command`.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), command, &mut request) };
    assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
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
            (Some(index), Timestamps::StoppedInPauses, true) => {
                update_word(packet, index, |ticks| {
                    let pause = ticks.wrapping_sub(self.last_ticks);
                    if self.last_ticks != 0 {
                        self.lost_ticks += pause.saturating_sub(100);
                    }
                    self.last_ticks = ticks;
                    ticks.wrapping_sub(self.lost_ticks)
                })
            }
            (Some(index), Timestamps::Slowed(_) | Timestamps::StoppedInPauses, false) => {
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

fn set_checksums(packet: &mut [u8]) {
    set_checksum(&mut packet[..TCP_OFFSET], 10, &[]);
    let length = (packet.len() - TCP_OFFSET) as u16;
    let pseudo_header = [&packet[12..20], &[0, 6], &length.to_be_bytes()].concat();
    set_checksum(&mut packet[TCP_OFFSET..], 16, &pseudo_header);
}

fn set_checksum(bytes: &mut [u8], index: usize, pseudo_header: &[u8]) {
    bytes[index..index + 2].fill(0);
    let pairs = pseudo_header.chunks(2).chain(bytes.chunks(2));
    let words = pairs.map(|pair| u32::from(pair[0]) << 8 | u32::from(*pair.get(1).unwrap_or(&0)));
    let sum = (words.sum::<u32>() - 1) % 0xffff + 1;
    bytes[index..index + 2].copy_from_slice(&(!sum as u16).to_be_bytes());
}

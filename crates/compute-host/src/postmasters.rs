//! Launches postmasters, and keeps spare ones, so that a start need not wait for the launch.
//!
//! Every postmaster pauses before its first child, and gets its branch then (`pg-shim`, `assignment`).
//! Up to there, it depends only on a [`ServerProfile`] (journal/spare-postmasters.md).
//!
//! **Invariant:** a spare has no data of any tenant, and serves at most one start.

use crate::{
    host::Host,
    options::Limits,
    postgres::{
        Build, CLIENT_SOCKET_DIRECTORY, Command, Configuration, ControlGroups, DataDirectory,
        Process,
    },
    server::{create_directory, format_directory_prefix, limit_resources},
    shared_buffers::BufferAllocation,
};
use anyhow::Context;
use commit_channel::{
    ASSIGNMENT_VARIABLE, EARLY_RELEASE_VARIABLE, HostEnd, MEMORY_VARIABLE,
    OPERATOR_SOCKET_DIRECTORY, PROCESS_MEMORY_VARIABLE, READ_ONLY_VARIABLE, WAKEUP_VARIABLE,
};
use parking_lot::Mutex;
use pg_boot::ControlFile;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use std::{
    ffi::OsString,
    io,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::Interest,
    net::unix::pipe,
    sync::Notify,
    time::{sleep, timeout},
};
use types::{ComputeSpec, MajorVersion};

/// Without a memory limit, a process gets an error past this share of the host's memory.
const PROCESS_MEMORY_PERCENT_MAX: u64 = 75;
/// A launch must not compete with the start that caused it, or with that start's first query.
const SPARE_LAUNCH_DELAY: Duration = Duration::from_millis(100);
/// A host that has no compute ends its spares after this time without a start.
const SPARE_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const SPARE_LAUNCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A spare's resident memory is about 30 MB and 2% of its shared buffers. The kernel may count them all.
const SPARE_BUFFERS_MEMORY_DIVISOR: u64 = 8;

/// All that a postmaster depends on before it gets a branch.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ServerProfile {
    version: MajorVersion,
    build_id: i64,
    limits: Limits,
    shared_buffers_bytes: u64,
    has_early_lock_release: bool,
    is_read_only: bool,
}

/// Dropping it kills the process.
struct Postmaster {
    process: Process,
    output: pipe::Receiver,
    control_groups: ControlGroups,
    assignment_socket: OwnedFd,
}

struct Spare {
    profile: ServerProfile,
    postmaster: Postmaster,
    directory: DataDirectory,
}

/// At most one for each of the most recently started profiles.
#[derive(Default)]
pub struct Spares {
    /// Oldest first.
    paused: Mutex<Vec<Spare>>,
    /// Oldest first, each with a placeholder for its control file.
    requests: Mutex<Vec<(ServerProfile, ControlFile)>>,
    request_notice: Notify,
}

/// A data directory that has no branch's files yet, and what its server will use.
pub struct PendingServer {
    pub directory: Arc<DataDirectory>,
    profile: ServerProfile,
    buffers: BufferAllocation,
    spare: Option<Postmaster>,
    custom_command: Option<Command>,
}

/// Dropping it kills the processes.
pub struct StartedServer {
    pub postmaster: Process,
    pub output: pipe::Receiver,
    pub control_groups: ControlGroups,
    pub buffers: BufferAllocation,
}

impl PendingServer {
    pub fn reserve(host: &Host, spec: &ComputeSpec, build: Build) -> anyhow::Result<Self> {
        let (options, settings) = (&host.options, &spec.settings);
        let choose_size = |default_bytes| options.choose_buffer_bytes(settings, default_bytes);
        let buffers = host.buffer_budget.allocate_buffers(choose_size);
        let profile = ServerProfile {
            version: spec.postgres_version,
            build_id: build.change_time,
            limits: Limits {
                log_bytes_per_second: None,
                ..options.get_limits(settings)
            },
            shared_buffers_bytes: buffers.byte_count,
            has_early_lock_release: settings
                .early_lock_release
                .unwrap_or(options.early_lock_release),
            is_read_only: spec.is_read_only,
        };
        // Logical decoding needs arguments that depend on the branch.
        let is_custom = settings.logical_replication || settings.may_have_slots;
        let spare = (!is_custom)
            .then(|| host.spares.take_spare(&profile))
            .flatten();
        let (directory, spare) = match spare {
            Some(mut spare) => {
                let renamed = spare.directory.rename(&format_directory_prefix(spec));
                renamed.context("cannot create a data directory")?;
                (spare.directory, Some(spare.postmaster))
            }
            None => (create_directory(host, spec)?, None),
        };
        if spare.is_none() {
            write_configuration(host, &profile, &directory)
                .context("cannot configure PostgreSQL")?;
        }
        Ok(Self {
            directory: Arc::new(directory),
            profile,
            buffers,
            spare,
            custom_command: None,
        })
    }

    /// Returns the postmaster's command, unless the server has a spare.
    pub fn customize_command(&mut self, host: &Host) -> io::Result<&mut Command> {
        if self.spare.is_some() {
            return Err(io::Error::other(
                "a spare postmaster's command cannot change",
            ));
        }
        let command = create_command(host, &self.profile, &self.directory)?;
        Ok(self.custom_command.insert(command))
    }

    /// Starts the server on the files that the directory now has. Since `reserve`, only settings that a
    /// reload applies may have changed.
    pub async fn start_server(
        self,
        host: &Host,
        spec: &ComputeSpec,
        channel: &HostEnd,
        storage_descriptors: &[(&str, OwnedFd)],
    ) -> anyhow::Result<StartedServer> {
        let control_file = std::fs::read(self.directory.get_path().join(ControlFile::PATH))?;
        let placeholder = ControlFile::decode(&control_file)?.into_placeholder();
        let spare_count = metrics::counter!("bunting_compute_spare_starts_total");
        spare_count.increment(self.spare.is_some().into());
        let needs_spare = self.custom_command.is_none();
        let postmaster = match (self.spare, self.custom_command) {
            (Some(postmaster), _) => postmaster,
            (None, command) => {
                let create = || create_command(host, &self.profile, &self.directory);
                launch_postmaster(host, &self.profile, command.map_or_else(create, Ok)?).await?
            }
        };
        let channel_descriptors = [
            (MEMORY_VARIABLE, channel.get_memory_descriptor()),
            (WAKEUP_VARIABLE, channel.get_wakeup_descriptor()),
        ];
        let storage_descriptors = storage_descriptors.iter();
        let descriptors = storage_descriptors.map(|(name, descriptor)| (*name, descriptor.as_fd()));
        let messages = descriptors.chain(channel_descriptors);
        let messages = messages.map(|(name, descriptor)| (name, Some(descriptor)));
        for (name, descriptor) in messages.chain([(spec.tenant_name.as_str(), None)]) {
            let socket = postmaster.assignment_socket.as_fd();
            match client_handoff::send_message(socket, name.as_bytes(), descriptor.as_slice()) {
                // The postmaster has exited, and its output tells why.
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => break,
                result => result.context("cannot assign the branch to PostgreSQL")?,
            }
        }
        if needs_spare {
            host.spares.request_spare(host, self.profile, placeholder);
        }
        Ok(StartedServer {
            postmaster: postmaster.process,
            output: postmaster.output,
            control_groups: postmaster.control_groups,
            buffers: self.buffers,
        })
    }
}

impl Spares {
    fn take_spare(&self, profile: &ServerProfile) -> Option<Spare> {
        self.update_paused(|paused| {
            paused.retain(|spare| spare.postmaster.process.is_running());
            let index = paused.iter().position(|spare| spare.profile == *profile)?;
            Some(paused.remove(index))
        })
    }

    fn update_paused<T>(&self, update: impl FnOnce(&mut Vec<Spare>) -> T) -> T {
        let mut paused = self.paused.lock();
        let result = update(&mut paused);
        metrics::gauge!("bunting_compute_spares").set(paused.len() as f64);
        result
    }

    fn request_spare(&self, host: &Host, profile: ServerProfile, placeholder: ControlFile) {
        let buffer_bytes_max = host.load.capacity.memory_bytes / SPARE_BUFFERS_MEMORY_DIVISOR;
        if profile.shared_buffers_bytes <= buffer_bytes_max {
            let mut requests = self.requests.lock();
            requests.retain(|(requested, _)| *requested != profile);
            push_bounded(host, &mut requests, (profile, placeholder));
            self.request_notice.notify_one();
        }
    }

    async fn wait_for_request(&self, host: &Host) {
        while (timeout(SPARE_IDLE_TIMEOUT, self.request_notice.notified()).await).is_err() {
            if host.lock_computes().iter_runs().len() == 0 {
                self.update_paused(Vec::clear);
                return self.request_notice.notified().await;
            }
        }
    }

    /// Launches the requested spares, one at a time. Ends them all when the host stops.
    pub async fn maintain_spares(host: Arc<Host>) {
        let spares = &host.spares;
        let launch_spares = async {
            loop {
                sleep(SPARE_LAUNCH_DELAY).await;
                let Some((profile, placeholder)) = spares.requests.lock().pop() else {
                    spares.wait_for_request(&host).await;
                    continue;
                };
                if spares.paused.lock().iter().any(|it| it.profile == profile) {
                    continue;
                }
                let launch = launch_spare(&host, profile, &placeholder);
                let result = timeout(SPARE_LAUNCH_TIMEOUT, launch).await;
                match result.unwrap_or_else(|error| Err(error.into())) {
                    Ok(spare) => spares.update_paused(|paused| push_bounded(&host, paused, spare)),
                    Err(error) => tracing::info!("cannot launch a spare postmaster: {error:#}"),
                }
            }
        };
        host.node.shutdown.run_until_cancelled(launch_spares).await;
        spares.update_paused(Vec::clear);
    }
}

/// Appends `item`, and drops the oldest items beyond `--spare-postmasters`.
fn push_bounded<T>(host: &Host, items: &mut Vec<T>, item: T) {
    items.push(item);
    items.drain(..items.len().saturating_sub(host.options.spare_postmasters));
}

/// Returns once the postmaster has paused, and so reads no more files.
async fn launch_spare(
    host: &Host,
    profile: ServerProfile,
    placeholder: &ControlFile,
) -> anyhow::Result<Spare> {
    let account = host.accounts.allocate_account()?;
    let directory = tokio::task::block_in_place(|| {
        let directory = DataDirectory::create(&host.computes_directory, ".spare", account)?;
        let files = pg_boot::DataDirectory {
            path: directory.get_path(),
            owner: directory.get_owner_id().map(|id| (id, id)),
        };
        files.create_skeleton()?;
        files.write_databases(profile.version, &[])?;
        files.write_file(ControlFile::PATH, &placeholder.encode())?;
        write_configuration(host, &profile, &directory)?;
        anyhow::Ok(directory)
    })?;
    let command = create_command(host, &profile, &directory)?;
    let postmaster = launch_postmaster(host, &profile, command).await?;
    let socket = crate::readiness::register_descriptor(postmaster.assignment_socket.try_clone()?)?;
    let receive = |socket: &OwnedFd| client_handoff::receive_message(socket.as_fd());
    // The socket also ends if the postmaster exits, which `take_spare` notices.
    socket.async_io(Interest::READABLE, receive).await?;
    Ok(Spare {
        profile,
        postmaster,
        directory,
    })
}

/// The shim is the postmaster's descriptor after that of its directory.
const LIBRARY_PATH: &str = "/proc/self/fd/4";

fn write_configuration(
    host: &Host,
    profile: &ServerProfile,
    directory: &DataDirectory,
) -> io::Result<()> {
    let extensions = &host.get_installation(profile.version)?.extensions;
    let configuration = Configuration {
        shared_buffers_bytes: profile.shared_buffers_bytes,
        version: profile.version,
        other_libraries: &extensions.preloaded_libraries,
        limits: profile.limits,
        operator_settings: &host.options.postgres_settings,
        library_path: LIBRARY_PATH,
    };
    directory.write_file("postgresql.conf", &configuration.format_settings())?;
    directory.write_file("pg_hba.conf", &Configuration::format_authentication_rules())?;
    directory.write_file("pg_ident.conf", "")?;
    directory.create_subdirectory(CLIENT_SOCKET_DIRECTORY)?;
    directory.create_subdirectory(OPERATOR_SOCKET_DIRECTORY)?;
    // pg_stat_statements keeps the texts of queries here.
    directory.create_subdirectory("pg_stat_tmp")
}

async fn launch_postmaster(
    host: &Host,
    profile: &ServerProfile,
    mut command: Command,
) -> io::Result<Postmaster> {
    let (family, flags) = (AddressFamily::UNIX, SocketFlags::CLOEXEC);
    let (assignment_socket, postgres_socket) =
        rustix::net::socketpair(family, SocketType::SEQPACKET, flags, None)?;
    let number = command.inherit_descriptor(postgres_socket.as_fd())?;
    command.set_variable(ASSIGNMENT_VARIABLE, number.to_string());
    let control_groups = limit_resources(profile.limits, &mut command);
    let (process, output) = host.launcher.launch_process(command).await?;
    Ok(Postmaster {
        process,
        output,
        control_groups,
        assignment_socket,
    })
}

fn create_command(
    host: &Host,
    profile: &ServerProfile,
    directory: &DataDirectory,
) -> io::Result<Command> {
    let mut command = host.create_command(directory, profile.version, "postgres")?;
    let number = command.inherit_descriptor(host.shim_files[&profile.version].as_fd())?;
    assert_eq!(format!("/proc/self/fd/{number}"), LIBRARY_PATH);
    let mut libraries = OsString::from(format!("{LIBRARY_PATH} "));
    libraries.push(command.get_variable("LD_PRELOAD").unwrap_or_default());
    command.set_variable("LD_PRELOAD", libraries);
    if profile.has_early_lock_release {
        command.set_variable(EARLY_RELEASE_VARIABLE, "1");
    }
    if profile.limits.memory_bytes.is_none() {
        let byte_count = host.load.capacity.memory_bytes / 100 * PROCESS_MEMORY_PERCENT_MAX;
        command.set_variable(PROCESS_MEMORY_VARIABLE, byte_count.to_string());
    }
    if profile.is_read_only {
        command.set_variable(READ_ONLY_VARIABLE, "1");
    }
    // Without it, libpq inside the server looks up a user ID that has no name.
    command.set_variable("PGUSER", types::names::OWNER_ROLE);
    let extensions = &host.get_installation(profile.version)?.extensions;
    command.set_variable(
        types::names::ALLOWED_EXTENSIONS_VARIABLE,
        extensions.allowed_names.join(","),
    );
    Ok(command)
}

//! Child processes that run unprivileged, inherit only what they are given, and die with the host.
//!
//! `std::process::Command` would `fork` to change the user. That copies the host's page tables and
//! makes every thread, those on the commit path included, fault on its next write. A child that
//! shares the host's memory until `execve` costs neither.

#![allow(unsafe_code)]

use rustix::process::{Signal, WaitId, WaitIdOptions};
use std::{
    collections::BTreeMap,
    ffi::{CString, OsStr, OsString, c_char, c_int, c_long, c_void},
    fs::File,
    io, mem,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
        unix::{ffi::OsStrExt, process::ExitStatusExt},
    },
    path::PathBuf,
    process::ExitStatus,
    ptr,
    sync::atomic::{AtomicI32, Ordering},
};
use tokio::{
    io::{Interest, unix::AsyncFd},
    net::unix::pipe,
    sync::{mpsc, oneshot},
};

const PAUSE_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(500);
/// One observation is not enough: when a paused machine resumes, the host may run first.
const PAUSED_POLLS_MIN: u32 = 3;

const CHILD_STACK_BYTES: usize = 64 << 10;
const LAUNCH_QUEUE_LENGTH: usize = 256;

/// Descriptors of the child are below this number, and the host's copies at or above it.
const DESCRIPTOR_COUNT_MAX: RawFd = 32;

pub struct Command {
    /// Starts with the program.
    arguments: Vec<OsString>,
    environment: BTreeMap<OsString, OsString>,
    user_id: Option<u32>,
    /// Indexed by the child's descriptor number, from 3.
    descriptors: Vec<OwnedFd>,
    input: Option<File>,
    /// Files to which the child writes `0` to join a control group.
    control_group_files: Vec<File>,
}

impl Command {
    /// The command has an empty environment, and `/` as its working directory.
    pub fn new(program: PathBuf, user_id: Option<u32>) -> Self {
        Self {
            arguments: vec![program.into()],
            environment: BTreeMap::new(),
            user_id,
            descriptors: Vec::new(),
            input: None,
            control_group_files: Vec::new(),
        }
    }

    pub fn add_arguments(&mut self, arguments: impl IntoIterator<Item = impl Into<OsString>>) {
        self.arguments.extend(arguments.into_iter().map(Into::into));
    }

    /// Runs `script` instead, with the program as `$0` and its arguments as `$@`.
    pub fn wrap_in_shell(mut self, script: &str) -> Self {
        self.arguments
            .splice(..0, ["/bin/sh", "-c", script].map(OsString::from));
        self
    }

    pub fn set_variable(&mut self, name: impl Into<OsString>, value: impl Into<OsString>) {
        self.environment.insert(name.into(), value.into());
    }

    pub fn get_variable(&self, name: &str) -> Option<&OsStr> {
        self.environment
            .get(OsStr::new(name))
            .map(OsString::as_os_str)
    }

    pub fn set_input(&mut self, input: File) {
        self.input = Some(input);
    }

    pub fn set_control_group_files(&mut self, files: Vec<File>) {
        self.control_group_files = files;
    }

    /// Returns the number that `descriptor` will have in the child.
    pub fn inherit_descriptor(&mut self, descriptor: BorrowedFd) -> io::Result<RawFd> {
        let number = 3 + self.descriptors.len() as RawFd;
        assert!(
            number < DESCRIPTOR_COUNT_MAX,
            "a command must inherit few descriptors"
        );
        self.descriptors.push(duplicate_descriptor(descriptor)?);
        Ok(number)
    }
}

fn duplicate_descriptor(descriptor: impl AsFd) -> io::Result<OwnedFd> {
    Ok(rustix::io::fcntl_dupfd_cloexec(
        descriptor,
        DESCRIPTOR_COUNT_MAX,
    )?)
}

type LaunchRequest = (
    Command,
    oneshot::Sender<io::Result<(Process, pipe::Receiver)>>,
);

/// Starts processes from one thread that lives as long as the host, because the kernel sends the
/// parent-death signal when the parent *thread* exits.
pub struct Launcher(mpsc::Sender<LaunchRequest>);

impl Launcher {
    pub fn start() -> io::Result<Self> {
        let (sender, mut receiver) = mpsc::channel::<LaunchRequest>(LAUNCH_QUEUE_LENGTH);
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new()
            .name("launcher".into())
            .spawn(move || {
                let _runtime_guard = runtime.enter();
                block_signals();
                while let Some((command, reply)) = receiver.blocking_recv() {
                    // If the caller is gone, dropping the process kills it.
                    let _ = reply.send(launch_process(command));
                }
            })?;
        Ok(Self(sender))
    }

    /// Returns the process and the pipe that carries its stdout and stderr.
    pub async fn launch_process(&self, command: Command) -> io::Result<(Process, pipe::Receiver)> {
        let (reply, response) = oneshot::channel();
        self.0
            .send((command, reply))
            .await
            .map_err(|_| io::Error::other("the launcher exited"))?;
        response.await.map_err(io::Error::other)?
    }
}

/// Killed when dropped.
pub struct Process {
    id: u32,
    pidfd: std::sync::Arc<AsyncFd<OwnedFd>>,
}

impl Process {
    pub fn get_id(&self) -> u32 {
        self.id
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) {
        let _ = rustix::process::pidfd_send_signal(self.pidfd.get_ref(), signal);
    }

    fn has_state(&self, states: WaitIdOptions) -> bool {
        let options = states | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = rustix::process::waitid(WaitId::PidFd(self.pidfd.as_fd()), options);
        status.is_ok_and(|status| status.is_some())
    }

    /// Returns false if the process has exited or is stopped.
    pub fn is_running(&self) -> bool {
        !self.has_state(WaitIdOptions::EXITED | WaitIdOptions::STOPPED)
    }

    /// Returns once a signal has kept the process stopped for about a second.
    pub async fn wait_for_pause(&self) {
        let mut paused_count = 0;
        while paused_count < PAUSED_POLLS_MIN {
            tokio::time::sleep(PAUSE_POLL_INTERVAL).await;
            paused_count = if self.has_state(WaitIdOptions::STOPPED) {
                paused_count + 1
            } else {
                0
            };
        }
    }

    /// Leaves the process a zombie, so its ID is not reused while `self` lives.
    pub async fn wait_for_exit(&self) -> io::Result<ExitStatus> {
        wait_for_status(&self.pidfd, WaitIdOptions::NOWAIT).await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        let pidfd = self.pidfd.clone();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { wait_for_status(&pidfd, WaitIdOptions::empty()).await });
        }
    }
}

async fn wait_for_status(
    pidfd: &AsyncFd<OwnedFd>,
    options: WaitIdOptions,
) -> io::Result<ExitStatus> {
    let options = options | WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
    let get_status = |pidfd: &OwnedFd| {
        let status = rustix::process::waitid(WaitId::PidFd(pidfd.as_fd()), options)?;
        let status = status.ok_or(io::ErrorKind::WouldBlock)?;
        let raw_status = status
            .exit_status()
            .map(|code| code << 8)
            .or(status.terminating_signal());
        Ok(ExitStatus::from_raw(raw_status.unwrap_or_default()))
    };
    pidfd.async_io(Interest::READABLE, get_status).await
}

/// What the child needs, prepared so that it neither allocates nor takes a lock.
struct ChildPlan {
    arguments: Vec<*const c_char>,
    environment: Vec<*const c_char>,
    /// Indexed by the child's descriptor number.
    descriptors: Vec<RawFd>,
    control_group_files: Vec<RawFd>,
    user_id: Option<u32>,
    host_process_id: u32,
    error_number: AtomicI32,
}

fn launch_process(command: Command) -> io::Result<(Process, pipe::Receiver)> {
    let (output_reader, output_writer) = io::pipe()?;
    let input = command.input.map_or_else(|| File::open("/dev/null"), Ok)?;
    let (input, output) = (
        duplicate_descriptor(input)?,
        duplicate_descriptor(output_writer)?,
    );
    let variables = command
        .environment
        .iter()
        .map(|(name, value)| [name.as_os_str(), value.as_os_str()].join(OsStr::new("=")));
    let arguments = convert_strings(command.arguments.iter().cloned())?;
    let variables = convert_strings(variables)?;
    let list_pointers = |strings: &[CString]| {
        strings
            .iter()
            .map(|text| text.as_ptr())
            .chain([ptr::null()])
            .collect()
    };
    let descriptors = [&input, &output, &output]
        .into_iter()
        .chain(&command.descriptors);
    let plan = ChildPlan {
        arguments: list_pointers(&arguments),
        environment: list_pointers(&variables),
        descriptors: descriptors.map(AsRawFd::as_raw_fd).collect(),
        control_group_files: command
            .control_group_files
            .iter()
            .map(AsRawFd::as_raw_fd)
            .collect(),
        user_id: command.user_id,
        host_process_id: std::process::id(),
        error_number: AtomicI32::new(0),
    };
    let process = clone_process(&plan)?;
    match plan.error_number.load(Ordering::SeqCst) {
        0 => Ok((
            process,
            pipe::Receiver::from_owned_fd(output_reader.into())?,
        )),
        number => {
            let cause = io::Error::from_raw_os_error(number);
            let user = command
                .user_id
                .map(|id| format!(" as user {id}"))
                .unwrap_or_default();
            let message = format!(
                "cannot run {}{user}: {cause}",
                command.arguments[0].display()
            );
            Err(io::Error::new(cause.kind(), message))
        }
    }
}

fn convert_strings(strings: impl Iterator<Item = OsString>) -> io::Result<Vec<CString>> {
    strings
        .map(|text| Ok(CString::new(text.as_bytes())?))
        .collect()
}

/// Returns once the child has called `execve` or exited.
fn clone_process(plan: &ChildPlan) -> io::Result<Process> {
    let mut stack = vec![0u128; CHILD_STACK_BYTES / size_of::<u128>()];
    let stack_top = stack.as_mut_ptr_range().end.cast();
    let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_PIDFD | libc::SIGCHLD;
    let argument = ptr::from_ref(plan).cast_mut().cast();
    let mut pidfd: c_int = -1;
    // SAFETY: this thread is suspended while the child uses `stack` and `plan`.
    let id = unsafe { libc::clone(run_child, stack_top, flags, argument, &raw mut pidfd) };
    let id = u32::try_from(id).map_err(|_| io::Error::last_os_error())?;
    // SAFETY: `clone` succeeded, so it stored a new descriptor.
    let pidfd = unsafe { OwnedFd::from_raw_fd(pidfd) };
    Ok(Process {
        id,
        pidfd: crate::readiness::register_descriptor(pidfd)?.into(),
    })
}

extern "C" fn run_child(plan: *mut c_void) -> c_int {
    // SAFETY: `clone_process` passes a `ChildPlan` that outlives this function.
    let plan = unsafe { &*plan.cast::<ChildPlan>() };
    // SAFETY: this is the child of `clone_process`.
    let Err(error) = unsafe { execute_plan(plan) };
    plan.error_number.store(
        error.raw_os_error().unwrap_or(libc::EINVAL),
        Ordering::SeqCst,
    );
    127
}

/// # Safety
///
/// Only the child of `clone_process` may call this. It changes credentials by raw system calls,
/// because libc's wrappers would apply the change to the host's threads too.
unsafe fn execute_plan(plan: &ChildPlan) -> io::Result<std::convert::Infallible> {
    let check = |result: c_long| {
        if result < 0 {
            Err(io::Error::last_os_error())
        } else {
            Ok(())
        }
    };
    // SAFETY: every pointer comes from `plan` or a literal, and no call allocates or locks.
    unsafe {
        for file in &plan.control_group_files {
            check(libc::syscall(libc::SYS_write, *file, c"0".as_ptr(), 1usize))?;
        }
        for (number, descriptor) in plan.descriptors.iter().enumerate() {
            check(libc::dup2(*descriptor, number as c_int).into())?;
        }
        // Descriptors that the host itself inherited may lack close-on-exec. Linux has this call
        // since 5.9; before that, they stay open.
        libc::syscall(libc::SYS_close_range, plan.descriptors.len(), u32::MAX, 0);
        check(libc::chdir(c"/".as_ptr()).into())?;
        // A terminal's interrupt goes to the host, which then stops PostgreSQL in order.
        check(libc::setsid().into())?;
        if let Some(id) = plan.user_id {
            check(libc::syscall(
                libc::SYS_setgroups,
                0usize,
                ptr::null::<u32>(),
            ))?;
            check(libc::syscall(libc::SYS_setresgid, id, id, id))?;
            check(libc::syscall(libc::SYS_setresuid, id, id, id))?;
        }
        check(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize).into())?;
        // Changing the user clears the parent-death signal, so this comes after it.
        check(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as usize).into())?;
        if libc::getppid() as u32 != plan.host_process_id {
            return Err(io::Error::from_raw_os_error(libc::ESRCH));
        }
        let no_signals: libc::sigset_t = mem::zeroed();
        libc::sigprocmask(libc::SIG_SETMASK, &no_signals, ptr::null_mut());
        libc::execve(
            plan.arguments[0],
            plan.arguments.as_ptr(),
            plan.environment.as_ptr(),
        );
    }
    Err(io::Error::last_os_error())
}

/// Keeps the host's signal handlers from running in a child that still shares its memory.
fn block_signals() {
    // SAFETY: `signals` is a valid set, and only this thread's mask changes.
    unsafe {
        let mut signals: libc::sigset_t = mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::pthread_sigmask(libc::SIG_SETMASK, &signals, ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncReadExt;

    #[tokio::test]
    async fn child_gets_only_the_given_environment_and_descriptors() {
        let launcher = Launcher::start().unwrap();
        let mut command = Command::new("/bin/sh".into(), None);
        command.add_arguments(["-c", "echo \"$GIVEN,$HOME\"; /bin/ls /proc/$$/fd; exit 7"]);
        command.set_variable("GIVEN", "a b");
        command
            .inherit_descriptor(File::open("/").unwrap().as_fd())
            .unwrap();
        let (process, mut output) = launcher.launch_process(command).await.unwrap();
        let mut text = String::new();
        output.read_to_string(&mut text).await.unwrap();
        assert_eq!(text, "a b,\n0\n1\n2\n3\n");
        assert_eq!(process.wait_for_exit().await.unwrap().code(), Some(7));
        assert_eq!(process.wait_for_exit().await.unwrap().code(), Some(7));
    }

    #[tokio::test]
    async fn names_a_program_that_cannot_run() {
        let command = Command::new("/missing/program".into(), None);
        let error = Launcher::start()
            .unwrap()
            .launch_process(command)
            .await
            .err()
            .unwrap();
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
        assert!(error.to_string().contains("/missing/program"), "{error}");
    }
}

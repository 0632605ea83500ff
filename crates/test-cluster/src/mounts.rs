//! Small file systems, and networks, that only the calling test sees.

use std::{fs, path::Path, process::Command};

use tempfile::TempDir;

const NAMESPACE_VARIABLE: &str = "BUNTING_TEST_IS_IN_NAMESPACE";

/// Returns true inside a private mount namespace. Outside, runs the calling test again in one.
pub fn enter_mount_namespace() -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let directory = TempDir::new().unwrap();
    let build_command = || {
        let mut command = Command::new("unshare");
        command.arg("--mount");
        command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        command
    };
    let mut probe = build_command();
    probe
        .args(["mount", "-t", "tmpfs", "tmpfs"])
        .arg(directory.path());
    if !probe.status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user cannot mount a tmpfs in a private namespace");
        return false;
    }
    rerun_test(build_command().env("TMPDIR", directory.path()));
    false
}

/// Like [`enter_mount_namespace`], for a network namespace whose only device is down. Needs root.
pub fn enter_network_namespace() -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let probe = Command::new("unshare")
        .args(["--net", "ip", "tuntap", "add", "mode", "tun"])
        .status();
    if probe.is_ok_and(|status| status.success()) {
        rerun_test(Command::new("unshare").arg("--net"));
    } else {
        eprintln!("skipped: this user cannot create a TUN device in a private namespace");
    }
    false
}

fn rerun_test(launcher: &mut Command) {
    let status = launcher
        .arg(std::env::current_exe().unwrap())
        .args([
            std::thread::current().name().unwrap(),
            "--exact",
            "--nocapture",
        ])
        .env(NAMESPACE_VARIABLE, "1")
        .status();
    assert!(status.unwrap().success());
}

pub fn mount_tmpfs(directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    let mut command = Command::new("mount");
    command.args(["-t", "tmpfs", "-o", "size=24800k", "tmpfs"]);
    assert!(command.arg(directory).status().unwrap().success());
}

/// Mounts a small Btrfs. Needs root and `mkfs.btrfs`.
pub fn mount_btrfs(directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    let image = tempfile::NamedTempFile::new().unwrap();
    image.as_file().set_len(128 << 20).unwrap();
    let mut command = Command::new("mkfs.btrfs");
    command.arg("--quiet").arg(image.path());
    assert!(command.status().unwrap().success());
    let mut command = Command::new("mount");
    command
        .args(["-t", "btrfs", "-o", "loop"])
        .arg(image.path());
    assert!(command.arg(directory).status().unwrap().success());
    fs::write(directory.join("filler"), vec![1; 16 << 20]).unwrap();
}

pub fn can_mount_btrfs() -> bool {
    let is_supported = fs::read_to_string("/proc/filesystems").is_ok_and(|it| it.contains("btrfs"))
        && Path::new("/dev/loop-control").exists()
        && rustix::process::geteuid().is_root()
        && Command::new("mkfs.btrfs").arg("--version").output().is_ok();
    if !is_supported {
        eprintln!("skipped: mounting a Btrfs needs root, loop devices and mkfs.btrfs");
    }
    is_supported
}

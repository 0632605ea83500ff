//! Small file systems that only the calling test sees.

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
    let status = build_command()
        .arg(std::env::current_exe().unwrap())
        .args([
            std::thread::current().name().unwrap(),
            "--exact",
            "--nocapture",
        ])
        .env(NAMESPACE_VARIABLE, "1")
        .env("TMPDIR", directory.path())
        .status();
    assert!(status.unwrap().success());
    false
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

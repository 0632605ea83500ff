# Failures that a running node hid

## Panics in background tasks

Tokio ends only the task that panics, so a controller could lose its repair loop and still answer pings.
`panic = "abort"` would cover every task with no code, but one tenant's undecodable WAL record would then
end each page node that takes its shard. So the `tasks` crate has two policies: a critical task ends the
process with exit code 70, and a task for one request or tenant returns an error. A log node keeps its
`JoinSet`, which already ended the process, because it must cancel those tasks before it retires a journal.

## Version 2 control groups

The documented systemd unit had never run on version 2. It was run under QEMU with Debian's Linux 6.1 and
systemd 252, with one tenant at `--memory-limit 256MiB` and one at `--cpu-millicores 500`:

| | 0.1.0 | Now |
|---|---|---|
| Memory | `+memory` fails with `EBUSY`, and the compute runs without a limit | `memory.max` is set. A 400 MB value gets its backend killed, and the unit stays active |
| CPU | `+cpu` succeeds, and every start fails with `EOPNOTSUPP` | `cpu.max` is set, and `cpu.stat` counts throttled periods |

The limits are set again after `systemctl restart` and after a SIGKILL of the host.

`cpu` is a threaded controller, so the kernel accepts it in a group with processes, whose children then
accept no process. The host now moves itself to a subgroup, and enables no controller while its group has
processes. `DelegateSubgroup=` would do the move without code, but systemd 252 does not have it, and it
would not help a container. The test suite does not cover this: it has only version 1 controllers.

## Certificates

The files are polled, and SIGHUP only shortens the wait. Reloading on the signal alone would leave a
renewal without a hook unnoticed until the old certificate expired.

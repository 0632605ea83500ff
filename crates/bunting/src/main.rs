//! The `bunting` binary: server roles, the local cluster and the client commands.

mod bucket_check;
mod client;
mod launcher;
mod output;
mod recover;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

use output::Output;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// PostgreSQL on separated storage, where any second of the past week opens as a new branch
#[derive(Parser)]
#[command(name = "bunting", version)]
struct Arguments {
    /// Print one JSON object on stdout
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value per process")]
enum Command {
    /// Start a local cluster, or resume the one in the data directory
    Up(launcher::UpOptions),
    /// Stop every process of the local cluster
    Down(launcher::DownOptions),
    /// Show the nodes of the local cluster
    Status(local_cluster::DataDirectory),
    #[command(flatten)]
    Client(client::Command),
    /// Make the backup the cluster's store, after the loss of the bucket or the region
    Recover(recover::Options),
    /// Manage nodes
    #[command(subcommand)]
    Node(NodeCommand),
    /// Check a bucket, or run or control the local object store
    #[command(subcommand)]
    ObjectStore(ObjectStoreCommand),
    /// Run a log node, which stores and archives the log of many branches
    LogNode(log_node::Options),
    /// Run a page node, which turns the log into layers and serves pages
    PageNode(page_node::Options),
    /// Run a compute host, which runs PostgreSQL for the active branches
    ComputeHost(compute_host::Options),
    /// Run a controller, which serves the REST API and keeps the cluster repaired
    Controller(controller::Options),
    /// Run a proxy, which routes PostgreSQL connections to computes
    Proxy(proxy::Options),
    /// Run a backup node, which copies the cluster's objects to a second bucket
    BackupNode(backup::Options),
    /// Run one undo or comparison for a compute host
    #[command(name = undo_worker::WORKER_COMMAND, hide = true)]
    UndoWorker { disk_reserve_bytes: u64 },
    /// Measure a commit load with restores during it, or another scenario, on a temporary cluster
    Bench(bench::Options),
    /// Check every promise under load while nodes fail, on a temporary cluster
    FaultTest(fault_test::Options),
    /// Print a completion script for a shell
    Completion { shell: clap_complete::Shell },
}

#[derive(Subcommand)]
enum NodeCommand {
    #[command(flatten)]
    Local(launcher::NodeCommand),
    #[command(flatten)]
    Client(client::NodeCommand),
}

#[derive(Subcommand)]
enum ObjectStoreCommand {
    /// Run an S3-compatible object store on a local directory
    Serve {
        #[command(flatten)]
        options: local_s3::Options,
        /// The format of the log on stderr; BUNTING_LOG sets its level
        #[arg(long, env = "BUNTING_LOG_FORMAT", default_value = "text")]
        log_format: node::LogFormat,
    },
    /// Test a bucket against all that Bunting assumes of S3. Writes only under checks/
    Check(object_client::ObjectStoreOptions),
    /// Change the injected faults; with no option, show them
    Fault(launcher::FaultOptions),
    /// Show request counts by method and prefix
    Statistics(local_cluster::DataDirectory),
}

fn main() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return output::report_usage_error(&error),
    };
    let output = Output {
        is_json: arguments.json,
    };
    // A node holds a descriptor for each connection and cached file. The inherited limit still works.
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    // A client command makes a few requests. A thread for each core would double its CPU time.
    if matches!(arguments.command, Command::Client(_)) {
        builder.worker_threads(1);
    }
    if matches!(arguments.command, Command::UndoWorker { .. }) {
        builder.worker_threads(undo_worker::THREAD_COUNT);
    }
    if let Command::LogNode(options) = &arguments.command {
        builder.worker_threads(options.get_worker_thread_count());
    }
    if let Command::PageNode(options) = &arguments.command {
        match options.memory.compute_blocking_thread_count() {
            Ok(thread_count) => builder.max_blocking_threads(thread_count),
            Err(error) => return output.report_error(&error),
        };
    }
    let result = builder.enable_all().build().map(|runtime| {
        let result = runtime.block_on(run_command(arguments.command, output));
        runtime.shutdown_background();
        result
    });
    match result.unwrap_or_else(|error| Err(error.into())) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output.report_error(&error),
    }
}

async fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Up(options) => launcher::start_cluster(options, output).await,
        Command::Down(options) => launcher::stop_cluster(&options, output),
        Command::Status(directory) => launcher::print_status(&directory, output),
        Command::Recover(options) => recover::run_command(options, output).await,
        Command::Client(command) => client::run_command(command, output).await,
        Command::Node(NodeCommand::Local(command)) => {
            launcher::run_node_command(command, output).await
        }
        Command::Node(NodeCommand::Client(command)) => {
            client::run_node_command(command, output).await
        }
        Command::ObjectStore(command) => run_object_store_command(command, output).await,
        Command::LogNode(options) => log_node::run_node(options).await,
        Command::PageNode(options) => page_node::run_node(options).await,
        Command::ComputeHost(options) => compute_host::run_node(options).await,
        Command::Controller(options) => controller::run_node(options).await,
        Command::Proxy(options) => proxy::run_node(options).await,
        Command::BackupNode(options) => backup::run_node(options).await,
        Command::UndoWorker { disk_reserve_bytes } => {
            undo_worker::run_process(disk_reserve_bytes).await
        }
        Command::Bench(options) => {
            let report = bench::run_benchmark(options).await?;
            output.print_result(&report, || report.format_text())
        }
        Command::FaultTest(options) => {
            let report = fault_test::run_fault_test(options).await?;
            anyhow::ensure!(report.is_passed(), "\n{}", report.format_text());
            output.print_result(&report, || report.format_text())
        }
        Command::Completion { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "bunting", &mut script);
            let script = String::from_utf8(script)?;
            output.print_result(&serde_json::json!({ "script": script }), || script.clone())
        }
    }
}

async fn run_object_store_command(
    command: ObjectStoreCommand,
    output: Output,
) -> anyhow::Result<()> {
    match command {
        ObjectStoreCommand::Serve {
            options,
            log_format,
        } => {
            node::init_logging(log_format);
            local_s3::run_server(options).await
        }
        ObjectStoreCommand::Check(options) => bucket_check::check_bucket(&options, output).await,
        ObjectStoreCommand::Fault(options) => launcher::change_faults(options, output).await,
        ObjectStoreCommand::Statistics(directory) => {
            launcher::print_statistics(&directory, output).await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}

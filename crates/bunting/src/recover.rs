//! `bunting recover`, on a local cluster or on a named bucket.

use anyhow::Context;
use api::ErrorCode;
use local_cluster::{DataDirectory, LocalRecovery};
use node::Secret;
use object_client::{ObjectClient, ObjectStoreOptions};
use recovery::{BackupNodes, Plan, Refusal, Report};

use crate::output::{Output, format_fields};

#[derive(clap::Args)]
// A node's environment names the primary's bucket.
#[command(mut_arg("endpoints", |argument| argument.required(false).env(None).help(
    "URL of the backup's S3 service [default: the local cluster's backup-store]"
)))]
pub struct Options {
    /// State that the primary is lost for good. Its log nodes are frozen, and the backup stops following it
    #[arg(long)]
    confirm: bool,
    /// Only check that the backup can be recovered: read every object that these tenants need [default: all]
    #[arg(long, value_name = "TENANT", num_args = 0.., conflicts_with_all = ["confirm", "skip_damaged"])]
    drill: Option<Vec<String>>,
    /// State that the disks of these log nodes are gone. A node that does not answer stops the command otherwise
    #[arg(
        long,
        value_name = "NAME",
        value_delimiter = ',',
        conflicts_with = "drill"
    )]
    lost_log_nodes: Vec<String>,
    /// Finish without what is damaged in the backup: a layer, the log after a gap, or else the whole tenant
    #[arg(long)]
    skip_damaged: bool,
    #[command(flatten)]
    directory: DataDirectory,
    #[command(flatten)]
    store: ObjectStoreOptions,
    /// With --s3-endpoint: the cluster's secret
    #[arg(long, env = "BUNTING_CLUSTER_SECRET", hide_env_values = true)]
    cluster_secret: Option<Secret>,
}

pub async fn run_command(options: Options, output: Output) -> anyhow::Result<()> {
    if options.store.endpoints.is_empty() {
        return run_on_local_cluster(&options, output).await;
    }
    let message = "--s3-endpoint needs --cluster-secret or BUNTING_CLUSTER_SECRET";
    let secret = options.cluster_secret.as_ref();
    let secret = secret.ok_or_else(|| ErrorCode::InvalidValue.with_message(message))?;
    let (objects, secret) = (ObjectClient::new(&options.store)?, secret.expose_value());
    if let Some(tenants) = &options.drill {
        return run_drill(&objects, secret, tenants, output).await;
    }
    let plan = prepare_plan(&objects, secret, BackupNodes::Unknown, |_| false, &options).await?;
    let report = plan.run_recovery(options.skip_damaged).await?;
    let next_step = "Start each node with this bucket and an empty data directory.";
    output.print_result(&report, || format_report(&report, next_step))
}

async fn run_on_local_cluster(options: &Options, output: Output) -> anyhow::Result<()> {
    let cluster = options.directory.open_cluster()?;
    let secret = cluster.get_cluster_secret().to_owned();
    let mut local = LocalRecovery::open(cluster)?;
    if let Some(tenants) = &options.drill {
        let objects = local.connect_backup().await?;
        return run_drill(&objects, &secret, tenants, output).await;
    }
    let report = match local.read_report::<Report>()? {
        Some(report) => report,
        None => {
            if let Some(name) = local.find_running_controller() {
                anyhow::bail!(Refusal::RunningPrimary(format!("{name} is up")));
            }
            let objects = local.connect_backup().await?;
            local.start_log_nodes().await;
            let is_lost = |name: &str| !local.has_journal(name);
            let plan =
                prepare_plan(&objects, &secret, BackupNodes::Local, is_lost, options).await?;
            local.begin_recovery()?;
            plan.run_recovery(options.skip_damaged).await?
        }
    };
    let directory = local.switch_stores(&report, &report.recovery_id)?;
    output.print_result(&report, || {
        let next_step = format!(
            "Run `bunting up`. The previous data directories are in {}, which you can delete.",
            directory.display()
        );
        format_report(&report, &next_step)
    })
}

async fn prepare_plan(
    objects: &ObjectClient,
    secret: &str,
    backup_nodes: BackupNodes,
    is_disk_lost: impl Fn(&str) -> bool,
    options: &Options,
) -> anyhow::Result<Plan> {
    let plan = Plan::prepare(objects, secret, backup_nodes).await?;
    let summary = plan.format_summary();
    anyhow::ensure!(
        options.confirm,
        ErrorCode::InvalidValue.with_message(format!(
            "{summary}. A recovery cannot be undone; add --confirm to start it"
        ))
    );
    let is_declared = |name: &str| options.lost_log_nodes.iter().any(|it| it == name);
    plan.check_losses(
        |name| is_disk_lost(name) || is_declared(name),
        options.skip_damaged,
    )?;
    eprintln!("Recovering: {summary}");
    Ok(plan)
}

async fn run_drill(
    objects: &ObjectClient,
    secret: &str,
    tenants: &[String],
    output: Output,
) -> anyhow::Result<()> {
    let report = recovery::run_drill(objects, secret, tenants.to_vec()).await;
    let report = report.context("the drill is incomplete")?;
    let problems = report.problems.join("\n");
    anyhow::ensure!(problems.is_empty(), "the backup has problems:\n{problems}");
    output.print_result(&report, || {
        let remark = if report.has_inventory {
            ""
        } else {
            " It has no inventory yet, so a missing tenant or end of a log is not noticed."
        };
        format!(
            "The backup can be recovered: {} tenants with {} branches, complete until {}. Checked {} objects.{remark}",
            report.tenant_count, report.branch_count, report.backup_time, report.object_count
        )
    })
}

fn format_report(report: &Report, next_step: &str) -> String {
    let join_names = |names: &[String]| (!names.is_empty()).then(|| names.join(", "));
    let loss = match report.incomplete_branch_count {
        0 => "none".to_owned(),
        count => format!(
            "{count} branches may lack commits after {}; `bunting branch show` has each interval",
            report.backup_time
        ),
    };
    let fields = format_fields([
        ("Tenants", Some(report.tenant_count.to_string())),
        ("Branches", Some(report.branch_count.to_string())),
        ("Loss", Some(loss)),
        ("Drained log nodes", join_names(&report.drained_log_nodes)),
        (
            "Unreachable log nodes",
            join_names(&report.unreachable_log_nodes),
        ),
        ("Skipped tenants", join_names(&report.skipped_tenants)),
    ]);
    let dropped = report.dropped_changes.iter();
    let dropped = String::from_iter(dropped.map(|change| format!("{change}\n")));
    format!("{fields}{dropped}The backup is now the cluster's store. {next_step}")
}

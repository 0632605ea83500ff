//! `bunting tenant import`: copies one snapshot of a database into a new tenant or an empty database, and
//! can then follow its commits.
//!
//! It runs PostgreSQL's client programs on the user's machine, with the user's credentials for the source
//! and the owner role on the tenant. The service never learns the source's address or password.

mod archive;
mod catalog_versions;
mod connection_url;
mod copy;
mod definitions;
mod differences;
mod encoding;
mod follow;
mod generated_columns;
mod locale;
mod omissions;
mod pooler;
mod programs;
mod progress;
mod roles;
mod rollback;
mod rows;
mod sequences;
mod service_file;
mod session;
mod settings;
pub mod signals;
mod snapshot;
mod source;
mod system_objects;
mod target;

use anyhow::{Context, bail, ensure};
use api::ErrorCode;
use reqwest::Method;
use types::{MajorVersion, names::DEFAULT_DATABASE};

use super::{Service, branches::print_branch};
use crate::output::Output;
use copy::copy_database;
use differences::check_undumped_properties;
use follow::{Follower, build_target};
use pg_follow::Preparation;
use programs::find_dump_directory;
use progress::Progress;
use signals::Signals;
use source::{inspect_source, read_catalogs};
use target::TargetDatabase;

/// Each attempt waits several seconds for a late write of the object store.
const CREATION_ATTEMPT_COUNT: u32 = 5;

#[derive(clap::Args)]
pub struct ImportOptions {
    name: String,
    /// The source; its password may also come from PGPASSWORD or ~/.pgpass
    #[arg(long, value_name = "POSTGRES_URL")]
    from: String,
    /// The new tenant's major version, 15 or 18 [default: the newest that the cluster has]
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["database", "branch"])]
    postgres_version: Option<MajorVersion>,
    /// Import into this empty or new database of an existing tenant [default with a tenant's token: app]
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    database: Option<String>,
    /// Import into this branch of an existing tenant [default: main]
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// The encoding of the text in a SQL_ASCII source, such as LATIN1 or WIN1252 [default: UTF8]
    #[arg(long, value_name = "ENCODING")]
    source_encoding: Option<String>,
    /// Sort text by this ICU locale, such as en-US, or with C by code point [default: as the source does]
    #[arg(long, value_name = "LOCALE")]
    collation: Option<String>,
    /// Omit and list the tables, views, functions and other objects that a tenant cannot create, and accept the other listed differences
    #[arg(long)]
    skip_unsupported: bool,
    /// The most connections to each side that copy rows and build indexes
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    /// After the copy, keep applying the source's commits until a cut-over. Repeat the command to resume
    #[arg(long)]
    follow: bool,
    /// End a followed import: compare both sides, stop the source's writes, and let the tenant admit them
    #[arg(long, conflicts_with = "abandon")]
    cut_over: bool,
    /// Remove a followed import's slot, publication and triggers from the source, which then admits writes
    #[arg(long)]
    abandon: bool,
}

impl ImportOptions {
    fn get_branch(&self) -> &str {
        self.branch.as_deref().unwrap_or(api::DEFAULT_BRANCH)
    }

    fn get_database(&self) -> &str {
        self.database.as_deref().unwrap_or(DEFAULT_DATABASE)
    }
}

fn has_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    error
        .downcast_ref()
        .is_some_and(|it: &api::ApiError| it.code == code)
}

pub async fn import_tenant(
    service: &Service,
    options: ImportOptions,
    output: Output,
) -> anyhow::Result<()> {
    let source_url = options.from.trim();
    if !["postgresql://", "postgres://"]
        .iter()
        .any(|scheme| source_url.starts_with(scheme))
    {
        bail!(
            ErrorCode::InvalidValue
                .with_message("--from must be a URL such as postgresql://USER@HOST/DATABASE")
        );
    }
    if !(options.follow || options.cut_over || options.abandon) {
        return print_branch(&copy_source(service, &options, None).await?, output);
    }
    let follower = Follower::new(&options).await?;
    if options.abandon {
        return follower.abandon_import(service, &options, output).await;
    }
    if options.cut_over {
        return follower.cut_over(service, &options, output).await;
    }
    let mut target = follower.find_target(service, &options).await?;
    if target.is_none() {
        copy_source(service, &options, Some(&follower)).await?;
        target = follower.find_target(service, &options).await?;
    }
    let (branch, target) = target.context("the copy was removed")?;
    follower
        .follow_source(service, &options, branch, target, output)
        .await
}

/// Returns the branch that has the copy.
async fn copy_source(
    service: &Service,
    options: &ImportOptions,
    follower: Option<&Follower>,
) -> anyhow::Result<api::Branch> {
    let (source_url, skip_unsupported) = (options.from.trim(), options.skip_unsupported);
    let mut source = inspect_source(source_url, options.source_encoding.as_deref())
        .await
        .context("cannot read the source")?;
    let locale = source
        .locale
        .choose_target(&source.encoding.text_encoding, options.collation.as_deref())?;
    let mut notes = Vec::new();
    if let Some(follower) = follower {
        ensure!(
            source.encoding.get_dump_encoding() == "UTF8",
            "a SQL_ASCII source can be followed only if its text is UTF-8; import it without --follow"
        );
        let check =
            follower.run_step(move |import| pg_follow::check_source(import, skip_unsupported));
        notes = check.await.context("cannot follow the source")?;
    }
    let signals = Signals::install_handlers()?;
    let (branch, is_new_tenant) = open_branch(service, options).await?;
    let staging_id = follower.map(Follower::get_staging_id);
    let mut target = TargetDatabase::new(&branch, options.get_database(), staging_id)?;
    let mut preparation = None;
    if let Some(follower) = follower {
        let branch_id = branch.branch_id.clone();
        let reservation =
            follower.run_step(move |import| Preparation::reserve_name(import, &branch_id));
        preparation = Some(reservation.await?);
        target.drop_staging_database().await?;
    }
    let progress = Progress::new(source.estimated_row_count);
    let mut has_slot = false;
    let copy = async {
        let (source_version, target_version) =
            (source.major_version, branch.postgres_major_version);
        ensure!(
            source_version <= target_version,
            "the source runs PostgreSQL {source_version}, and a dump of it cannot be loaded into PostgreSQL {target_version}"
        );
        let program_directory = find_dump_directory(source_version..=target_version)?;
        let target_url = target.create_staging_database(&locale).await?;
        if let Some(roles) = roles::read_inherited_roles(&target_url).await? {
            let encoding = std::mem::take(&mut source.encoding);
            source = read_catalogs(source_url, encoding, &roles).await?;
        }
        notes.extend(check_undumped_properties(&source, &target_url, skip_unsupported).await?);
        roles::copy_roles(&source, &target_url, is_new_tenant).await?;
        if let Some((follower, mut reserved)) = follower.zip(preparation.take()) {
            let branch_id = branch.branch_id.clone();
            has_slot = true;
            let creation = follower.run_step(move |import| {
                reserved.create_slot(import, &branch_id).map(|()| reserved)
            });
            preparation = Some(creation.await?);
        }
        let copy =
            copy_database(&source, &target_url, &program_directory, options, &progress).await?;
        let (grants, role_notes) =
            roles::FinalGrants::prepare_copy(&source, &target_url, &target).await?;
        notes.extend([copy.notes, role_notes, source.list_differences()].concat());
        notes.extend(settings::copy_stored_settings(&source, &target_url).await?);
        notes.extend(copy.omission_note);
        if let Some((follower, mut prepared)) = follower.zip(preparation.take()) {
            let staging = build_target(&branch, &target_url);
            let view_ids = source.materialized_views.keys().copied();
            let view_ids = view_ids
                .filter(|id| !source.unproven_object_ids.contains(id))
                .collect();
            let installation = follower.run_step(move |import| {
                prepared
                    .install_progress(import, &staging, &copy.position, view_ids, skip_unsupported)
                    .map(|()| prepared)
            });
            preparation = Some(installation.await?);
        }
        Ok((notes, grants))
    };
    let mut result = signals.run_cancellable(copy).await;
    progress.bar.finish_and_clear();
    if let Ok((notes, grants)) = &mut result {
        let publish = async {
            rollback::check_same_branch(service, &branch).await?;
            target.check_same_server().await?;
            grants.commit_with_copy(&target).await
        };
        match publish.await {
            Ok(note) => notes.extend(note),
            // The copy is complete, and the user can rename it. Its policies rely on its memberships.
            Err(error)
                if !is_new_tenant
                    && !grants.has_changes
                    && target.check_same_server().await.is_ok() =>
            {
                return Err(error);
            }
            Err(error) => result = Err(error),
        }
    }
    if let Some(follower) = follower.filter(|_| has_slot && result.is_err())
        && let Err(cause) = follower.run_step(pg_follow::remove_source_objects).await
    {
        eprintln!(
            "note: the source may keep a slot until the command is run with --abandon: {cause:#}"
        );
    }
    match result {
        Ok((notes, _)) => {
            notes
                .iter()
                .chain(&locale.note)
                .for_each(|note| eprintln!("note: {note}"));
            Ok(branch)
        }
        Err(error) if is_new_tenant => {
            let outcome =
                rollback::delete_new_tenant(service, &branch, &mut target, &source.roles).await;
            Err(error.context(format!("the import failed, and {outcome}")))
        }
        Err(error) => {
            let removal = async {
                target.drop_staging_database().await?;
                rollback::check_same_branch(service, &branch).await
            };
            Err(error.context(match removal.await {
                Ok(()) => "the import failed".to_owned(),
                Err(cause) => {
                    format!("the import failed, and its database import_* may remain ({cause})")
                }
            }))
        }
    }
}

/// Returns the target branch, and whether this call has created its tenant.
async fn open_branch(
    service: &Service,
    options: &ImportOptions,
) -> anyhow::Result<(api::Branch, bool)> {
    if options.database.is_none() && options.branch.is_none() {
        let request = api::CreateTenant {
            name: options.name.clone(),
            postgres_version: options.postgres_version.map(u32::from),
        };
        match service
            .call_repeatedly(Method::POST, &["tenants"], &request, CREATION_ATTEMPT_COUNT)
            .await
        {
            // The token is a tenant's.
            Err(error)
                if has_code(&error, ErrorCode::Forbidden) && request.postgres_version.is_none() => {
            }
            // A killed import has created it. Only an empty database is replaced.
            Err(error) if has_code(&error, ErrorCode::AlreadyExists) && options.follow => {}
            Err(error) if has_code(&error, ErrorCode::Unavailable) => {
                return Err(error.context(format!(
                    "the empty tenant {} may still be created; if it exists later, repeat the import with --database {DEFAULT_DATABASE}",
                    options.name
                )));
            }
            result => return Ok((result?, true)),
        }
    }
    Ok((get_branch(service, options).await?, false))
}

async fn get_branch(service: &Service, options: &ImportOptions) -> anyhow::Result<api::Branch> {
    let path = [
        "tenants",
        &options.name,
        "branches",
        options.get_branch(),
        "url",
    ];
    service.get_resource(&path).await
}

//! `bunting tenant import`: copies one snapshot of a database into a new tenant or an empty database.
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
mod signals;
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
    let mut source = inspect_source(source_url, options.source_encoding.as_deref())
        .await
        .context("cannot read the source")?;
    let locale = source
        .locale
        .choose_target(&source.encoding.text_encoding, options.collation.as_deref())?;
    let signals = Signals::install_handlers()?;
    let (branch, is_new_tenant) = open_branch(service, &options).await?;
    let mut target = TargetDatabase::new(
        &branch,
        options.database.as_deref().unwrap_or(DEFAULT_DATABASE),
    )?;
    let mut progress = Progress::new(source.estimated_row_count);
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
        let mut notes =
            check_undumped_properties(&source, &target_url, options.skip_unsupported).await?;
        roles::copy_roles(&source, &target_url, is_new_tenant).await?;
        let (copy_notes, omission_note) = copy_database(
            &source,
            &target_url,
            &program_directory,
            options.skip_unsupported,
            &mut progress,
        )
        .await?;
        let (grants, role_notes) =
            roles::FinalGrants::prepare_copy(&source, &target_url, &target).await?;
        notes.extend([copy_notes, role_notes, source.list_differences()].concat());
        notes.extend(omission_note);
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
    match result {
        Ok((notes, _)) => {
            notes
                .iter()
                .chain(&locale.note)
                .for_each(|note| eprintln!("note: {note}"));
            print_branch(&branch, output)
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
        let has_code = |error: &anyhow::Error, code| {
            error
                .downcast_ref()
                .is_some_and(|it: &api::ApiError| it.code == code)
        };
        match service
            .call_repeatedly(Method::POST, &["tenants"], &request, CREATION_ATTEMPT_COUNT)
            .await
        {
            // The token is a tenant's.
            Err(error)
                if has_code(&error, ErrorCode::Forbidden) && request.postgres_version.is_none() => {
            }
            Err(error) if has_code(&error, ErrorCode::Unavailable) => {
                return Err(error.context(format!(
                    "the empty tenant {} may still be created; if it exists later, repeat the import with --database {DEFAULT_DATABASE}",
                    options.name
                )));
            }
            result => return Ok((result?, true)),
        }
    }
    let branch = options.branch.as_deref().unwrap_or(api::DEFAULT_BRANCH);
    let path = ["tenants", &options.name, "branches", branch, "url"];
    Ok((service.get_resource(&path).await?, false))
}

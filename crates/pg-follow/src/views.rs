//! Refreshes the target's materialized views at a cut-over.

use crate::{
    Import, Target,
    applier::Applier,
    connection::{DISABLE_TIMEOUTS, is_transient},
    source::format_items,
};
use anyhow::Result;

/// In the target, the import has created each view after those that it reads.
const LIST_VIEWS: &str =
    "SELECT oid::regclass, relispopulated, oid FROM pg_class WHERE relkind = 'm' ORDER BY 3";

/// Also populates a view that only the source has populated, if it passed the import's access test.
pub fn refresh_views(import: &Import, target: &Target, applier: &mut Applier) -> Result<()> {
    let connection = target.endpoint.connect()?;
    let mut source_views = applier.source.execute_sql(LIST_VIEWS)?;
    source_views.retain(|view| view[1] == "t");
    let unrestricted_ids = applier.progress.plan.unrestricted_view_ids.iter();
    let unrestricted_ids = Vec::from_iter(unrestricted_ids.map(u32::to_string));
    let unpopulated = applier.apply_during(move || {
        let (views, mut unpopulated) = (connection.execute_sql(LIST_VIEWS)?, Vec::new());
        connection.execute_sql(&format!(
            "RESET ALL; SET default_transaction_read_only = off; {DISABLE_TIMEOUTS}"
        ))?;
        connection.use_database_settings()?;
        for view in views {
            let (name, is_populated) = (&view[0], view[1] == "t");
            let refresh = || connection.execute_sql(&format!("REFRESH MATERIALIZED VIEW {name}"));
            match source_views.iter().find(|it| it[0] == *name) {
                _ if is_populated => drop(refresh()?),
                Some(original) if unrestricted_ids.contains(&original[2]) => match refresh() {
                    Err(error) if !is_transient(&error) => {
                        unpopulated.push(format!("{name} ({error:#})"));
                    }
                    result => drop(result?),
                },
                Some(_) => unpopulated.push(name.clone()),
                None => {}
            }
        }
        Ok(unpopulated)
    })?;
    if !unpopulated.is_empty() {
        (import.report_progress)(&format!(
            "note: these materialized views stay unpopulated, because they fail the access test or their queries fail: {}",
            format_items(unpopulated)
        ));
    }
    Ok(())
}

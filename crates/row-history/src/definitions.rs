//! Opens a snapshot for each definition that the table has had, newest first.

use crate::key::{KeyColumn, find_named_column};
use crate::search::Definition;
use crate::table::{SESSION_SETTINGS, Table};
use crate::{Pages, Query, Result, Services};
use futures::future::{join, join_all};
use outcomes::ErrorCode;
use pg_session::Session;
use std::collections::HashMap;
use types::Lsn;

/// Schema changes come in series, whose snapshots then start together.
const PREFETCHED_SNAPSHOT_COUNT: usize = 3;

pub struct Definitions<'a, S> {
    pages: &'a Pages<'a, S>,
    query: &'a Query,
    prefetched: HashMap<Lsn, Session>,
}

impl<'a, S: Services> Definitions<'a, S> {
    pub fn new(pages: &'a Pages<'a, S>, query: &'a Query) -> Self {
        let prefetched = HashMap::new();
        Self {
            pages,
            query,
            prefetched,
        }
    }

    /// Resolves the query's names at `lsn`.
    pub async fn open_latest(&self, lsn: Lsn) -> Result<Definition> {
        let (session, name) = (self.open_session(lsn).await?, &self.query.table);
        let table = Table::find_by_name(&session, name).await?.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "there is no table {name:?}; for a dropped one, add --until with a time before its drop"
            ))
        })?;
        let names = self.query.key.iter().map(|(name, _)| name);
        let indexes = names.map(|name| find_named_column(table.get_root(), name));
        let indexes = indexes.collect::<Result<_>>()?;
        let definition = self.define_key(session, table, indexes).await?;
        definition.check_scan_size()?;
        Ok(definition)
    }

    /// Returns the table that had the name of `later` at `lsn`, or else `later` under its previous name.
    pub async fn open_earlier(
        &mut self,
        later: &Definition,
        lsn: Lsn,
    ) -> Result<Option<Definition>> {
        let session = match self.prefetched.remove(&lsn) {
            Some(session) => session,
            None => {
                let open = join(self.open_session(lsn), self.prefetch_snapshots(later, lsn));
                let session;
                (session, self.prefetched) = open.await;
                session?
            }
        };
        let later_root = later.table.get_root();
        let mut table = Table::find_by_name(&session, &later_root.name).await?;
        if table
            .as_ref()
            .is_none_or(|it| it.get_root().name != later_root.name)
        {
            table = Table::find_by_oid(&session, later_root.oid).await?;
        }
        let Some(table) = table else { return Ok(None) };
        let root = table.get_root();
        let find_column = |key: &KeyColumn| {
            let later = &later_root.columns[key.column_index];
            let mut columns = root.iter_live_columns();
            let same_column =
                columns.find(|it| root.oid == later_root.oid && it.number == later.number);
            find_named_column(root, &same_column.unwrap_or(later).name)
        };
        let indexes = later.key.iter().map(find_column).collect::<Result<_>>()?;
        self.define_key(session, table, indexes).await.map(Some)
    }

    /// Opens the snapshots before the changes that precede `lsn`. A failure only loses the prefetch.
    async fn prefetch_snapshots(&self, later: &Definition, mut lsn: Lsn) -> HashMap<Lsn, Session> {
        let (root, floor, mut opens) = (later.table.get_root(), self.query.floor, Vec::new());
        while opens.len() < PREFETCHED_SNAPSHOT_COUNT {
            let find =
                self.pages
                    .find_stable_range(later.list_watched_relations(), floor.lsn..lsn, floor);
            let Some(commit) = find.await.ok().and_then(|range| range.change) else {
                break;
            };
            lsn = commit.before;
            opens.push(self.open_warm_session(lsn, root.oid));
        }
        join_all(opens).await.into_iter().flatten().collect()
    }

    async fn open_warm_session(&self, lsn: Lsn, table_oid: u32) -> Result<(Lsn, Session)> {
        let session = self.open_session(lsn).await?;
        Table::find_by_oid(&session, table_oid).await?;
        Ok((lsn, session))
    }

    async fn open_session(&self, lsn: Lsn) -> Result<Session> {
        let session = self.pages.services.open_snapshot(lsn).await?;
        session.run_statements(SESSION_SETTINGS).await?;
        Ok(session)
    }

    async fn define_key(
        &self,
        session: Session,
        table: Table,
        column_indexes: Vec<usize>,
    ) -> Result<Definition> {
        let mut key = Vec::new();
        for (index, (_, text)) in column_indexes.into_iter().zip(&self.query.key) {
            key.push(KeyColumn::parse(&session, table.get_root(), index, text).await?);
        }
        Ok(Definition {
            session,
            table,
            key,
        })
    }
}

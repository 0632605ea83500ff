//! The generated relation files of the dense schema. Each page is a function of the seed and its block.

use std::collections::BTreeMap;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;
use types::{FileId, Fork, Lsn, RelationId};

use super::btree::{Btree, Entry, GroupGenerator, LeafOrder};
use super::heap::{Heap, Rows, generate_chunk_key};
use crate::ledger::{Field, INITIAL_WRITER, Ledger, Table, Value};

const TOAST_TABLE: &str = "documents_toast";
const LIST_RELATIONS: &str = "
    SELECT replace(relname, 'pg_toast_' || 'documents'::regclass::oid, 'documents_toast'), oid, relfilenode,
        coalesce((SELECT option_value::integer FROM pg_options_to_table(reloptions) WHERE option_name = 'fillfactor'), 100)
    FROM pg_class WHERE oid >= 16384";

/// Each index's table, name and entries.
#[rustfmt::skip]
const INDEXES: [(&str, &str, GroupGenerator); 12] = [
    ("invoices", "pkey", |ledger, rank| list_id_entry(ledger, Field::InvoiceId, rank)),
    ("invoices", "number_idx", |_, number| vec![(vec![Value::Integer(number as i32)], number)]),
    ("invoices", "organization_id_due_at_idx", list_organization_invoices),
    ("invoices", "customer_id_idx", |ledger, rank| list_references(ledger, Field::CustomerId, Field::Customer, rank)),
    ("payments", "pkey", |ledger, rank| list_id_entry(ledger, Field::PaymentId, rank)),
    ("payments", "writer_sequence_idx", |_, number| vec![(vec![Value::Integer(INITIAL_WRITER), Value::Bigint(number)], number)]),
    ("payments", "invoice_id_idx", |ledger, rank| list_references(ledger, Field::InvoiceId, Field::Invoice, rank)),
    ("customers", "pkey", |ledger, rank| list_id_entry(ledger, Field::CustomerId, rank)),
    ("customers", "email_idx", list_email_entry),
    ("customers", "organization_id_idx", list_organization_customers),
    ("documents", "pkey", |ledger, rank| list_id_entry(ledger, Field::DocumentId, rank)),
    (TOAST_TABLE, "index", |_, number| vec![(generate_chunk_key(number), number)]),
];

fn list_id_entry(ledger: &Ledger, field: Field, rank: i64) -> Vec<Entry> {
    let (id, number) = ledger.find_id_by_rank(field, rank);
    vec![(vec![Value::Uuid(id)], number)]
}

fn list_references(
    ledger: &Ledger,
    id_field: Field,
    reference_field: Field,
    rank: i64,
) -> Vec<Entry> {
    let (id, target) = ledger.find_id_by_rank(id_field, rank);
    let numbers = ledger.iter_referring_rows(reference_field, target);
    numbers
        .map(|number| (vec![Value::Uuid(id)], number))
        .collect()
}

fn list_email_entry(ledger: &Ledger, rank: i64) -> Vec<Entry> {
    let (_, number) = ledger.find_id_by_rank(Field::Email, rank);
    vec![(vec![ledger.generate_email(number)], number)]
}

fn list_organization_customers(ledger: &Ledger, rank: i64) -> Vec<Entry> {
    let (id, organization) = ledger.find_id_by_rank(Field::OrganizationId, rank);
    let numbers =
        (organization..ledger.count_customers()).step_by(ledger.count_organizations() as usize);
    numbers
        .map(|number| (vec![Value::Uuid(id)], number))
        .collect()
}

fn list_organization_invoices(ledger: &Ledger, rank: i64) -> Vec<Entry> {
    let mut entries = Vec::new();
    for (key, customer) in list_organization_customers(ledger, rank) {
        for number in ledger.iter_referring_rows(Field::Customer, customer) {
            entries.push((
                vec![key[0].clone(), ledger.generate_due_time(number)],
                number,
            ));
        }
    }
    entries
}

#[derive(Serialize, Deserialize)]
struct Relation {
    oid: u32,
    file_number: u32,
    fill_percent: i32,
}

/// What PostgreSQL has assigned to the relations of the empty schema.
#[derive(Serialize, Deserialize)]
pub struct Catalog {
    database: u32,
    relations: BTreeMap<String, Relation>,
}

pub struct GeneratedFile {
    pub relation: RelationId,
    pub fork: Fork,
    pub block_count: u32,
    generate_content: Box<dyn Fn(u32) -> Vec<u8> + Send + Sync>,
}

impl GeneratedFile {
    pub fn get_id(&self) -> FileId {
        FileId::Relation(self.relation, self.fork)
    }

    pub fn generate_page(&self, block: u32, lsn: Lsn) -> Vec<u8> {
        let mut page = (self.generate_content)(block);
        page[..8].copy_from_slice(&lsn.0.rotate_left(32).to_le_bytes());
        page
    }
}

impl Catalog {
    pub async fn read(client: &Client) -> anyhow::Result<Self> {
        let sql = "SELECT oid FROM pg_database WHERE datname = current_database()";
        let mut catalog = Self {
            database: client.query_one(sql, &[]).await?.get(0),
            relations: BTreeMap::new(),
        };
        for row in client.query(LIST_RELATIONS, &[]).await? {
            let relation = Relation {
                oid: row.get(1),
                file_number: row.get(2),
                fill_percent: row.get(3),
            };
            catalog.relations.insert(row.get(0), relation);
        }
        Ok(catalog)
    }

    fn get_relation(&self, name: &str) -> anyhow::Result<&Relation> {
        self.relations
            .get(name)
            .with_context(|| format!("the relation {name} does not exist"))
    }

    /// Returns the files in the order of their keys.
    pub fn list_files(&self, ledger: &Ledger) -> anyhow::Result<Vec<GeneratedFile>> {
        let mut files = Vec::new();
        let mut add_file = |relation: &Relation, fork, block_count, generate_content| {
            let relation = RelationId {
                database: self.database,
                file_number: relation.file_number,
            };
            files.push(GeneratedFile {
                relation,
                fork,
                block_count,
                generate_content,
            });
        };
        let toast_table_oid = self.get_relation(TOAST_TABLE)?.oid;
        let tables = Table::GENERATED.map(|table| (table.get_name(), Rows::Table(table)));
        for (table, rows) in tables
            .into_iter()
            .chain([(TOAST_TABLE, Rows::DocumentChunks)])
        {
            let relation = self.get_relation(table)?;
            let heap = Heap::new(
                ledger,
                rows,
                relation.fill_percent as usize,
                toast_table_oid,
            );
            for (_, suffix, generate_group) in INDEXES.into_iter().filter(|index| index.0 == table)
            {
                let leaf_order = match (table, suffix) {
                    ("payments", "pkey") => LeafOrder::Shuffled,
                    _ => LeafOrder::Ascending,
                };
                let tree = Btree::new(&heap, generate_group, leaf_order);
                let index = self.get_relation(&format!("{table}_{suffix}"))?;
                add_file(
                    index,
                    Fork::Main,
                    tree.count_blocks(),
                    Box::new(move |block| tree.generate_page(block)),
                );
            }
            // No page has space for another row within its fill factor.
            let generate_empty_page = |_| super::page::build_page(0, &[], &[], 0);
            add_file(
                relation,
                Fork::FreeSpaceMap,
                heap.count_free_space_blocks(),
                Box::new(generate_empty_page),
            );
            let mapped_heap = heap.clone();
            let generate_map_page = move |block| mapped_heap.generate_visibility_page(block);
            add_file(
                relation,
                Fork::VisibilityMap,
                heap.count_visibility_blocks(),
                Box::new(generate_map_page),
            );
            add_file(
                relation,
                Fork::Main,
                heap.count_blocks(),
                Box::new(move |block| heap.generate_page(block)),
            );
        }
        files.sort_by_key(GeneratedFile::get_id);
        Ok(files)
    }
}

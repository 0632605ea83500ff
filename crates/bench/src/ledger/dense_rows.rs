//! The initial rows of the dense schema, by table and row number.

use uuid::Uuid;

use super::dense::Field;
use super::{INITIAL_WRITER, Ledger};

/// 2023-11-14, in PostgreSQL's epoch.
const FIRST_DUE_SECONDS: i64 = 753_315_200;
pub(crate) const BIGINT_TYPE_OID: u32 = 20;

/// Values of one variant have the order of their PostgreSQL type.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Value {
    Uuid(Uuid),
    Integer(i32),
    /// Also a `timestamptz`, in microseconds since 2000.
    Bigint(i64),
    /// A `bytea`, or ASCII `text`.
    Bytes(Vec<u8>),
    /// A `bigint[]` with one element.
    Array(i64),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Table {
    Invoices,
    Payments,
    Customers,
    Documents,
    Organizations,
    UsageCounters,
}

impl Table {
    /// The tables whose pages `bench generate` writes.
    pub const GENERATED: [Self; 4] = [
        Self::Payments,
        Self::Invoices,
        Self::Customers,
        Self::Documents,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Invoices => "invoices",
            Self::Payments => "payments",
            Self::Customers => "customers",
            Self::Documents => "documents",
            Self::Organizations => "organizations",
            Self::UsageCounters => "usage_counters",
        }
    }
}

pub(super) fn format_email(id: Uuid) -> String {
    format!("{:016x}@example.com", id.as_u64_pair().0)
}

impl Ledger {
    pub(crate) fn count_rows(&self, table: Table) -> i64 {
        match table {
            Table::Invoices => self.count_invoices(),
            Table::Payments => self.count_initial_payments(),
            Table::Customers => self.count_customers(),
            Table::Documents => self.count_documents(),
            Table::Organizations => self.count_organizations(),
            Table::UsageCounters => self.count_usage_counters(),
        }
    }

    pub(crate) fn generate_email(&self, customer: i64) -> Value {
        Value::Bytes(format_email(self.generate_id(Field::Email, customer)).into())
    }

    pub(crate) fn generate_due_time(&self, invoice: i64) -> Value {
        let seconds = FIRST_DUE_SECONDS + self.generate_value(Field::DueTime, invoice, 100_000_000);
        Value::Bigint(seconds * 1_000_000)
    }

    pub(crate) fn generate_row(&self, table: Table, number: i64) -> Vec<Value> {
        use Value::{Array, Bigint, Bytes, Integer};
        let generate_id = |field, number| Value::Uuid(self.generate_id(field, number));
        let generate_organization_id =
            |customer| generate_id(Field::OrganizationId, customer % self.count_organizations());
        match table {
            Table::Invoices => {
                let customer = self.generate_reference(Field::Customer, number);
                vec![
                    generate_id(Field::InvoiceId, number),
                    generate_organization_id(customer),
                    generate_id(Field::CustomerId, customer),
                    self.generate_due_time(number),
                    Bigint(self.generate_total(number)),
                    Array(self.generate_reference(Field::Tag, number)),
                    Integer(number as i32),
                    Integer(0),
                    Integer(INITIAL_WRITER),
                    Bigint(number),
                    Bigint(0),
                    Bytes(self.generate_payload(INITIAL_WRITER, number)),
                ]
            }
            Table::Payments => {
                let invoice = self.generate_reference(Field::Invoice, number);
                vec![
                    generate_id(Field::PaymentId, number),
                    generate_id(Field::InvoiceId, invoice),
                    Bigint(number),
                    Bigint(self.generate_amount(INITIAL_WRITER, number)),
                    Integer(INITIAL_WRITER),
                    Integer(invoice as i32),
                ]
            }
            Table::Customers => vec![
                generate_id(Field::CustomerId, number),
                generate_organization_id(number),
                self.generate_email(number),
                Bigint(0),
                Bytes(self.generate_profile(INITIAL_WRITER, number)),
            ],
            Table::Documents => vec![
                generate_id(Field::DocumentId, number),
                generate_id(Field::CustomerId, number),
                Bytes(self.generate_document(number)),
            ],
            Table::Organizations => vec![
                generate_id(Field::OrganizationId, number),
                Bytes(format!("organization {number}").into()),
            ],
            Table::UsageCounters => vec![Bigint(number), Bigint(self.generate_total(number) - 1)],
        }
    }
}

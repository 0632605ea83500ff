//! The changes of the slot table, and the lexer of replication commands.

use slots::{Change, Slot, SlotChange, SlotRecord, SlotTable};
use types::{BranchId, Lsn};

/// Whatever a change leaves must survive another encoding.
pub fn check_change(input: &[u8]) {
    slots::is_command_allowed(input);
    let mut table = SlotTable::default();
    if table.apply_change(input).is_ok() {
        assert_eq!(SlotTable::decode(&table.encode()), Ok(table));
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let record = SlotRecord {
        branch: BranchId(1),
        retained_lsn: Lsn(40),
        changes: vec![SlotChange {
            name: "feed".into(),
            slot: Some(Slot::default()),
        }],
    };
    let command = br#"START_REPLICATION SLOT "feed" LOGICAL 0/0"#;
    vec![Change::Slots(record).encode(), command.into()]
}

//! The decoder of provenance records, and the lexer of their statements' text.

use provenance::{
    ColumnChange, ColumnOperation, ColumnType, Constants, Conversion, FirstValue, FullRecord,
    Record, ShortRecord, Statement, clean_statement_text,
};

const END_LSN: u64 = 1 << 34;

/// Whatever the decoder accepts must survive another encoding.
pub fn check_record(input: &[u8]) {
    for constants in [Constants::Keep, Constants::Redact] {
        clean_statement_text(&String::from_utf8_lossy(input), constants);
    }
    let Ok(record) = Record::decode(input, END_LSN) else {
        return;
    };
    let encoded = match &record {
        Record::Short(record) => record.encode().to_vec(),
        Record::Full(record) => record.encode(),
    };
    assert_eq!(Record::decode(&encoded, END_LSN), Ok(record));
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let short_record = ShortRecord {
        full_record_lsn: END_LSN - 800,
        previous_commit_lsn: Some(END_LSN - 80),
        duration_milliseconds: 3,
    };
    let column_type = ColumnType::default();
    let operations = [
        ColumnOperation::Add {
            column_type,
            first_value: FirstValue::Constant("7".into()),
        },
        ColumnOperation::Convert {
            new_type: column_type,
            conversion: Conversion::Casts(vec![column_type]),
        },
    ];
    let columns = operations.map(|operation| ColumnChange {
        table_oid: 16_384,
        number: 2,
        operation,
    });
    let mut full_record = FullRecord::default();
    full_record.effects.statements.push(Statement {
        text: Some("ALTER /* /* é */ */ \"t\" E'\\'' $a$ $$ $a$ -- c\n 'é'".into()),
        columns: columns.into(),
        ..Statement::default()
    });
    vec![short_record.encode().into(), full_record.encode()]
}

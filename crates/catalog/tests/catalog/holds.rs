//! Which copies of a manifest may precede the rewind of a reingest.

use catalog::{CleanupHold, TenantRecord};
use types::FormatVersion;

use crate::records::build_tenant;

fn build_held_tenant() -> TenantRecord {
    let mut tenant = build_tenant("shop", false);
    tenant.hold_cleanup(CleanupHold::Operator);
    tenant
}

fn get_assignment(tenant: &TenantRecord) -> u32 {
    tenant.page_shards[0].assignment_generation
}

#[test]
fn operator_hold_excludes_earlier_copies_only_from_the_start_of_a_rewind() {
    for is_recorded in [false, true] {
        let mut tenant = build_held_tenant();
        assert_eq!(
            tenant.find_rewound_assignment(FormatVersion::V3),
            Some(u32::MAX)
        );
        assert_eq!(tenant.find_rewound_assignment(FormatVersion::V4), None);
        let assignment = get_assignment(&tenant);
        tenant.begin_rewind();
        assert_eq!(
            tenant.find_rewound_assignment(FormatVersion::V4),
            Some(u32::MAX)
        );
        if is_recorded {
            tenant.record_rewind(&tenant.page_shards.clone()).unwrap();
            tenant.mark_rewound_assignment();
            assert_eq!(
                tenant.find_rewound_assignment(FormatVersion::V4),
                Some(assignment)
            );
        }
        tenant.release_cleanup(CleanupHold::Operator);
        assert_eq!(
            tenant.find_rewound_assignment(FormatVersion::V4),
            Some(assignment)
        );
    }
}

#[test]
#[should_panic(expected = "known issue: the record does not date a rewind of format version 3")]
fn copy_from_after_a_reingest_of_format_version_3_is_usable_in_later_assignments() {
    let mut tenant = build_held_tenant();
    tenant.record_rewind(&tenant.page_shards.clone()).unwrap();
    let copy_assignment = get_assignment(&tenant);
    tenant.release_cleanup(CleanupHold::Operator);
    assert!(
        tenant.find_rewound_assignment(FormatVersion::V4) < Some(copy_assignment),
        "known issue: the record does not date a rewind of format version 3"
    );
}

//! Expected failures: conflicts that an exact undo would not report. The README describes each.

use crate::exactness::{ORDERS, USERS};
use crate::scenario::{Action, Action::*, check_known_issues};

#[tokio::test]
#[should_panic(expected = r#"known issue: ["merged-reversal", "renamed-twice", "two-rewrites"]"#)]
async fn an_undo_without_a_later_write_has_no_conflict() {
    const MARK: Action = TargetCommit("");
    check_known_issues("nothing was changed, because of", &[
        ("merged-reversal", &[USERS, TargetCommit("UPDATE t SET name = ''"), MARK, Undo("0"), Undo("1.. --merge-columns"), Undo("0")]),
        ("two-rewrites", &[
            USERS, ORDERS,
            TargetCommit("ALTER TABLE orders DROP CONSTRAINT orders_user_id_fkey; ALTER TABLE t ADD a serial; UPDATE t SET name = ''; ALTER TABLE t ADD b serial"),
            Commit("INSERT INTO orders VALUES (8, 1)"), Undo("0"),
        ]),
        ("renamed-twice", &[
            USERS, TargetCommit("DELETE FROM t WHERE id = 1"),
            Commit("ALTER TABLE t RENAME name TO spare; ALTER TABLE t RENAME spare TO login; ALTER TABLE t ADD number serial"), Undo("0"),
        ]),
    ]).await;
}

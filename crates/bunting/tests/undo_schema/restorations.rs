//! Equal values and earlier undos do not make one row continue another.

use crate::exactness::{DROP_IBAN, ORDERS, OWNERS, PARTITIONS, USERS};
use crate::scenario::{Action, Action::*, check_scenarios};

const REPLACE_USER: &str = "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'new', 'N')";

#[tokio::test]
async fn a_row_that_an_undo_restored_gets_no_dropped_value_of_another() {
    const DELETE: Action = Mistake("DELETE FROM t WHERE id = 1");
    const REFUSE: Action = Refuse("0", "irreversible", "cannot be followed");
    check_scenarios(&[
        (
            "later-replacement",
            &[
                USERS,
                DROP_IBAN,
                Mistake("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1)"),
                Undo("1"),
                REFUSE,
            ],
        ),
        (
            "exchanged-keys",
            &[
                USERS,
                Commit("UPDATE t SET name = ''"),
                DROP_IBAN,
                Mistake("UPDATE t SET id = -id; UPDATE t SET id = id + 4"),
                Undo("1"),
                REFUSE,
            ],
        ),
        (
            "equal-successor",
            &[
                USERS,
                DROP_IBAN,
                Mistake("DELETE FROM t"),
                Commit("INSERT INTO t VALUES (1, 'ann')"),
                Undo("1 --skip-conflicts"),
                DELETE,
                Undo("2"),
                Undo("0"),
                Expect("TABLE t", "1|ann|NULL 2|bob|B 3|cy|C"),
            ],
        ),
        (
            "earlier-replacement",
            &[
                USERS,
                Mistake(REPLACE_USER),
                DROP_IBAN,
                Undo("0"),
                Refuse("1", "irreversible", "cannot be followed"),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_restored_row_gets_no_later_value_of_the_row_that_replaced_it() {
    let actions = &[
        USERS,
        Mistake("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'new', 'A')"),
        Commit("UPDATE t SET iban = 'N' WHERE id = 1"),
        Conflict("0 --merge-columns"),
    ];
    check_scenarios(&[("merged", actions)]).await;
}

#[tokio::test]
async fn a_child_passes_to_no_other_parent() {
    const DELETE_ORDERS: Action = Mistake("DELETE FROM orders");
    const DEFERRED_ORDERS: Action = Commit(
        "CREATE TABLE orders (id int, user_id int REFERENCES t INITIALLY DEFERRED); INSERT INTO orders VALUES (7, 1)",
    );
    const REPLACE: Action = Mistake(REPLACE_USER);
    check_scenarios(&[
        ("reassigned-child", &[USERS, DEFERRED_ORDERS, REPLACE, Commit("UPDATE orders SET user_id = 2\nUPDATE orders SET user_id = 1"), Conflict("0")]),
        ("updated-child", &[
            USERS, DEFERRED_ORDERS, REPLACE, Commit("UPDATE orders SET id = 8\nUPDATE orders SET id = 9"), Undo("0"), Expect(OWNERS, "9|ann"),
        ]),
        ("reversed-child", &[
            USERS, DEFERRED_ORDERS, Commit("ALTER TABLE orders ADD note text"), REPLACE, Mistake("UPDATE orders SET note = ''"),
            Undo("0..1"), Expect(OWNERS, "7|ann"),
        ]),
        ("other-columns", &[
            USERS, ORDERS, DELETE_ORDERS, Commit("DROP TABLE t CASCADE; CREATE TABLE t (id int PRIMARY KEY, login text); INSERT INTO t VALUES (1, 'new')
                ALTER TABLE orders ADD FOREIGN KEY (user_id) REFERENCES t"), Conflict("0"),
        ]),
        ("replaced-columns", &[
            USERS, ORDERS, DELETE_ORDERS, Commit("ALTER TABLE t DROP name, DROP iban, ADD name text, ADD iban text"), Commit(REPLACE_USER), Conflict("0"),
        ]),
        ("dropped-columns", &[USERS, ORDERS, DELETE_ORDERS, Commit(REPLACE_USER), Commit("ALTER TABLE t DROP name, DROP iban"), Conflict("0")]),
        ("exchanged-tables", &[
            USERS, ORDERS, Commit("CREATE TABLE people (LIKE t INCLUDING ALL)"), DELETE_ORDERS,
            Commit("INSERT INTO people VALUES (1, 'new'); DROP TABLE t CASCADE; ALTER TABLE orders ADD FOREIGN KEY (user_id) REFERENCES people"),
            Conflict("0"), Commit("UPDATE people SET name = 'ann', iban = 'A'"), Undo("0"), Expect("TABLE orders", "7|1"),
        ]),
        ("earlier-replacement", &[USERS, REPLACE, ORDERS, DELETE_ORDERS, Undo("0"), Conflict("1")]),
        ("reversed-undo", &[
            USERS, ORDERS, REPLACE, Mistake("INSERT INTO orders VALUES (8, 1)"), Mistake(""), Undo("0..1"), Mistake(""),
            Conflict("2..3 --table orders"), Undo("2..3"), Expect(OWNERS, "8|new"),
        ]),
        ("partly-reversed-period", &[
            USERS, ORDERS, Mistake("UPDATE t SET name = '' WHERE id = 3"), REPLACE, Undo("0"), Conflict("0..1 --table orders"),
        ]),
        ("partly-reversed-table", &[
            PARTITIONS, ORDERS, Mistake("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 9); UPDATE high SET n = 0"),
            Undo("0 --table high"), Conflict("0 --table orders"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_repetition_after_a_merge_and_its_reversal_detects_the_later_write() {
    const CLEAR_NAMES: Action = Mistake("UPDATE t SET name = ''");
    const WRITE_AGAIN: Action = Commit("UPDATE t SET iban = 'N' WHERE id = 1");
    check_scenarios(&[
        (
            "merged-undo",
            &[
                USERS,
                CLEAR_NAMES,
                WRITE_AGAIN,
                Mistake(""),
                Undo("0 --merge-columns"),
                Undo("1.."),
                Conflict("0"),
            ],
        ),
        (
            "merged-reversal",
            &[
                USERS,
                CLEAR_NAMES,
                Mistake(""),
                Undo("0"),
                Mistake(""),
                WRITE_AGAIN,
                Undo("1..2 --merge-columns"),
                Conflict("0"),
            ],
        ),
    ])
    .await;
}

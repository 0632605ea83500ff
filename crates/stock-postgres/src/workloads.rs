//! psql scripts for a superuser that make PostgreSQL write every type of page-changing record.

/// One script for each access method. They can run in one database, in any order.
pub const ACCESS_METHODS: [&str; 8] = [
    include_str!("../workloads/heap.sql"),
    include_str!("../workloads/btree.sql"),
    include_str!("../workloads/hash.sql"),
    include_str!("../workloads/gin.sql"),
    include_str!("../workloads/gist.sql"),
    include_str!("../workloads/spgist.sql"),
    include_str!("../workloads/brin.sql"),
    include_str!("../workloads/generic.sql"),
];

-- Prints each disagreement between a visibility map and its table.
CREATE EXTENSION IF NOT EXISTS pg_visibility;
SELECT oid::regclass, problem FROM pg_class, LATERAL (
    SELECT 'not visible: ' || t_ctid FROM pg_check_visible(oid)
    UNION ALL SELECT 'not frozen: ' || t_ctid FROM pg_check_frozen(oid)
    UNION ALL SELECT 'no page flag: ' || blkno FROM pg_visibility(oid)
        WHERE all_visible AND NOT pd_all_visible
) problems (problem)
WHERE relpersistence <> 't' AND relkind IN ('r', 'm', 't');

-- What the objects with the addresses $1 to $3 refer to. An internal part, such as a view's rule or a
-- type's array type, stands for its owner on both sides.
, objects (class, oid, sub) AS (SELECT DISTINCT * FROM unnest($1::oid[], $2::oid[], $3::int[])
), edges AS (
  SELECT o.*, refclassid, refobjid, refobjsubid FROM objects o, LATERAL (
      SELECT class, oid, sub
      UNION ALL
      SELECT classid, objid, objsubid FROM pg_depend
      WHERE (refclassid, refobjid) = (class, oid) AND sub IN (0, refobjsubid) AND deptype = 'i') part
    JOIN pg_depend ON (classid, objid) = (part.class, part.oid) AND part.sub IN (0, objsubid) AND deptype IN ('n', 'a', 'i')
  UNION
  SELECT class, oid, sub, d.refclassid, d.refobjid, d.refobjsubid FROM edges e
    JOIN pg_depend d ON (d.classid, d.objid, d.objsubid) = (e.refclassid, e.refobjid, 0) AND deptype IN ('i', 'e')
)
SELECT class::int8, oid::int8, sub,
       json_agg(json_build_object('class', refclassid::int8, 'oid', refobjid::int8, 'sub', refobjsubid)) AS referenced
FROM edges GROUP BY class, oid, sub

-- Each operator's qualified name, and the casts that select it among those of that name.
SELECT o.oid, json_build_object(
    'name', format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname),
    'casts', ARRAY(SELECT CASE (SELECT typtype FROM pg_type WHERE oid = type)
                              WHEN 'p' THEN '' ELSE '::' || format_type(type, -1) END
                   FROM unnest(ARRAY[oprleft, oprright]) type)) AS operator
FROM pg_operator o

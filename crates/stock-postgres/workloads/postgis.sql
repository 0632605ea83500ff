CREATE EXTENSION postgis;
CREATE FUNCTION build_shape(id int) RETURNS geometry IMMUTABLE
    RETURN ST_Expand(ST_Point(hashint4(id) % 17000 / 100.0, id / 100.0, 4326), 0.01 + id % 5 / 10.0);
CREATE TABLE parcels (id int, shape geometry);
INSERT INTO parcels SELECT i, build_shape(i) FROM generate_series(1, 1000) i;
CREATE INDEX ON parcels USING gist (shape);
CREATE INDEX ON parcels USING gist ((shape::geography));
CREATE INDEX ON parcels USING spgist (shape);
CREATE INDEX ON parcels USING brin (shape) WITH (pages_per_range = 2);
INSERT INTO parcels SELECT i, build_shape(i) FROM generate_series(1001, 3000) i;
DELETE FROM parcels WHERE id < 1500 OR id % 3 = 0;
VACUUM (INDEX_CLEANUP ON) parcels;
UPDATE parcels SET shape = build_shape(-id);

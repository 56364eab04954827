# A window with a reply failed on a geometry or a geography

**Found by** trying unusual types in the rules that put a constant in place of a value.

**How it showed.** In a unit test, `lag` of a geometry gave rows in stock Spark, and failed with a `MatchError` once it got a reply. It takes `spark.sql.geospatial.enabled`, and was not tried on a pool.

**Cause.** A reply has a checksum of the requested columns that Spark can hash. Spark's hash accepts the spatial types, but fails on their values.
`LaterFilter` also asked Spark for a default value of those types, which it lacks. That only cost the job its reply.

**Fix.** The checksum leaves those types out, as it does maps. A column that has no default value is sent as it is.

**Test.** `UnusualTypesTest`, which failed for each of the two causes.

**Cost.** None.

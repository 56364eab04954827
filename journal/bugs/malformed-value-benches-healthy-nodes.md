# One malformed value was blamed on the nodes

**How it showed.** A query called `parse_json` on a bad row. It was tried 16 times over 95 s, and a healthy node got no work meanwhile.

**Found by.** A developer, while looking for hangs and needless failures.

**Cause.** `TaskRDD.blame` took any `IOException` for the node's fault, and parsers throw those too.

**Fix.** One that comes from a JSON parser, a character decoder or a URL, or under one of Spark's data exceptions (SQLSTATE 22), is the job's own failure and has three tries. Any other `IOException` of a jar's function still counts against the node.

**Test.** `TaskRDDTest`.

**Cost.** None.

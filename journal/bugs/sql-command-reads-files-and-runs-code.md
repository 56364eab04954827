# `carpool sql` read files and ran code

**Found by** testing of the promises about access.

**How it showed.** Without a metastore, it printed a node's file and ran `reflect` and `TRANSFORM`, all of which `run` refuses. On a lake, `allowCode=false` had no effect.

**Cause.** Both run as a program, and only the planner of SQL jobs installed the sandbox.

**Fix.** `ScriptSandbox` checks each statement against a list before the first one runs, and restricts the functions as for an SQL job. It applies without a metastore, and on a lake
with `allowCode=false`. Restricting only the session's functions is not enough, because Spark evaluates a column's default with those of the process.

**Test.** `ScriptSandboxTest` has the routes, and `SqlGuardsTest` tries SECURITY.md's table through each command. With `ScriptSandbox` off, its `noCommandRunsCodeOrReadsAFile` and `codeThatAnotherScriptLeftInTheLakeIsRefusedToo` were seen to fail. The first also failed with only `SqlSandbox` off.
`noCommandLetsAValueAddToTheSql` failed when values were pasted unchecked, and `prepareAndExplainRunNoScript` when `prepare` accepted scripts.

**Cost.** `carpool sql` needs `--conf spark.carpool.sql.allowCode=true` for such statements.

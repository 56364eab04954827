# A password with a double quote was printed by the command line

**Found by** drawing awkward values for parameters.

**How it showed.** With `--set 'db_password=a"b'`, the command warned of unbalanced quotes, and showed the whole value.

**Cause.** Picocli follows double quotes when it splits `NAME=VALUE`, and warns on the standard error.

**Fix.** `Assignments` splits the values of `--set`, `--conf` and `--env` at their first `=`.

**Test.** `SqlGuardsTest.noCommandLetsAValueAddToTheSql`. It was seen to fail without the fix.

**Cost.** None.

# A value from `--set` added to the command of a `TRANSFORM`

**Found by** testing of the promises about access.

**How it showed.** With `USING 'grep -F ${city}'` and `city=Oslo; touch canary`, a node ran `touch`. A value added to the statement of an `EXECUTE IMMEDIATE` in the same way.

**Cause.** `SqlQuoting` escaped a value only for Spark's lexer, and Spark then handed the string to a shell or to its parser.

**Fix.** `StringUses` finds what the script does with the string. In a whole command or statement, the value is first quoted for its place there. A string that becomes only a part
of one, or a name, or that gets there through a variable, takes only a name or numbers. A value that a script stores in a table and later runs is not followed.
Testing of this fix found two more routes, which are closed too: nested calls inside `IDENTIFIER`, and a variable that `EXECUTE IMMEDIATE ... INTO` sets.

**Test.** `GivenValuesTest`. It was seen to fail without the fix.

**Cost.** Some harmless values are refused in those places.

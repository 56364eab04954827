# A value from `--set` escaped through a bound `IDENTIFIER(?)`, or through an SQL function

**Found by** the testing of [an earlier fix](set-value-escapes-through-nested-calls-or-into.md).

**How it showed.** In a script that may run code, `EXECUTE IMMEDIATE 'FROM IDENTIFIER(?)' USING '${v}'` printed the file that the value named. A function that returned `'${v}'` carried the value into a statement.

**Cause.** `StringUses` took every bound value for data, and followed variables but not functions.

**Fix.** It follows the name of a function or a view as it does a variable's. A bound value must be a name or numbers if the statement may pass its marker on to a name, a command, a variable or an option.
If the statement is not a literal, any earlier string of the script may be part of it.

**Test.** `GivenValuesTest.aStringIsRefusedWhereItWouldNotStayData`. It was seen to fail without the check of bound values.

**Cost.** Some harmless values are refused in such statements. A value that passes through a table is not followed.

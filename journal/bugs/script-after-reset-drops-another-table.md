# After `RESET`, a script's variable was silently empty

**Found by** testing of suspected losses.

**How it showed.** `SET hivevar:suffix=_tmp; RESET; DROP TABLE orders${hivevar:suffix}` dropped `orders`.

**Cause.** The check for missing variables replayed assignments, but not `RESET`. It also took a setting's default for a value, although Spark substitutes nothing for it.

**Fix.** `Script` replays `RESET` too, and counts only settings that have been set. It checks each statement again just before it runs, since `EXECUTE IMMEDIATE` can reset a variable.

**Test.** `ScriptRunnerTest.aVariableThatWasResetHasNoValue`. It was seen to fail without the replay of `RESET`.

**Cost.** None.

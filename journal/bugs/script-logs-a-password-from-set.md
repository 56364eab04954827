# A script logged a password from `--set`

**Found by** testing of the promises about access.

**How it showed.** Errors and logs had the start of a password that crossed a statement's 97th character, and the whole of one with a brace or a quote.

**Cause.** The statement was shortened before it was redacted, and `Redactor` knew only the value as it was given. An SQL job on the pool's tables did not know its parameters at all.

**Fix.** `Script` redacts before it shortens. `Redactor` also knows each escaped form, and a password that Spark's excerpt of the SQL has cut. An SQL job carries the passwords
in its text as settings. Scripts preview each other's queries only if they have the same passwords.
Drawing awkward values found one more form: Spark doubles the backticks in a name.

**Test.** `SqlCommandTest.noPartOfAPasswordIsShown`. The nodes' own logs were [another bug](failed-sql-job-logs-a-password-from-set.md).

**Cost.** Scripts with different passwords share no shuffles.

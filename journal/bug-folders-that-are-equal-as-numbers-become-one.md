# Open: Folders whose values are equal as numbers become one partition

**How it shows.** The folders `v=1.10` and `v=1.1` load as one value, 1.1.

**Cause.** A decimal with a trailing zero is inferred as a `DOUBLE`, since prices are written so.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** The folders `v=1.10` and `v=1.1` become one `DOUBLE`. Give `--schema` with `STRING`.

**Test.** `known-bugs/run folders-that-are-equal-as-numbers-become-one` is expected to fail. [Its folder](../known-bugs/folders-that-are-equal-as-numbers-become-one/README.md) has the full description.

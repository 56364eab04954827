# `get` failed although one holder was always within reach

**How it showed.** In a chaos run, one holder of a file lost large packets for four seconds. A tenth of a second after that ended, the other was killed. A `get` that spanned both faults failed, and the next succeeded.

**Cause.** A command asked each holder once, in turn.

**Fix.** It asks them all a second time if any did not answer. A job's 30 seconds of retries would keep a user waiting too long for a pool that is really down.

**Test.** `CommandDownloadTest`. The chaos run is unchanged.

**Cost.** When both holders are silent, `get` takes twice as long to say so.

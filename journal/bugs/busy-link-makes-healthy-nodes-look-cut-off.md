# When the link got busier, healthy nodes were taken for cut off

**How it showed.** Forty nodes started on 1,000 Mbit/s, which fell to 40. The driver took 38 of them for cut off, and one job sent 30.7 MB for a computed 3.3.

**Cause.** The number of TCP flows was limited by the rate that had been measured at the start. Copies of outputs then overflowed the link's queue, connections fell silent, and rounds went on without their nodes.

**Fix.** The measured rate is now only a ceiling (`TransferLimiter`). Copies start four at a time, become more while each is fast, and are halved when one is slow. After a slow copy, or a complaint about a node that proves sound, each node pulls from one source at a time for a minute.

**What was tried or rejected.** Holding back exclusions when many nodes fail together would also delay those of a rack that is really cut off.

**Test.** `TransferLimiterTest.copiesAreLimitedByWhatTheLinkCarriesNowAndNotByWhatItWasMeasuredAt`, and the test after it.

**Cost.** A burst of copies takes a few rounds to reach its full width. Copies that are under way when the link slows are not stopped.

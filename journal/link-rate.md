# Finding and following the link's rate

## The problem

Every choice of r, of replica writers and of moved tasks rests on the link's rate. The driver found it by having 16 nodes send to the driver, so it measured its own network card: 81 Mbit/s on a link of 800 with cards of 80.
It ignored the pool file's figure, and kept its own for ten minutes or more. When that link narrowed to 10 Mbit/s, a night of 54 s took 151.

## The choice

- **A driver starts from `night.link`,** if the pool file had one, and then needs no gauge at its start.
- **Daemons fetch from each other** (`LinkGauge`, `LinkFiller`): 16 flows for half a second, between nodes of different hosts or racks. A wider pod takes four times as many for as long as that gains a quarter.
  Each call asks for an eighth of what has arrived, so the same code suits 5 Mbit/s and 100 Gbit/s.
- **Transfers prompt a gauge** (`LinkRate`). Fifteen seconds in all at 1.5 times the figure prompt a full one. Twenty seconds and 20 MB in all of overdue transfers at under half of it prompt a check.
- **A check has a budget of bytes:** two seconds of the slow traffic. If a quarter of its flows use theirs up, the link has room and the figure stays. The same slowness is then not checked again for ten minutes, unless its rate has changed much.
- **A night that reads 30 s of the link checks a figure that nothing has confirmed for ten minutes,** with an eighth of a second of the link. [So does any night of 500 MB](bugs/narrowed-link-goes-unnoticed-night-after-night.md), with fewer bytes. A check has at least 2 MB.
- **A stage is priced when it starts,** and not when its job was planned.

## The options

These were reasoned, and not built.

| Option | Why not |
|---|---|
| Take what rounds achieve for the rate | Rounds also wait for processors and disks. A low figure would raise r, which needs more of both and lowers the figure again. |
| Tell a full link by the frames' losses and delays | A figure that is too high leads to r=1, and then there are no frames. |
| Gauge in full every minute | It takes 0.8% of the link for ever, and far more of a small night's bytes. |

A first version gauged after 3 s of fast transfers or 10 s of slow ones, and before any night of 125 MB whose figure was a minute old. In `LinkBytesTest` two jobs then put 3.4 and 1.5 times their shuffles on the link. A check now costs at most a tenth of the transfers that prompt it.
It also checked again only when transfers had halved since the last check. It missed a link that narrowed to a tenth while the stages were using a fifth of it, so the bound is now 0.7.

## Results

`LinkGaugeTest` runs the driver's and the daemons' code on a simulated link with cards a tenth as fast. The readings are within 25% for 12 nodes at 5 and 800 Mbit/s, 40 at 10 and 800, and 600 at 100 Gbit/s.
In `LinkRateTest` the figure follows a tenfold change, either way, within 45 s of transfers.

`tools/link-rate-check` tries both on twelve real daemons with cards of 20 Mbit/s. It failed at first, and the product was at fault twice. Each row is one run on a busy host.

| | At the start, of 200 Mbit/s | Narrowed to 20 | Widened to 200 |
|---|--:|--:|--:|
| The figure is the greater of the gauge's rate and the transfers' | 180 | 12, after about 35 s | 148, after about 20 s |
| Each fetching node also reports all that it fetched or sent in frames meanwhile | 177 | 21, after 32 s | Still 21 after 60 s |
| **And fast transfers add up across gaps of under 30 s** | 180 | 16, after 32 s | 154, after 29 s |

A gauge shares the link with the transfers, so neither alone shows it. And on a link that has widened, a stage's transfers end in under 15 s. That second cause was reasoned from the result, since the run's logs were not kept.
The last row passes, but narrowly, so the check may still fail on a busy host.

**On 150 machines the figure stayed 13 times too high for eleven minutes.** The link had been limited to 3,125 Mbit/s after the driver had read 40,862. A check in the night's first seconds, when transfers achieved 5 Mbit/s, found room,
and that cleared all slowness for ten minutes. But a check shows room for only four times the transfers' rate, so they are now checked again once they have tripled (`LinkRateTest`).
Amid transfers that filled the link, gauges there read 3,587 and 3,199 Mbit/s, the second 100 s into a night that began with a figure 19 times too high. On the idle link they read 3,823 and 4,265, so **one of the four missed the 25%, and following took over a minute.** [That night](long-tail.md#the-answer) shows what the wrong figure cost.

## Limits

- An idle pool does not notice a change. The next large night does, or else the first transfers.
- Where several pods run a night, each keeps the share that the leader gave it until its next jobs.
- On a starved host the gauge measures the processors, as it always did.
- A pool that was made before this has no `night.link` in its `pool.json`, and gauges at the driver's start.

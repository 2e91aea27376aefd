# The whole fleet, with the real client

One machine carries 12 mirrors and 120 clients, and [24 machines](runs-on-many-machines.md) carried a tenth of the load. That leaves two questions.

1. **Do the promises and the waits hold with 40,000 real clients, 120 mirrors, 2 million versions and 250,000 files a second**, through frozen mirrors, a lost
   replica, a lost region, power cuts and 110 s without the authority? The only earlier run of that size left one replica without 81 files.
2. **How much more does the same fleet carry**, and does it recover when the load falls?

At a tenth, clients used 9 cores on average and had 96, and still waited for one at p99. So the whole load needs 87, and we give it 336.
Mirrors get a core each, and three more for every five, for signers and the network. Replicas and the writer get eight each.

## One run, which did not pass

`generate fleet DIR --seed 8401 --seconds 600` at `044d2920`, on 72 machines of eight cores in six regions. Replicas lost power from 46 s on, and had no majority from 76 to 192 s.
The harness, all replicas and many mirrors count as saturated. Installs waited 415 ms for a core at p99.

The checker found nothing against P1 to P4, and **19,561 errors against P5**, among 216,705 installs. Of those, 11,954 have no record, probably most because two load machines were lost
before their records were collected. The other 7,607 ended in `FileNotFoundError`. We have not traced whether the product or the benchmark raised it.
Another 214 were refused as stale in the outage's first 84 s, which is not traced either.

| Cold installs of up to 1,000 files that succeeded, ms | p50 | p90 | p99 |
|---|---|---|---|
| Calm | 85 | 142 | 591 |
| Replicas without power | 155 | 227 | 1,047 |
| The authority returns | 88 | 940 | 4,813 |
| 12 mirrors frozen | 88 | 291 | 3,391 |
| A replica killed | 83 | 134 | 758 |
| A region lost | 93 | 452 | 966 |

Every goal for waits is missed. The second question was not run.

# The check of the promises, after the fixes of wrong answers

An engineer who wrote none of those fixes ran five plans at f135d0dd, on seeds 7300 to 7304, at a load of 180 to 320 on 32 cores. They made 51,044 installs.

| Promise | Flags | |
|---|---|---|
| P1 to P4 | 0 | |
| P5 | 13 | [An install waited for the time past its beat](bugs/client-waits-for-time-past-its-beat.md), which is fixed |
| P5 | 3 | `keel run -- npm` was silent for 240 s on saturated cores. Not traced |
| IN-8 | 46 | A feed's changes were followed late. Not traced |

Five situations were not reached. A cut-off mirror now gives no time, so in two plans no install went through one between a stop and its deadline.
The plans `storm`, `frozen`, `stores`, `refill` and `rebuilt` were not run.

Those fixes also replaced tests: two in test_admission, one each in test_other_indexes, test_lost_variables, test_jvm_settings and test_registry, and [those that gained a signer](a-signed-time-for-each-install.md#tests-that-were-replaced).
Another engineer checked each, but for the changes to tests/known_bugs/test_images.py, tests/containers/test_docker.py and the benchmark's comparison of trees.

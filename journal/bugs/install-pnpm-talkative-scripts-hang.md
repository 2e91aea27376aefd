# install-pnpm-talkative-scripts-hang

- **Found by:** an independent tester.
- **How it showed:** With many variables, and scripts that printed much, an install hung for ever.
- **Cause:** The install blocked on writing an order while the runner blocked on writing an answer.
- **Fix:** The runner queues its answers, and writes them when the pipe has room.
- **Test:** tests/install/test_failures.py::test_the_runner_takes_orders_while_nobody_reads_its_answers
- **Cost:** None.

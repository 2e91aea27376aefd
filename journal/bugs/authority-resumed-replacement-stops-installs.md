# authority-resumed-replacement-stops-installs

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A `replace-replica` that Ctrl-C had stopped was carried out by a later command while another
  replica was down, and all installs stopped.
- **Cause:** Finishing a change repeated none of its checks.
- **Fix:** If the authority does not have the new token yet, the check of the majority is repeated, and the change is
  dropped if that fails.
- **Test:** tests/cluster/test_membership.py::test_an_interrupted_replacement_is_dropped_if_it_would_end_the_majority
- **Cost:** The command that drops it exits 1, and must be run again. Under a leader of 0.3.0 the change is finished as
  before.
- **Attempt to break it:** An independent tester only read the change, and found nothing.

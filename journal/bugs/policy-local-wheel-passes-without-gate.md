# policy-local-wheel-passes-without-gate

An independent tester found it. Under `--no-gate`, an install of a local file that the policy holds exited 0.

What a command had left was judged without the policy. It now applies to the packages that the command has laid.

Test: `test_without_a_gate_it_refuses_a_new_install_from_a_folder_and_spares_an_old_one` in `tests/policy/test_commands.py`.

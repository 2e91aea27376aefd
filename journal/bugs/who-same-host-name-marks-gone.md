# who-same-host-name-marks-gone

An independent tester found it. Of two machines with one host name and folder, an install on one made the other's package gone.

A tree was named by its path alone. Its name now also has a random id of the home, the token and the first network card, since homes are cloned too. Mirrors store what they did before.
The cost is that a row from 0.6.0, or from before a change of token or home, is never called gone.

Test: `test_a_machine_of_the_same_name_makes_nothing_gone` in `tests/incident/test_who_installed.py`.

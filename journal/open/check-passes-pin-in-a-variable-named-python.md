# check-passes-pin-in-a-variable-named-python

`written_pins.program` passes over each text whose name has "python", which is meant for `python_requires`. `_HOLES` blanks all between braces.
0.6.0 did not have it. The test shows the variable's name.

The tester [who found it](../bugs/check-passes-pin-in-a-variable-named-python.md) proposed to pass over only `python_requires`, and to search each text as it is written too. That was not tried.

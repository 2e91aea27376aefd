# policy-choice-beside-denied-licence-passes

`spdx` takes such a text for prose, and `_in_words` splits that at each "or" without regard to parentheses.
0.6.0 did not have it.

The tester [who found it](../bugs/policy-choice-beside-denied-licence-passes.md) proposed to keep the parsed structure where there are parentheses, and to let a word such as "dual" reach only its own clause. That was not tried.

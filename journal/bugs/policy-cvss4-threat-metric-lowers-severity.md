# policy-cvss4-threat-metric-lowers-severity

An independent tester found it. A CVSS 4 vector with `/E:U` counted as 6.6 in place of 8.7.

The library's base score includes every metric that it is given. It now gets only the eleven base metrics.

Test: `test_only_the_base_metrics_of_a_cvss_4_vector_count` in `tests/policy/test_facts.py`.

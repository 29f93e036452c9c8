#!/usr/bin/python3
"""A date is taken for an interval: years, months, and minus some seconds. PostgreSQL gives 22007.

Cause: a sign may follow the months at once (base/value/src/text/interval.rs). A plain refusal was undone, since a stored view with such a literal then stops a dump.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _cases import compare

compare(r"""
-- case: date
SELECT '2024-03-10'::interval;

-- case: control_years_and_months
SELECT '2024-03'::interval;
""")

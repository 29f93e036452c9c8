"""Scores the recorded outcomes: of the tests that pass on PostgreSQL, how many pass on Rookery?

A test that Rookery answered with 0A000 was refused. Any other failure counts as a wrong answer.
"""

import json
import sys
from collections import Counter
from pathlib import Path

SHARE_MIN = 0.9
UNSUPPORTED = "0A000"


def outcomes(directory, part, kind):
    """Each test's first failure, or else its only outcome."""
    path, found = Path(directory, f"{part}.{kind}.jsonl"), {}
    for line in map(json.loads, path.open() if path.exists() else []):
        if found.get(line["test"], {}).get("outcome") != "failed":
            found[line["test"]] = line
    return found


def main(directory, kinds, *parts):
    kinds = [kind for kind in kinds.split() if kind != "postgres"]
    reasons, faults = Counter(), []
    print(f"{'':14}{'PostgreSQL':>11}" + "".join(f"{kind:>16}" for kind in kinds))
    for part in parts:
        reference = outcomes(directory, part, "postgres").values()
        wanted = [line["test"] for line in reference if line["outcome"] == "passed"]
        if not wanted:
            sys.exit(f"no test of {part} passed on PostgreSQL: see {directory}/{part}.postgres.log")
        row = f"{part:14}{len(wanted):11}"
        for kind in kinds:
            ours, passed = outcomes(directory, part, kind), 0
            for test in wanted:
                line = ours.get(test, {"outcome": "not run", "state": None, "message": "not run"})
                if line["outcome"] == "passed":
                    passed += 1
                elif line["state"] == UNSUPPORTED:
                    reasons[kind, line["message"]] += 1
                else:
                    faults.append(f"{kind}: {test}: {line['state'] or ''} {line['message']:.160}")
            row += f"{passed:8}{passed / len(wanted):8.1%}"
            if passed < SHARE_MIN * len(wanted):
                faults.append(f"{kind}: {part} scores under {SHARE_MIN:.0%}")
        print(row)
    print()
    for (kind, reason), count in sorted(reasons.items()):
        print(f"{kind}: {count:4} {reason}")
    sys.exit("\n".join(["", "These are wrong:", *faults]) if faults else 0)


main(*sys.argv[1:])

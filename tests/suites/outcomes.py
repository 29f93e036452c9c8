"""Writes each test's outcome to the file that OUTCOMES names, one line of JSON for each."""

import json
import os


def record(test, outcome, error=None):
    state, message = database_error(error)
    line = {"test": test, "outcome": outcome, "state": state, "message": message}
    with open(os.environ["OUTCOMES"], "a") as file:
        print(json.dumps(line), file=file)


def database_error(error):
    """The SQLSTATE that lies behind an exception, if any does, and what was said."""
    found = None, error and f"{type(error).__name__}: {error}"
    while error:
        state = getattr(error, "sqlstate", None) or getattr(error, "pgcode", None)
        if state:
            # The last in the chain came first, and the others follow from it.
            found = state, str(error).partition("\n")[0]
        error = error.__cause__ or error.__context__
    return found

"""A pytest plugin for SQLAlchemy's compliance suite. It changes no test and skips none."""

import re

import pytest

from outcomes import record


def pytest_load_initial_conftests(early_config):
    early_config.pluginmanager.register(Recorder())


class Recorder:
    @pytest.hookimpl(tryfirst=True)
    def pytest_sessionstart(self):
        # Its fixtures would install citext and hstore, which only its other suites use.
        from sqlalchemy.dialects.postgresql import provision

        provision._extensions.clear()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self, item, call):
        report = yield
        if call.when == "call" or not report.passed:
            # The name of each class ends with the server's version.
            test = re.sub(r"_postgresql\+[^:]*", "", item.nodeid.partition("::")[2])
            record(test, report.outcome, call.excinfo and call.excinfo.value)
        return report

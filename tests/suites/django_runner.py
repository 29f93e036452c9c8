"""Runs Django's tests in databases that exist already, and records their outcomes."""

from unittest import TextTestResult

from django.db import connections
from django.test.runner import DiscoverRunner

from outcomes import record


class Runner(DiscoverRunner):
    def setup_databases(self, **options):
        # A tenant cannot CREATE DATABASE.
        for connection in connections.all():
            connection.creation._create_test_db = lambda *arguments, **options: None
        return super().setup_databases(**options)

    def get_resultclass(self):
        return Recorder


class Recorder(TextTestResult):
    def addSuccess(self, test):
        super().addSuccess(test)
        record(test.id(), "passed")

    def addFailure(self, test, error):
        super().addFailure(test, error)
        record(test.id(), "failed", error[1])

    def addError(self, test, error):
        super().addError(test, error)
        record(test.id(), "failed", error[1])

    def addSubTest(self, test, subtest, error):
        super().addSubTest(test, subtest, error)
        if error:
            record(test.id(), "failed", error[1])

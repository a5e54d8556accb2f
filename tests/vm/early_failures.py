"""Has pytest print each failure at once, so that a machine that is stopped still says why its tests failed."""

import sys


def pytest_runtest_logreport(report):
    if report.failed:
        print(f"\n{report.longreprtext}", file=sys.__stdout__, flush=True)

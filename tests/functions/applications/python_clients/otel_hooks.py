import importlib

from snapshot_restore_py import register_after_restore

register_after_restore(importlib.import_module, "otel_http")


def sell(context):
    return importlib.import_module("otel_http").sell(context)

"""Lambda's hooks for SnapStart. A function may also bring the package of this name, which is then used instead."""

_before_snapshot, _after_restore = [], []


def register_before_snapshot(func, *args, **kwargs):
    """Runs `func` once in each template, after the handler's import. The last one registered runs first."""
    _before_snapshot.append((func, args, kwargs))
    return func


def register_after_restore(func, *args, **kwargs):
    """Runs `func` in each clone, before its first invoke. The first one registered runs first."""
    _after_restore.append((func, args, kwargs))
    return func


def get_before_snapshot():
    return _before_snapshot


def get_after_restore():
    return _after_restore

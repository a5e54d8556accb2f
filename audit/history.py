"""Which values a setting can have had at a time, given the writes that were sent and their answers."""

import bisect
import itertools
import math

STRAGGLER_S = 20  # A change that got an error may still land for this long; no fault lasts as long.


class History:
    def __init__(self, record, what, of):
        changes = [change for change in record.changes if (change.what, change.of) == (what, of)]
        self.changes = sorted(filter(may_have_landed, changes), key=lambda change: change.sent)
        self.replaced = [self.latest_time_in_force(change) for change in self.changes]
        self.all_replaced = list(itertools.accumulate(self.replaced, max))

    def possible(self, since, until):
        first = bisect.bisect_left(self.all_replaced, since)
        last = bisect.bisect_right(self.changes, until, key=lambda change: change.sent)
        return [self.changes[index].value for index in range(first, last) if since <= self.replaced[index]]

    def latest_time_in_force(self, change):
        landed = change.done + (0 if change.acknowledged else STRAGGLER_S)
        return min((c.done for c in self.changes if c.acknowledged and c.sent >= landed), default=math.inf)


def may_have_landed(change):
    """An error that says that nothing was changed is held to its word."""
    return change.acknowledged or "nothing was changed" not in (change.result or "")

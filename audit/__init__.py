"""A check of Lanternfish's promises from the outside; docs/promises.md has the results.

It was written from the documents alone, and shares no code with the system, the lab or tests/.
"""

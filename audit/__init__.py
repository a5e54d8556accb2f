"""A check of Lanternfish's promises from the outside; audit/README.md describes it.

It was written from the documents alone, and shares no code with the system, the lab or tests/.
"""

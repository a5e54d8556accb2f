# Smaller defects that a review of the fixes found

Open. No fix was tried for any of them.

**Without a test, and mostly found by reading:**


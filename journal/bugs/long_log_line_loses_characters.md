# A long log line lost characters

**Showed:** A handler printed `'é' * 200000`, and five of them came back as pairs of U+FFFD.

**Cause:** A line of over 64 KiB was split wherever a read had ended, and each piece was decoded alone.

**Fix:** A character that may be incomplete goes to the next piece.

**Test:** `a_long_line_is_split_between_characters`, in the sandbox crate.

**Cost:** None.

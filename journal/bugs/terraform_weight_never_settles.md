# A weight of a third never settled in Terraform

**Found by:** a model testing the clients.

**Showed:** It was read back as 0.333333, so no plan was empty.

**Cause:** Only parts per million were stored.

**Fix:** The exact number is stored beside them. It is parsed from the request's text, since serde_json may round the last digit wrongly.

**Test:** `tests/test_alias_weights.py`.

**Cost:** A stored field.

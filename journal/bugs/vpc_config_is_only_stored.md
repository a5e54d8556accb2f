# `VpcConfig` was accepted, and protected nothing

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** On AWS, subnets and security groups can keep a function from the internet and from most of a private network. Here it reached both, though the manual said that settings which protect less are refused.

**Cause:** It was stored so that modules would apply unchanged.

**Fix:** A new or changed one is refused, with the reason. One that is stored can be repeated or removed, so a module that has been applied still applies.

**Rejected:** Enforcing it. The rules are in AWS, behind IDs that can't be read here. Taking the strictest reading, with no internet, would fail functions that have a NAT gateway, and only as they run.

**Test:** `test_a_vpc_config_is_refused_since_it_would_protect_nothing`, and `a_stored_vpc_config_can_be_repeated_or_removed_but_not_changed` in `control`.

**Cost:** A module must drop its `vpc_config` blocks to create those functions.

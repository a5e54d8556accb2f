# `deploy` does not check a tool that a build asks for as it runs

Open. Found by reading. No fix was tried, and it has no test.

**Cause:** [The check of build tools](deploy_builds_with_strangers_tool.md) sees only `build-system.requires`, and not what `get_requires_for_build_wheel` or
`setup_requires` adds. One of those that the project redirects comes from pip's index.

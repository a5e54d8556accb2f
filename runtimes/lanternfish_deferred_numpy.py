"""Lets an exact template go on past `numpy.random`, which pandas and many others import, and which seeds its shared generator.

That generator is replaced at once by one whose seed and state are hidden, as any deferred value is.
"""

from __future__ import annotations

import sys

import _lanternfish_exact as native
from lanternfish_deferred import after_fork_steps, has_real_entropy, unreplaced, urandom, will_be_adapted

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any

MODULE = "numpy.random.mtrand"
SEED_BYTES = 16
OBJECT_HEADER = object.__basicsize__
# A generator holds 624 words and a position, and at most a page can be hidden.
STATE_BYTES = range(2500, 4096)


def is_first_seed(caller: FrameType) -> bool:
    """The module's native body calls `secrets.randbits`, so the next frame is the loader's."""
    module = vars(sys.modules[MODULE]) if MODULE in sys.modules else {}
    if "_MT19937" not in module or "_rand" in module or not caller.f_back:
        return False
    kind = module["_MT19937"]
    is_known = kind.__basicsize__ - kind.__base__.__basicsize__ in STATE_BYTES
    is_from_body = caller.f_back.f_code.co_name == "_call_with_frames_removed"
    return is_known and is_from_body and has_real_entropy() and will_be_adapted(module)


def adapt(module: Any) -> None:
    if is_first_seed not in unreplaced:
        return
    kind, seed_kind = module._MT19937, type(module._rand._bit_generator._seed_seq)
    header = kind.__base__.__basicsize__
    seed, generator = native.allocate(seed_kind, OBJECT_HEADER), native.allocate(kind, header)
    seed.__init__(0)
    generator.__init__(seed)
    module._rand.__init__(generator)
    native.conceal(seed)
    native.conceal(generator)

    def draw() -> None:
        seed.__init__(int.from_bytes(urandom(SEED_BYTES)))
        generator.state = kind(seed).state

    after_fork_steps.append(draw)
    unreplaced.remove(is_first_seed)

import { nanoid as nanoid3 } from "nanoid3";
import { nanoid as nanoid5 } from "nanoid5";
import { uid } from "uid/secure";
import { v4 } from "uuid";
import { uuidv7 } from "uuidv7";

/** The timestamp is cut off, because it would hide a repeat. */
export const draw = () => ({
  nanoid3: nanoid3(),
  nanoid5: nanoid5(),
  uid: uid(16),
  uuid: v4(),
  uuidv7: uuidv7().slice(14),
});

globalThis.lanternfish.registerBeforeSnapshot(draw);

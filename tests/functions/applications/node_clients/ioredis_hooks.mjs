import { cache } from "./ioredis.mjs";

export { sell } from "./ioredis.mjs";

globalThis.lanternfish.registerBeforeSnapshot(() => cache.quit());
globalThis.lanternfish.registerAfterRestore(() => cache.connect());

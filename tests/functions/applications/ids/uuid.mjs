import { v1, v4 } from "uuid";

// The first call fills the pool, so the second draws nothing.
globalThis.lanternfish.registerBeforeSnapshot(() => [v4(), v1()]);

export const draw = () => ({ uuid: v1() });
